#!/usr/bin/env python3
"""After a long stop, the cluster time is pulled past an ordered backlog whose sender never pauses for 50 s.

The sender has a batch every 49.5 s, and the leader is drained 47 s after one.
With --control nothing is drained. It needs libfaketime, and takes 20 minutes, since clicks pull only after 15."""
import glob
import itertools
import threading
import time

from lib import CONTROL, DAY_MS, ENV, HOUR_MS, Cluster, main, millis, need, say, until

NUMBERS = itertools.count()


def click(at: int) -> dict[str, object]:
    return {"click_id": f"c-{next(NUMBERS)}", "advertiser_id": 17, "ad_id": 1, "event_time": at, "cost_micros": 1000}


def after_a_stop_of_30_days() -> Cluster:
    ENV.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="-30d",
               FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    cluster = Cluster(3, options=(), shards=1, ledger_shards=1, replicas=3).found()
    time.sleep(6)
    cluster.kill()
    del ENV["LD_PRELOAD"]
    cluster.start()
    cluster.await_ready()
    return cluster


class Senders:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.node = 1
        self.sent_at = 0.0
        self.rejected: list[object] = []
        for send in self.send_live, self.send_backlog:
            threading.Thread(target=send, daemon=True).start()

    def send_live(self) -> None:
        while True:
            self.cluster.call("/v1/clicks", [click(int(time.time() * 1000)) for _ in range(60)], self.node)
            time.sleep(0.2)

    def send_backlog(self) -> None:
        times = itertools.count(millis(self.cluster.ok("/v1/clock")["now"]), 300)
        while True:
            waiting = [click(next(times)) for _ in range(200)]
            while waiting:
                self.sent_at = time.monotonic()
                answer = self.cluster.call("/v1/clicks", waiting, self.node)[1]
                if isinstance(answer, dict) and "results" in answer:
                    self.rejected += [each for each in answer["results"] if each["status"] == "rejected"]
                    waiting = [waiting[each["index"]] for each in answer["results"] if each["status"] == "retry"]
                time.sleep(0.5 if waiting else 0)
            time.sleep(max(0.0, self.sent_at + 49.5 - time.monotonic()))


def drain_the_leader(cluster: Cluster, senders: Senders) -> None:
    leader = next(shard["leader"] for shard in cluster.ok("/v1/status")["shards"] if shard["shard"] == "click-0")
    senders.node = leader % 3 + 1
    version = cluster.ok("/v1/nodes")["version"]
    until(lambda: 46.6 < time.monotonic() - senders.sent_at < 47, 60, 0.02)
    cluster.ok(f"/v1/nodes/{leader}/duty", {"duty": "drained", "version": version})


def check() -> str | None:
    cluster = after_a_stop_of_30_days()
    senders = Senders(cluster)

    def lag_hours() -> float:
        return round((time.time() * 1000 - millis(cluster.ok("/v1/clock")["now"])) / HOUR_MS, 1)

    time.sleep(16.5 * 60)
    need(30 * DAY_MS / HOUR_MS - 19 < lag_hours() < 30 * DAY_MS / HOUR_MS - 17, "the backlog does not hold the time")
    say("the lag is", lag_hours(), "h, and", len(senders.rejected), "clicks are rejected")
    if not CONTROL:
        drain_the_leader(cluster, senders)
    time.sleep(70)
    say("the lag is", lag_hours(), "h")
    return f"{len(senders.rejected)} clicks of the backlog are rejected: {senders.rejected[0]}" if senders.rejected else None


main(check)
