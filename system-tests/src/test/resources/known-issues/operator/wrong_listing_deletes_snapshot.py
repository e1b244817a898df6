#!/usr/bin/env python3
"""One bit flips in one listing of a bucket, in the name of a sound snapshot. The next backup deletes that snapshot.

The control flips none. With --previous the launcher $PREVIOUS, of 0.4.0, meets the same fault.
"""
import os
import sys

import bucket
from lib import CONTROL, PROGRAM, Cluster, main, need, say

WANTED = b"000001.snapshot"
# A backup lists the snapshots once or twice between its last writes, and prunes after it has written its history.
history_writes: list[str] = []
flipped: list[str] = []


def flip_once(method: str, path: str, answer: bucket.Answer) -> bucket.Answer:
    status, headers, body = answer
    if (method, path) == ("PUT", "/backups/main/history"):
        history_writes.append(path)
    if len(history_writes) == 2 and WANTED in body and "list-type" in path and not flipped:
        flipped.append(path)
        if not CONTROL:
            body = body.replace(WANTED, b"000001.snapshou")
    return status, headers, body


def check() -> str | None:
    bucket.start(flip_once)
    cluster = Cluster(nodes=1, program=os.environ["PREVIOUS"] if "--previous" in sys.argv else PROGRAM, ledger_shards=1).found()
    for number in range(3):
        cluster.send_clicks(f"before-{number}", 10)
        need(cluster.operator("backup", "--out", bucket.URL, "--keep", 10)[0] == 0, "a backup failed")
    need(flipped, "no listing was met")
    kept = sorted(path.name for path in bucket.FOLDER.glob("*.snapshot"))
    say("the bucket has", kept)
    return None if len(kept) == 3 else "after one wrong listing, --keep 10 has deleted a sound snapshot of three"


main(check)
