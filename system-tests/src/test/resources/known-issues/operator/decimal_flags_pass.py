#!/usr/bin/env python3
"""A flag must mean the same as 1.0 or 0.0, which is how pandas saves a column of flags that has an empty cell.

With --control the flags are 1 and 0. $RELEASE names another release's program."""
import os

from lib import CONTROL, PROGRAM, ROOT, Cluster, main, say

SET, UNSET = (1, 0) if CONTROL else (1.0, 0.0)


def check() -> str | None:
    cluster = Cluster(nodes=1, program=os.environ.get("RELEASE", PROGRAM)).found()
    cluster.send_clicks("good", 6)
    voids = ROOT / "voids.csv"
    voids.write_text(f"click_id,is_fraud,retract,false_positive\ngood-0,{UNSET},,\ngood-1,,{SET},\ngood-2,,,{SET}\n")
    cluster.operator("void", voids)
    for number, flag in enumerate([{"is_fraud": UNSET}, {"retract": SET}, {"false_positive": SET}], 3):
        say(flag, *cluster.call("/v1/verdicts", {"verdict_id": "v", "click_id": f"good-{number}", "action": "void", **flag}))
    voided = 6 - cluster.counted()

    charges = ROOT / "charges.csv"
    charges.write_text(f"credit_id,advertiser_id,amount_micros,kind,reason,debit_flag\nfile,17,25000000,pricing,why,{SET}\n")
    cluster.operator("credits", "send", charges, "--apply")
    charge = {"credit_id": "api", "advertiser_id": 17, "amount_micros": 25_000_000, "kind": "pricing", "reason": "why", "debit_flag": SET}
    say(*cluster.call("/v1/credits", charge))
    credited = len(cluster.ok("/v1/advertisers/17/credits")["credits"])
    return f"{voided} of 6 cleared clicks are void, and {credited} of 2 charges are credits" if voided or credited else None


main(check)
