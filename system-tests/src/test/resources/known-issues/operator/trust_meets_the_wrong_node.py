#!/usr/bin/env python3
"""With no quorum, one of two nodes takes the operator's token. `nodes trust` reads from that one, and gives its word to the other.

It follows the runbook for DiskInDoubt after a change of `state.dir`. The control names the node with --url.
With --revoked, `admin` has been revoked, so it makes a new one. It names the node too.
"""
import shutil
import sys

from lib import CONTROL, Cluster, main, must, need, say, until

REVOKED = "--revoked" in sys.argv


def start(cluster: Cluster, *nodes: int) -> None:
    cluster.start(*nodes)
    need(until(lambda: all(cluster.call("/health/live", node=node)[0] for node in nodes), 120), "a node did not start")


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    tokens = [cluster.token, cluster.ok("/v1/tokens", {"name": "on-call", "role": "operator"})["token"]]
    if REVOKED:
        must("token", "revoke", "admin", "--dir", cluster.admin)
    cluster.kill(3)
    cluster.kill()
    for node in 1, 2:
        cluster.set(node, state_dir=cluster.dir / f"state-{node}")
        shutil.rmtree(cluster.dir / f"run-{node}")
    start(cluster, 1, 2)
    answers = lambda: [cluster.call("/v1/health", node=node, token=token)[0] for node in (1, 2) for token in tokens]
    need(200 not in answers(), "a token works before the runbook's step")

    cluster.kill(2)
    for folder in cluster.config(2), cluster.dir / "state-2":
        (folder / "seen-tokens").unlink()
    start(cluster, 2)
    is_locked_out = not until(lambda: 200 in answers(), 10)
    say("nodes 1 and 2 answer admin and on-call with", answers())
    if is_locked_out:
        cluster.kill(2)
        (cluster.admin / "admin.token").unlink()
        must("token", "reset-admin", "--dir", cluster.admin)
        shutil.copy(cluster.admin / "cluster.def", cluster.config(2))
        start(cluster, 2)

    url = ("--url", f"https://127.0.0.1:{cluster.ports[2]}") if CONTROL or REVOKED else ()
    trusted = [any(cluster.operator("nodes", "trust", node, *url)[0] == 0 for _ in range(3)) for node in (1, 2)]
    if not all(trusted):
        return "after the runbook's step, nodes trust fails three times in a row"
    cluster.await_ready()
    return None


main(check)
