#!/usr/bin/env python3
"""A void with no time that is replayed in a restore's gap must not take another click than it first did.

An id has a click of advertiser 17, and 26 h later a new click of advertiser 18. A fraud job voids the id once, with no time: between
the two clicks, or with --after once the second has come. The gap is replayed in the manual's steps. With --control the second click
has an id of its own. It needs libfaketime."""
import datetime
import glob
import sys
import time

from lib import CONTROL, ENV, HOUR_MS, ROOT, Cluster, main, millis, must, need, say, until

AFTER = "--after" in sys.argv
SECOND_ID = "other" if CONTROL else "reused"
SNAPSHOT_AGE_H = 14


def ago(hours: int) -> int:
    return round(time.time() * 1000) - hours * HOUR_MS


def click(name: str, advertiser: int, hours_ago: int) -> dict[str, object]:
    return {"click_id": name, "advertiser_id": advertiser, "ad_id": 1, "event_time": ago(hours_ago), "cost_micros": 1_000_000}


def void(name: str) -> dict[str, object]:
    return {"verdict_id": "fraud-job", "click_id": name, "action": "void", "reason": "bot"}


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


def billed(cluster: Cluster) -> dict[int, int]:
    now_ms = millis(cluster.ok("/v1/status")["now"])
    need(until(lambda: millis(cluster.ok("/v1/status")["watermark"]) > now_ms, 60), "the watermark stands still")
    return {advertiser: sum(ad["clicks"] for ad in cluster.ok(f"/v1/advertisers/{advertiser}/ads?from={ago(48)}&to={ago(0)}")["ads"])
            for advertiser in (17, 18)}


def replay(cluster: Cluster, path: str, items: list[dict[str, object]], first_time: int) -> None:
    """In their first order, until the sender is through or gets `retry`. If it is asked for a click's time, it gives that."""
    while items:
        status, answer = cluster.call(path, items[0])
        say(path, items[0]["click_id"], status, answer)
        if "ambiguous" in str(answer):
            items[0] = {**items[0], "event_time": first_time}
        elif status == 200:
            del items[0]
        else:
            return


def check() -> str | None:
    ENV.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME=f"-{SNAPSHOT_AGE_H + 20}h",
               FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    old = Cluster(nodes=1, name="old", options=(), shards=1, ledger_shards=1).found()
    first = click("reused", 17, SNAPSHOT_AGE_H + 20)
    old.ok("/v1/clicks", first)
    move(old, SNAPSHOT_AGE_H)
    must("backup", "--out", ROOT / "backup", "--dir", old.admin)
    clicks = [click("new", 19, SNAPSHOT_AGE_H - 1), click(SECOND_ID, 18, SNAPSHOT_AGE_H - 6)]
    voids = [void(SECOND_ID)] if AFTER else [void("new"), void("reused")]
    move(old, SNAPSHOT_AGE_H - 1)
    old.ok("/v1/clicks", clicks[0])
    if not AFTER:
        old.ok("/v1/verdicts", voids)
    move(old, SNAPSHOT_AGE_H - 6)
    old.ok("/v1/clicks", clicks[1])
    if AFTER:
        old.ok("/v1/verdicts", voids)
    before = billed(old)
    need(before == ({17: 1, 18: 0} if AFTER else {17: 0, 18: 1}), f"the old cluster bills {before}")
    old.kill()

    del ENV["LD_PRELOAD"]
    new = Cluster(nodes=1, name="new", options=("--from-backup", ROOT / "backup"))
    must("restore", "--from", ROOT / "backup", "--config", new.config(1))
    new.found()
    first_time = int(str(first["event_time"]))
    for step in range(3):
        if step:
            confirm(new, min(ago(0), millis(new.ok("/v1/status")["now"]) + 12 * HOUR_MS))
        replay(new, "/v1/clicks", clicks, first_time)
        replay(new, "/v1/verdicts", voids, first_time)
    need(not clicks and not voids, "the senders are not through")
    after = billed(new)
    return f"the advertisers' clicks were {before}, and are {after} after the replay" if after != before else None


main(check)
