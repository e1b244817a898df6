#!/usr/bin/env python3
"""A growth that is stopped while the new shard still copies must add no shard.

The rounds of warming begin with a checkpoint, which writes the parent's first archive file. A low copy.rate makes its copy take
about a second, and the stop comes then. With --control the stop comes before the new node starts."""
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "operator"))
from lib import CONTROL, Cluster, main, must, need, say, until  # noqa: E402


def check() -> str | None:
    cluster = Cluster(nodes=1, shards=1, ledger_shards=1, replicas=1).found()

    def has_archive(node: int, shard: str) -> bool:
        return any(cluster.data(node).glob(f"{shard}/files/attempts-*.parquet"))

    def stop() -> None:
        cluster.ok("/v1/shards", {"version": cluster.ok("/v1/nodes")["version"], "click_shards": 1})

    cluster.ok("/v1/clicks", [{"click_id": uuid.uuid4().hex + uuid.uuid4().hex, "advertiser_id": 17, "ad_id": 1,
                               "event_time": cluster.now, "cost_micros": 1} for _ in range(60_000)])
    must("nodes", "add", f"127.0.0.1:{cluster.ports[2]}", "--out", cluster.config(2), "--shards", 2, "--no-wait", "--dir", cluster.admin)
    cluster.place(2)
    cluster.set(2, copy_rate="3m")
    need(not has_archive(1, "click-0"), "the file came too early")
    if CONTROL:
        stop()
    cluster.start(2)
    if not CONTROL:
        need(until(lambda: has_archive(1, "click-0"), 90, 0.02), "no checkpoint")
        stop()
        began = time.monotonic()
        need(not has_archive(2, "click-1"), "the stop came too late")
        if until(lambda: has_archive(2, "click-1"), 15, 0.02):
            say(f"the copy, which the fence needs, ended {time.monotonic() - began:.1f} s after the stop was confirmed")
    time.sleep(20)
    nodes = cluster.ok("/v1/nodes")
    return None if nodes["click_shards"] == 1 else f"it has {nodes['click_shards']} click shards for good"


main(check)
