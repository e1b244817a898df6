#!/usr/bin/env python3
"""A cluster that is restored without one file of a sealed day refuses only what would read it. Its other days must be offloaded.

A backup loses the first day's archive file. The restored cluster has two sound buckets, and lives until three days are due.
With --control the backup is whole."""
import re

from bucket_rig import CONTROL, DAY, ROOT, START_MS, Cluster, bucket_url, click, main, must, say, start_minio, until


def check() -> "str | None":
    start_minio("first", "second")
    cluster = Cluster({}, nodes=1)
    for day in range(3):
        cluster.ask("/v1/clock", {"now": START_MS + day * DAY})
        cluster.ask("/v1/clicks", [click(f"c-{day}", START_MS + day * DAY)])
    cluster.seal_up_to(START_MS + 4 * DAY)
    backup = ROOT / "backup"
    must("backup", "--dir", cluster.dir, "--out", backup)
    if not CONTROL:
        next(backup.glob("click-0/*-attempts-click-0-0000000000-*")).unlink()

    say(cluster.restore(backup, {"offload.url": bucket_url("first/days"), "offload.mirror": bucket_url("second/days")}))
    must("local", "up", "--dir", cluster.dir)
    must("gap", "--dir", cluster.dir, "--accept", re.findall(r"from (\S+Z) on", must("gap", "--dir", cluster.dir))[0])
    cluster.seal_up_to(START_MS + 70 * DAY)
    say("the first three days are due")
    if until(lambda: not any(cluster.dir.glob("node-1/data/click-0/files/attempts-*")), 45):
        return None
    say(cluster.ask("/v1/health")["offload"])
    return "one lost file of a sealed day keeps every later day from being offloaded"


main(check)
