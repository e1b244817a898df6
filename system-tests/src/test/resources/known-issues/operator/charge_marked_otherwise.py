"""`credits send` and the API enter a charge as a credit if its direction is in a column whose name they don't know.

Each file has a credit of 80 and a charge of 25, both with positive amounts, as ledgers export them. With --control the
column is called Dr/Cr.
"""
import json

from lib import CONTROL, ROOT, Cluster, main, run, say

COLUMNS = [("Dr/Cr", "CR", "DR")] if CONTROL else [
    ("DC", "C", "D"), ("D/C", "C", "D"), ("+/-", "+", "-"), ("side", "credit", "debit"), ("Dr/Cr Indicator", "CR", "DR"),
    ("Posting Type", "credit", "debit"), ("adjustment_type", "credit", "charge"), ("debit_flag", "false", "true"),
    ("CdtDbtInd", "CRDT", "DBIT"), ("action", "credit", "charge")]


def check() -> str | None:
    cluster = Cluster(nodes=1).found()
    misread = []
    for number, (name, credit, charge) in enumerate(COLUMNS, start=1):
        file = ROOT / "adjustments.csv"
        file.write_text(f"credit_id,advertiser_id,amount_micros,{name},kind,reason\n"
                        f"credit-{number},{number},80000000,{credit},pricing,cap missed\n"
                        f"charge-{number},{number},25000000,{charge},pricing,floor missed\n")
        code, _ = run("credits", "send", file, "--apply", "--dir", cluster.admin)
        status, _ = cluster.call("/v1/credits", {"credit_id": f"api-{number}", "advertiser_id": number, "amount_micros": 25_000_000,
                                                 name: charge, "kind": "pricing", "reason": "floor missed"})
        stored = {entry["credit_id"]: entry["amount_micros"] for entry in cluster.ok(f"/v1/advertisers/{number}/credits")["credits"]}
        say(f"{name}: exit {code}, status {status}, stored {json.dumps(stored)}")
        if stored.get(f"charge-{number}", 0) > 0 or stored.get(f"api-{number}", 0) > 0:
            misread.append(name)
    return f"a charge was entered as a credit under the columns {', '.join(misread)}" if misread else None


main(check)
