#!/usr/bin/env python3
"""A void with a vendor's scores must be taken, also if one of them is 0.0. So must one whose time of retraction is a language's zero.

With --control the low score is 0.01, and that time is null. $RELEASE names another release's program."""
import os

from lib import CONTROL, PROGRAM, ROOT, Cluster, main, say

LOW = 0.01 if CONTROL else 0.0
NOTES: list[dict[str, object]] = [
    {"fraud": 0.97, "ivt": LOW},
    {"bot": 0.98, "fraud": LOW},
    {"retracted": None if CONTROL else "0001-01-01T00:00:00Z"},
]


def check() -> str | None:
    cluster = Cluster(nodes=1, program=os.environ.get("RELEASE", PROGRAM)).found()
    cluster.send_clicks("bad", len(NOTES) + 1)
    for number, notes in enumerate(NOTES, 1):
        say(notes, *cluster.call("/v1/verdicts", {"verdict_id": "v", "click_id": f"bad-{number}", "action": "void", **notes}))
    voids = ROOT / "voids.csv"
    voids.write_text(f"click_id,fraud,ivt\nbad-0,0.97,{LOW}\n")
    cluster.operator("void", voids)
    billed = cluster.counted()
    return f"{billed} of {len(NOTES) + 1} sound voids were refused" if billed else None


main(check)
