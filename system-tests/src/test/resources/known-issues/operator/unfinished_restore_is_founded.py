#!/usr/bin/env python3
"""A node starts on a restore that was killed, and `found` succeeds. The cluster never serves, and the restore can't be repeated.

The control lets the restore end.
"""
from lib import CONTROL, PROGRAM, ROOT, Cluster, main, must, need, run, say, spawn, until


def check() -> str | None:
    backup = ROOT / "backup"
    old = Cluster(nodes=1, name="old", shards=1, ledger_shards=4).found()
    old.send_clicks("confirmed", 100)
    must("backup", "--out", backup, "--dir", old.admin)
    old.kill()

    cluster = Cluster(nodes=1, options=("--from-backup", backup))
    restore = ["restore", "--from", backup, "--config", cluster.config(1)]
    process = spawn([PROGRAM, *restore], ROOT / "restore.log", {})
    if not CONTROL:
        until((cluster.data(1) / "click-0/checkpoint").exists, 60, 0.001)
        process.kill()
    process.wait()
    need((cluster.data(1) / "control-0/checkpoint").exists() == CONTROL, "the restore did not stop where it should")

    cluster.start()
    has_refused = lambda: cluster.running[1].poll() is not None
    need(until(lambda: has_refused() or cluster.call("/health/live")[0], 90), "the node did not start")
    if has_refused() or cluster.operator("found", "--wait", "20s")[0] != 0:
        need(not CONTROL, "a whole restore was refused")
        return None
    if until(cluster.is_ready, 20):
        return None
    cluster.operator("status")
    cluster.kill()
    say(*run(*restore))
    return "found accepts a restore that was killed, and the cluster never serves"


main(check)
