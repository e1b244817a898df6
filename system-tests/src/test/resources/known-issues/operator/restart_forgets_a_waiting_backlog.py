#!/usr/bin/env python3
"""A backlog's sender waits for one click shard. All nodes stop for days, and that shard stays down for 16 minutes more. The time passes the backlog.

With --control the shard comes back with the others. It needs libfaketime, and takes 20 minutes."""
import glob
import itertools
import threading
import time

from lib import CONTROL, ENV, HOUR_MS, Cluster, main, millis, need, say, until

DAYS_AGO = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "-3d",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
_ids = itertools.count()


def clicks(count: int, at_ms: int) -> list[dict[str, object]]:
    return [{"click_id": f"c{next(_ids)}", "advertiser_id": 17, "ad_id": 1, "event_time": at_ms, "cost_micros": 1} for _ in range(count)]


def send_backlog(cluster: Cluster, node: int, front_ms: int, rejected: list[object]) -> None:
    """In order, and only what got `retry` is repeated."""
    for at_ms in itertools.count(front_ms, 1000):
        waiting = clicks(100, at_ms)
        while waiting:
            answer = cluster.call("/v1/clicks", waiting, node)[1]
            if isinstance(answer, dict) and "results" in answer:
                rejected += [item for item in answer["results"] if item["status"] == "rejected"]
                waiting = [waiting[item["index"]] for item in answer["results"] if item["status"] == "retry"]
            time.sleep(2)


def send_live(cluster: Cluster, node: int) -> None:
    while True:
        cluster.call("/v1/clicks", clicks(60, int(time.time() * 1000)), node)
        time.sleep(1)


def check() -> str | None:
    ENV.update(DAYS_AGO)
    cluster = Cluster(options=(), replicas=1, shards=3, ledger_shards=1).found()
    leaders = {each["shard"]: each["leader"] for each in cluster.ok("/v1/status")["shards"]}
    gateway = leaders["control-0"]
    away = next(node for shard, node in leaders.items() if shard.startswith("click") and node != gateway)
    stopped_ms = millis(cluster.ok("/v1/clock")["now"])
    rejected: list[object] = []
    threading.Thread(target=send_backlog, args=(cluster, gateway, stopped_ms - 12 * HOUR_MS, rejected), daemon=True).start()
    time.sleep(5)
    cluster.kill(away)
    time.sleep(15)
    cluster.kill()

    for name in DAYS_AGO:
        del ENV[name]
    cluster.start(*(node for node in cluster.ids if CONTROL or node != away))
    threading.Thread(target=send_live, args=(cluster, gateway), daemon=True).start()
    need(until(lambda: millis(cluster.ok("/v1/clock")["now"]) > stopped_ms + HOUR_MS, 20 * 60, 5), "the time was not pulled")
    time.sleep(10)
    say(f"the time is {(millis(cluster.ok('/v1/clock')['now']) - stopped_ms) / HOUR_MS + 12:.1f} h past the backlog's front")
    if not CONTROL:
        cluster.start(away)
    until(lambda: rejected, 90)
    return f"the backlog is rejected: {rejected[0]}" if rejected else None


main(check)
