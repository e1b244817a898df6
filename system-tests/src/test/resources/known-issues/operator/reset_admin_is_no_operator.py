#!/usr/bin/env python3
"""`admin` is revoked, and later replaced by `token reset-admin`. The new one revokes the only other operator's token in a history
that is lost. That token must be refused once the node that knows of this is back.

With --control the first admin token is replaced without having been revoked."""
import http.client
import shutil

from lib import CONTROL, Cluster, main, must, need, until
from lost_history import lost


def revoke(cluster: Cluster, name: str, token: str) -> bool:
    link = http.client.HTTPSConnection("127.0.0.1", cluster.ports[1], timeout=30, context=cluster.tls)
    link.request("DELETE", "/v1/tokens/" + name, None, {"Authorization": "Bearer " + token})
    return link.getresponse().status == 200


def reset_admin(cluster: Cluster) -> None:
    (cluster.admin / "admin.token").unlink()
    must("token", "reset-admin", "--dir", cluster.admin)
    cluster.token = (cluster.admin / "admin.token").read_text().strip()
    for node in cluster.ids:
        for name in "cluster.def", "replaced-admins":
            shutil.copy(cluster.admin / name, cluster.config(node))
    cluster.kill()
    cluster.start()
    cluster.await_ready()


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    ann = str(cluster.ok("/v1/tokens", {"name": "ann", "role": "operator"})["token"])

    def ann_gets() -> set[int]:
        return {cluster.call("/v1/whoami", node=node, token=ann)[0] for node in cluster.running}

    need(CONTROL or revoke(cluster, "admin", ann), "admin is not revoked")
    reset_admin(cluster)
    with lost(cluster):
        need(until(lambda: revoke(cluster, "ann", cluster.token), 60) and ann_gets() == {401}, "ann is not revoked")
    cluster.operator("set-aside", "resend")
    return None if until(lambda: ann_gets() == {401}, 20) else f"the revoked token gets {ann_gets()}"


main(check)
