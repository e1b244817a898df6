#!/usr/bin/env python3
"""Setting `state.dir` a second time skips the files that have not changed: the list of nodes, and the record of the founding.

Nodes 2 and 3 have been replaced, at other addresses. The setting is added, removed as the manual says, and added again, each time
with all nodes stopped. The control also deletes the emptied state folder, and with it `taken-over/`.
"""
import shutil
from collections.abc import Callable
from pathlib import Path

from lib import CONTROL, Cluster, main, must, say, until


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    cluster.send_clicks("confirmed", 100)
    for node in 2, 3:
        cluster.kill(node)
        shutil.rmtree(cluster.config(node))
        shutil.rmtree(cluster.data(node))
        cluster.ports[node] += 10
        must("nodes", "replace", node, f"127.0.0.1:{cluster.ports[node]}", "--out", cluster.config(node), "--no-wait", "--dir", cluster.admin)
        cluster.place(node)
        cluster.start(node)
        must("status", "--wait", "90s", "--dir", cluster.admin)

    def state(node: int) -> Path:
        return cluster.dir / f"state-{node}"

    def add_setting(node: int) -> None:
        cluster.set(node, state_dir=state(node))

    def remove_setting(node: int) -> None:
        cluster.set(node, state_dir=None)
        for file in filter(Path.is_file, state(node).iterdir()):
            file.rename(cluster.config(node) / file.name)
        if CONTROL:
            shutil.rmtree(state(node))

    def restart(change: Callable[[int], None]) -> None:
        cluster.kill()
        for node in cluster.ids:
            change(node)
        cluster.start()

    for change in add_setting, remove_setting:
        restart(change)
        cluster.await_ready()
    restart(add_setting)
    serves = until(cluster.is_ready, 45)
    for node in cluster.ids:
        say(node, sorted(file.name for file in state(node).iterdir()), cluster.call("/health/ready", node=node))
    if not serves:
        cluster.operator("status")
        return "setting state.dir again loses the list of nodes, and the cluster does not get ready"
    return None if cluster.ok("/v1/founding")["founded"] else "setting state.dir again loses the record of the founding on every node"


main(check)
