#!/usr/bin/env python3
"""A lost history has the making of an operator's token, and its revocation of `admin`. A node that has both returns.

Once the operator's token has been made again, as the manual says, `admin` must be refused. With --control that token is older
than the lost history."""
import http.client
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "operator"))
from lib import CONTROL, Cluster, main, need, say, until  # noqa: E402


def revoke_admin(cluster: Cluster, token: str) -> bool:
    link = http.client.HTTPSConnection("127.0.0.1", cluster.ports[1], timeout=30, context=cluster.tls)
    link.request("DELETE", "/v1/tokens/admin", None, {"Authorization": "Bearer " + token})
    return link.getresponse().status == 200


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()

    def make_successor() -> str:
        return str(cluster.ok("/v1/tokens", {"name": "ann", "role": "operator"})["token"])

    def admin_gets() -> set[int]:
        return {cluster.call("/v1/whoami", node=node)[0] for node in cluster.running}

    older = make_successor() if CONTROL else None
    time.sleep(3)
    with cluster.paused():
        cluster.take_image(2)
    cluster.kill(3)
    time.sleep(3)
    successor = older or make_successor()
    need(until(lambda: revoke_admin(cluster, successor), 60) and admin_gets() == {401}, "it is not revoked")

    cluster.kill()
    cluster.put_back(2)
    cluster.start(2, 3)
    need(until(lambda: "nodes trust" in str(cluster.call("/v1/health", node=3)[1]), 90), "no doubt")
    need(until(lambda: cluster.operator("nodes", "trust", 2)[0] == 0, 60), "the word is refused")
    cluster.await_ready()
    cluster.start(1)
    cluster.await_ready()
    if until(lambda: admin_gets() == {401}, 20):
        return None
    say("status lists", [problem for each in cluster.ok("/v1/health")["checks"] for problem in each["problems"]])
    make_successor()
    return None if until(lambda: admin_gets() == {401}, 20) else f"the revoked admin token gets {admin_gets()}"


main(check)
