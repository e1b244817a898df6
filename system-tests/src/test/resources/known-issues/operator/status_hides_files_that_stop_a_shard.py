#!/usr/bin/env python3
"""`status` and the metric behind FileDamaged leave out lost files that keep their shard from starting.

The newest segment's locator and archive file are damaged on every replica. The control damages only the locator, which is rebuilt.
"""
import re
import shutil
from pathlib import Path

from lib import CONTROL, ROOT, Cluster, main, must, need, say, until


def flip_a_bit(file: Path) -> None:
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    cluster.send_clicks("confirmed", 500)
    must("backup", "--out", ROOT / "backup", "--dir", cluster.admin)
    need(until(lambda: all((cluster.data(node) / "click-0/checkpoint").exists() for node in cluster.ids), 30), "a checkpoint is missing")
    cluster.kill()
    files = cluster.data(1) / "click-0/files"
    locator, archive = next(files.glob("*.locator")).name, next(files.glob("attempts-*")).name
    for node in cluster.ids:
        for name in [locator] if CONTROL else [locator, archive]:
            flip_a_bit(cluster.data(node) / "click-0/files" / name)

    cluster.start()
    need(until(lambda: all(locator in cluster.log(node).rpartition("INFO audit")[2] for node in cluster.ids), 90), "the damage went unseen")

    def names_the_file() -> bool:
        return archive in str(cluster.ok("/v1/health")["checks"])

    if until(lambda: cluster.is_ready() or names_the_file(), 30, 1):
        return None
    cluster.operator("status")
    say([re.findall(r"^clickledger_damaged_files.*", cluster.call("/metrics", node=node)[1], re.MULTILINE) for node in cluster.ids])

    say("putting the archive file back, as the runbook would if it were named")
    shutil.copy(next((ROOT / "backup/click-0").glob("*-" + archive)), files / ".restored")
    (files / ".restored").rename(files / archive)
    say("the shard serves again:", until(cluster.is_ready, 40))
    return "a shard is down for lost files, and status names none of them"


main(check)
