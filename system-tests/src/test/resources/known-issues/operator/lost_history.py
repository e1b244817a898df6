"""Has a cluster of three lose a stretch of its history, which only node 1 keeps."""
import contextlib
import time
from collections.abc import Iterator

from lib import Cluster, need, until


@contextlib.contextmanager
def lost(cluster: Cluster) -> Iterator[None]:
    """Node 3 misses what happens inside. Node 2 is then put back from an image, an operator vouches for it, and node 1 returns."""
    time.sleep(3)
    with cluster.paused():
        cluster.take_image(2)
    cluster.kill(3)
    time.sleep(3)
    yield
    cluster.kill()
    cluster.put_back(2)
    cluster.start(2, 3)
    need(until(lambda: "nodes trust" in str(cluster.call("/v1/health", node=3)[1]), 90), "no doubt")
    need(until(lambda: cluster.operator("nodes", "trust", 2)[0] == 0, 60), "the word is refused")
    cluster.await_ready()
    cluster.move_clock(1000)
    cluster.start(1)
    cluster.await_ready()
