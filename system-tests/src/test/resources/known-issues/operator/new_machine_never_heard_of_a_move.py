#!/usr/bin/env python3
"""A move that needed no word is undone, and a replaced machine that never heard of it votes with the old disk. Needs `cc`.

Node 2 moves from host X to host Y, which are run folders here. Node 3's machine is replaced by one that can't reach Y, and then stops.
Nodes 1 and 2 confirm 100 clicks. Node 1 goes away, and node 2 starts on X from the folders that it left there.
With --control the new machine can reach Y.
"""
import shutil
import subprocess

from lib import CONTROL, PROGRAM, ROOT, Cluster, main, need, say, until

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr *to, socklen_t size) {
    if (to->sa_family != AF_UNIX && ntohs(((struct sockaddr_in *) to)->sin_port) == atoi(getenv("CUT_PORT"))
            && access(getenv("CUT_FLAG"), F_OK) == 0) {
        errno = ECONNREFUSED;
        return -1;
    }
    return ((int (*)(int, const struct sockaddr *, socklen_t)) dlsym(RTLD_NEXT, "connect"))(fd, to, size);
}
"""


def start_apart(cluster: Cluster, node: int, other: int) -> None:
    cut = [f"LD_PRELOAD={ROOT}/shim.so", f"CUT_PORT={cluster.ports[other] + 50}", f"CUT_FLAG={ROOT}/cut"]
    cluster.start(node, launcher=["env", *cut, PROGRAM])


def check() -> str | None:
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", ROOT / "shim.so", "-ldl"], input=SHIM, text=True, check=True)
    cluster = Cluster(shards=1).found()
    cluster.send_clicks("first", 100)
    cluster.kill(2)
    cluster.take_image(2)
    (cluster.dir / "run-2").rename(cluster.dir / "host-x")
    start_apart(cluster, 2, 3)
    cluster.await_ready()
    say("node 2 serves on host Y")

    cluster.kill(3)
    for folder in cluster.config(3), cluster.data(3), cluster.dir / "run-3":
        shutil.rmtree(folder)
    need(cluster.operator("nodes", "replace", 3, "--out", cluster.config(3), "--no-wait")[0] == 0, "not replaced")
    cluster.place(3)
    if not CONTROL:
        (ROOT / "cut").touch()
    start_apart(cluster, 3, 2)
    for _ in range(5):
        if until(cluster.is_ready, 20):
            break
        say("node 2 may lead a shard, which the new machine then can't join, so it is restarted")
        cluster.kill(2)
        start_apart(cluster, 2, 3)
    need(cluster.is_ready(), "the new machine does not serve")
    cluster.kill(3)
    cluster.send_clicks("second", 100)
    need(cluster.counted() == 200, "the second clicks are not counted")

    cluster.kill()
    cluster.put_back(2)
    (cluster.dir / "host-x").rename(cluster.dir / "run-2")
    cluster.start(2, 3)
    say("nodes 2 and 3 serve:", until(cluster.is_ready, 30))
    cluster.start(1)
    cluster.await_ready()
    counted = cluster.counted()
    cluster.operator("set-aside", "list")
    return None if counted == 200 else f"200 clicks were confirmed, and {counted} are counted"


main(check)
