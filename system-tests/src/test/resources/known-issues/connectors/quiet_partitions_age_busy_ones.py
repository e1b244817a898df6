"""After a long stop, a sink's quiet partitions take turns of 30 s each, and the cluster time passes its busy ones.

All nodes were down for 40 h. One task of the manual's connector reads two topics of eight partitions, keyed by click id and written
in order. One has 320,000 clicks of those hours, and the other 80,000. With --control each has half of them.
It needs libfaketime, and takes about ten minutes.
"""

import glob
import json
import os
import time
from collections.abc import Iterator
from unittest import mock

from kafka_rig import Kafka, build_plugin
from proxy_rig import CONTROL, PORT, click, conclude, local_cluster, require, run, until

STOP_S = 40 * 3600
BACKLOG = 400_000
PATIENCE_S = 900


def backlog(stopped_ms: int) -> Iterator[tuple[str, str, str]]:
    for number in range(BACKLOG):
        topic = "app-clicks" if number % (2 if CONTROL else 5) == 0 else "web-clicks"
        click_id = f"click-{number}"
        yield topic, click_id, json.dumps(click(click_id, event_time=stopped_ms + number * STOP_S * 1000 // BACKLOG))


def check() -> str | None:
    build_plugin()
    earlier = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"-{STOP_S}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    with mock.patch.dict(os.environ, earlier), local_cluster("--nodes", 1) as cluster:
        time.sleep(6)
        cluster.kill()
        stopped_ms = int((time.time() - STOP_S) * 1000)
        del os.environ["LD_PRELOAD"]
        require(run("local", "up", "--dir", cluster.dir))
        kafka = Kafka(cluster.root)
        with kafka.broker(partitions=8):
            kafka.produce(backlog(stopped_ms))
            with kafka.sink(f"topics=web-clicks,app-clicks\nclickledger.urls=http://127.0.0.1:{PORT}\nclickledger.token={cluster.token}"):
                ended = until(lambda: cluster.counted() + kafka.too_old() >= BACKLOG, PATIENCE_S)
                counted, too_old = cluster.counted(), kafka.too_old()
    assert ended, f"the backlog has not drained: {counted} clicks count, and {too_old} are too old"
    return f"{counted} of {BACKLOG} clicks count, and {too_old} are dead letters as too_old" if too_old else None


if __name__ == "__main__":
    conclude(check)
