#!/usr/bin/env python3
"""A power cut that tears the log's last sector on most nodes ends the shard, though every confirmed byte is still on each disk.

Each sync writes the last sector again. The script lets the nodes make one more write, and then gives each disk what it would hold
had the power failed in the middle of that sector: all as it was before the write, but for the sector's first bytes.
The control loses the whole write. With --two, node 3 loses the whole write, and only the others are torn.
"""
import sys
from pathlib import Path

from lib import CONTROL, Cluster, main, need, say, until

SECTOR_BYTES = 512
RECORD_BYTES = 496
TORN_BYTES = 8


def used_bytes(content: bytes, sector_at: int) -> int:
    return int.from_bytes(content[sector_at + 502:sector_at + 504], "big")


def tear(before: Path, after: Path) -> None:
    """Brings the first bytes of the later write into the earlier file. No byte of a synced record changes."""
    old, new = bytearray(before.read_bytes()), after.read_bytes()
    last = next(at for at in range(0, len(old), SECTOR_BYTES) if used_bytes(old, at) < RECORD_BYTES)
    end = last + used_bytes(old, last)
    need(old[last:end] == new[last:end] and old[last:last + SECTOR_BYTES] != new[last:last + SECTOR_BYTES],
         "the last sector was not written again")
    old[last:last + SECTOR_BYTES - TORN_BYTES] = new[last:last + SECTOR_BYTES - TORN_BYTES]
    before.write_bytes(old)


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    cluster.send_clicks("confirmed", 300)
    need(cluster.counted() == 300, "the clicks were not counted")

    with cluster.paused():
        for node in cluster.ids:
            cluster.take_image(node)
    cluster.send_clicks("cut-short", 10)
    cluster.counted()
    cluster.kill()
    for node in cluster.ids:
        cluster.put_back(node)
        if not CONTROL and not (node == 3 and "--two" in sys.argv):
            segment = max((cluster.data(node) / "click-0/log").glob("log_*.v2"), key=lambda path: int(path.stem[4:]))
            tear(segment, cluster.dir / "replaced" / segment.relative_to(cluster.dir))

    cluster.start()
    has_given_up = lambda: sum("gives up its vote" in cluster.log(node) for node in cluster.ids) >= 2
    need(until(lambda: cluster.is_ready() or has_given_up(), 120), "the nodes did not start")
    if until(cluster.is_ready, 20):
        counted = cluster.counted()
        return None if counted >= 300 else f"a torn sector left {counted} of 300 confirmed clicks"
    cluster.operator("status")
    say("following the runbook for lost disks")
    for node in cluster.ids:
        (cluster.data(node) / "lost-disks-are-gone").touch()
    if not until(cluster.is_ready, 20):
        return "a torn last sector of the log ends the shard for good, with 300 confirmed clicks; lost-disks-are-gone doesn't help"
    return f"a torn last sector of the log stops the shard until an operator gives up its disks; {cluster.counted()} of 300 clicks are left"


main(check)
