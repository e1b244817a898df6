#!/usr/bin/env python3
"""A void that the old cluster had confirmed must take effect when the gap is replayed by the manual.

In the gap a fraud job voids two clicks by their ids alone: a new one, and then one that is 21 h old. The snapshot is restored
14 h after it was taken. With --control the second click is 3 h old. It needs libfaketime."""
import datetime
import glob
import time

from lib import CONTROL, ENV, HOUR_MS, ROOT, Cluster, main, millis, must, need, say, until

SNAPSHOT_AGE_H = 14
CLICK_AGE_H = SNAPSHOT_AGE_H + (2 if CONTROL else 20)
VOIDS = [{"verdict_id": "fraud-job", "click_id": name, "action": "void", "reason": "bot"} for name in ("new", "old")]


def ago(hours: int) -> int:
    return round(time.time() * 1000) - hours * HOUR_MS


def click(name: str, hours_ago: int) -> dict[str, object]:
    return {"click_id": name, "advertiser_id": 17, "ad_id": 1, "event_time": ago(hours_ago), "cost_micros": 1_000_000}


def confirm(cluster: Cluster, time_ms: int) -> None:
    text = datetime.datetime.fromtimestamp(time_ms // 1000, datetime.timezone.utc).isoformat()
    must("clock", "--confirm", text, "--dir", cluster.admin)
    until(lambda: millis(cluster.ok("/v1/status")["watermark"]) >= time_ms, 30)


def move(cluster: Cluster, hours_ago: int) -> None:
    cluster.kill()
    ENV["FAKETIME"] = f"-{hours_ago}h"
    cluster.start()
    cluster.await_ready()
    confirm(cluster, ago(hours_ago))


def billed(cluster: Cluster) -> int:
    now_ms = millis(cluster.ok("/v1/status")["now"])
    need(until(lambda: millis(cluster.ok("/v1/status")["watermark"]) > now_ms, 60), "the watermark stands still")
    return sum(ad["clicks"] for ad in cluster.ok(f"/v1/advertisers/17/ads?from={ago(48)}&to={ago(0)}")["ads"])


def replay(cluster: Cluster, path: str, items: list[object]) -> None:
    """In their first order, until the sender is through or gets `retry`."""
    while items:
        status, answer = cluster.call(path, items[0])
        say(path, status, answer)
        if status != 200:
            return
        del items[0]


def check() -> str | None:
    ENV.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME=f"-{CLICK_AGE_H}h",
               FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    old = Cluster(nodes=1, name="old", options=(), shards=1, ledger_shards=1).found()
    old.ok("/v1/clicks", click("old", CLICK_AGE_H))
    move(old, SNAPSHOT_AGE_H)
    must("backup", "--out", ROOT / "backup", "--dir", old.admin)
    move(old, SNAPSHOT_AGE_H - 1)
    clicks: list[object] = [click("new", SNAPSHOT_AGE_H - 1)]
    old.ok("/v1/clicks", clicks)
    replay(old, "/v1/verdicts", [*VOIDS])
    need(billed(old) == 0, "the old cluster did not void both")
    old.kill()

    del ENV["LD_PRELOAD"]
    new = Cluster(nodes=1, name="new", options=("--from-backup", ROOT / "backup"))
    must("restore", "--from", ROOT / "backup", "--config", new.config(1))
    new.found()
    voids: list[object] = [*VOIDS]
    for step in range(3):
        if step:
            confirm(new, min(ago(0), millis(new.ok("/v1/status")["now"]) + 12 * HOUR_MS))
        replay(new, "/v1/clicks", clicks)
        replay(new, "/v1/verdicts", voids)
    need(not clicks and not voids, "the senders are not through")
    return "a click that the old cluster had voided is billed after the gap is replayed in steps" if billed(new) else None


main(check)
