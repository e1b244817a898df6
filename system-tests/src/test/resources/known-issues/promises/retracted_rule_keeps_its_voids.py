#!/usr/bin/env python3
"""A click shard loses history, and the control shard doesn't. A rule that is `retracted` must leave no click void.

Four nodes have three replicas. Two disks are lost, and one survivor was away during the retraction. The operator follows
ShardHasNoLeader, and retracts again as the manual says. With --control that survivor was in step."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "operator"))
from lib import CONTROL, DAY_MS, HOUR_MS, Cluster, main, need, say, until  # noqa: E402


def lose_disks(cluster: Cluster, lost: set[int]) -> None:
    cluster.kill(*lost)
    for node in lost:
        shutil.rmtree(cluster.data(node))
        cluster.data(node).mkdir()
    cluster.start(*(set(cluster.ids) - set(cluster.running)))
    need(until(lambda: all(cluster.call("/health/live", node=node)[0] for node in cluster.ids), 60), "no start")
    for node in cluster.ids:
        (cluster.data(node) / "lost-disks-are-gone").touch()
    cluster.await_ready()


def check() -> str | None:
    cluster = Cluster(nodes=4, shards=4, ledger_shards=1).found()
    voters = {place["shard"]: set(place["voters"]) for place in cluster.ok("/v1/nodes")["shards"]}
    (behind,) = set(cluster.ids) - voters["control-0"]
    lost = next(nodes - {behind} for shard, nodes in voters.items() if shard.startswith("click") and behind in nodes)
    cluster.send_clicks("c", 400)
    cluster.ok("/v1/rules", {"from": cluster.now - HOUR_MS, "to": cluster.now + HOUR_MS, "advertiser_id": 17, "reason": "a mistake"})
    need(until(lambda: cluster.ok("/v1/rules/1")["voided_clicks"] == 400 and cluster.counted() == 0, 60), "no voids")
    time.sleep(3)

    if not CONTROL:
        cluster.kill(behind)
    cluster.ok("/v1/rules/1/retract", {})
    need(until(lambda: cluster.counted() == 400 and cluster.ok("/v1/rules/1")["state"] == "retracted", 60), "not retracted")
    time.sleep(1)
    lose_disks(cluster, lost)
    cluster.operator("set-aside", "resend")
    cluster.ok("/v1/rules/1/retract", {})
    time.sleep(15)

    cluster.move_clock(2 * DAY_MS)
    need(until(lambda: cluster.ok("/v1/periods/2027-03-01")["state"] == "sealed", 90), "no seal")
    rule, billed = cluster.ok("/v1/rules/1"), cluster.ok("/v1/periods/2027-03-01")["clicks"]
    say("the rule is", rule["state"], "and its problem is", rule["problem"])
    cluster.operator("status")
    return None if billed == 400 else f"{400 - billed} of the 400 clicks of a retracted rule are sealed as void"


main(check)
