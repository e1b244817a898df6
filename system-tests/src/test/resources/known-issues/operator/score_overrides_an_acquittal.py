#!/usr/bin/env python3
"""A row that says in words that its click is no fraud must not void it, whatever score stands beside that.

With --control the scores are low. $RELEASE names another release's program."""
import os

from lib import CONTROL, PROGRAM, ROOT, Cluster, main, say

SCORE, POINTS = (0.42, 42) if CONTROL else (0.62, 99)
NOTES: list[dict[str, object]] = [
    {"is_fraud": False, "fraud": SCORE},
    {"is_fraud": False, "bot": SCORE},
    {"human": True, "bot": POINTS},
]


def check() -> str | None:
    cluster = Cluster(nodes=1, program=os.environ.get("RELEASE", PROGRAM)).found()
    clicks = len(NOTES) + 1
    cluster.send_clicks("good", clicks)
    for number, notes in enumerate(NOTES, 1):
        say(notes, *cluster.call("/v1/verdicts", {"verdict_id": "v", "click_id": f"good-{number}", "action": "void", **notes}))
    report = ROOT / "report.csv"
    report.write_text(f"click_id,bot,is_fraud\ngood-0,{SCORE},False\n")
    cluster.operator("void", report)
    voided = clicks - cluster.counted()
    return f"{voided} of {clicks} cleared clicks are void" if voided else None


main(check)
