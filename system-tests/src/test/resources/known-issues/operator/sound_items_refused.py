#!/usr/bin/env python3
"""A void whose notes agree with it must be taken, and `import` must take the lines that a shipper's requests had counted.

With --control the items lack those notes. $RELEASE names another release's program."""
import json
import os

from lib import CONTROL, PROGRAM, ROOT, Cluster, main, say

NOTES: list[dict[str, object]] = [
    {"fraud": True, "ivt": False},
    {"fraud": False, "invalid": True},
    {"is_fraud": False, "category": "accidental"},
    {"human": True, "farm": True},
    {"billing": "reversal"},
    {"recommendation": "reverse"},
    {"human": -1},
    {"human": "1%"},
]


def check() -> str | None:
    cluster = Cluster(nodes=1, program=os.environ.get("RELEASE", PROGRAM)).found()
    cluster.send_clicks("bad", len(NOTES))
    for number, notes in enumerate(NOTES):
        void = {"verdict_id": "v", "click_id": f"bad-{number}", "action": "void", **({} if CONTROL else notes)}
        say(notes, *cluster.call("/v1/verdicts", void))
    billed = cluster.counted()

    click = {"click_id": "converted", "advertiser_id": 18, "ad_id": 1, "event_time": cluster.now, "cost_micros": 5,
             **({} if CONTROL else {"currency_code": "EUR"})}
    cluster.ok("/v1/clicks?on_rejected=continue", click)
    log = ROOT / "clicks.ndjson"
    log.write_text(json.dumps(click) + "\n")
    code, _ = cluster.operator("import", log)
    return f"{billed} voided clicks are still billed, and import exits with {code}" if billed or code else None


main(check)
