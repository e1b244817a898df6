#!/usr/bin/env python3
"""Node 3's configuration disk is full, and node 2 has had its data disk replaced. All machines reboot, and node 2 stays unready.

With --control that disk has room. Run it under `unshare -rm`, since it mounts a tmpfs."""
import contextlib
import shutil
import subprocess
import time

from lib import CONTROL, Cluster, main, need, say, until


def check() -> str | None:
    cluster = Cluster()
    folder = cluster.config(3)
    was = folder.rename(cluster.dir / "was")
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", folder], check=True)
    try:
        shutil.copytree(was, folder, dirs_exist_ok=True)
        return reboot_all(cluster.found())
    finally:
        cluster.kill()
        subprocess.run(["umount", folder], check=False)


def reboot_all(cluster: Cluster) -> str | None:
    filler = cluster.config(3) / "filler"
    cluster.send_clicks("before", 100)
    time.sleep(3)
    with contextlib.suppress(OSError):
        filler.write_bytes(bytes(0 if CONTROL else 1 << 20))
    # Each new log takes slots in node 3's `peers.marks`, whose last block has room for a few.
    for _ in range(2):
        cluster.kill(2)
        shutil.rmtree(cluster.data(2))
        cluster.start(2)
        cluster.await_ready()
        time.sleep(5)
    cluster.send_clicks("full", 100)

    cluster.kill()
    for node in cluster.ids:
        shutil.rmtree(cluster.dir / f"run-{node}")
    cluster.start()
    resumed = until(cluster.is_ready, 90)
    say("resumed:", resumed, [cluster.call("/health/ready", node=node) for node in cluster.ids])
    cluster.operator("status")
    filler.unlink()
    cluster.await_ready()
    need(cluster.counted() == 200, "clicks are lost")
    return None if resumed else "all three nodes were up and intact, and not all got ready until node 3's configuration disk had room"


main(check)
