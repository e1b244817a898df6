#!/usr/bin/env python3
"""A restore asks for `NUMBER.asked`, which today's snapshots don't have. If that one answer is cut off, the restore ends.

With --throttled the bucket instead answers its first five calls with 503.
With --control the answer that is cut off is the snapshot's own, or the 503s begin at the second call. Needs `minio`."""
from lib import *

T = ms("2027-03-01T08:00:00Z")


def check():
    minio = Minio("backups")
    proxy = Proxy(minio, PORT + 410)
    backup = minio.url("backups/main", proxy.port)
    c = Cluster(nodes=1, start=T, ledger_shards=1).up()
    c.ok("/v1/clicks", [click("c", T)])
    c.must("backup", "--out", backup)
    c.stop()

    cut = []

    def cut_once(method, path):
        if not cut and method == "GET" and path.endswith(".snapshot" if CONTROL else ".asked"):
            cut.append(path)
            return "cut"

    def throttle(method, path):
        cut.append(path)
        return 503 if 0 < len(cut) - CONTROL <= 5 else None

    problems = []
    for attempt in (1, 2):
        cut.clear()
        proxy.fault = throttle if "--throttled" in sys.argv else cut_once
        done = run("restore", "--from", backup, "--dir", f"{ROOT}/new-{attempt}", "--port", PORT + 100)
        assert cut
        if done.returncode:
            problems.append(f"the restore exits {done.returncode}: {done.stderr.strip()}")
    return problems


main(check)
