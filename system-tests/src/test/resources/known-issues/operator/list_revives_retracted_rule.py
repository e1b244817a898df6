#!/usr/bin/env python3
"""A lost history has the making of a rule and its retraction. An operator who does what `set-aside resend` says must void nothing.

With --control the rule is older than the lost history."""
import time

from lib import CONTROL, HOUR_MS, Cluster, main, need, until
from lost_history import lost


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    cluster.send_clicks("c", 100)
    rule = {"advertiser_id": 17, "from": cluster.now - HOUR_MS, "to": cluster.now + HOUR_MS, "reason": "bots"}
    if CONTROL:
        cluster.ok("/v1/rules", rule)
    with lost(cluster):
        if not CONTROL:
            cluster.ok("/v1/rules", rule)
        need(until(lambda: cluster.counted() == 0, 30), "the rule voids nothing")
        cluster.ok("/v1/rules/1/retract", {"reason": "a mistake"})
        need(until(lambda: cluster.counted() == 100, 30), "the voids are not withdrawn")
    _, advice = cluster.operator("set-aside", "resend")
    if "create the rule again" in advice:
        cluster.ok("/v1/rules", rule)
        _, advice = cluster.operator("set-aside", "resend")
    if "retract rule 1 again" in advice:
        cluster.ok("/v1/rules/1/retract", {"reason": "a mistake"})
    time.sleep(8)
    counted = cluster.counted()
    return None if counted == 100 else f"{100 - counted} clicks are void by a rule that had been retracted"


main(check)
