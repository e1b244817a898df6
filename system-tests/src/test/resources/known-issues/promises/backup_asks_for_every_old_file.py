#!/usr/bin/env python3
"""A backup's time must follow what is new since the last, or a lost cluster loses far more than `backup.interval`.

A shard gets 400 segments, as many as ten hours of continuous backups end. Their day is sealed, and backed up. The next backup has
one new click to copy, and reaches its bucket over a link with a round trip of 20 ms. With --control the old day has 10 segments."""
import time

from bucket_rig import CONTROL, DAY, PROXY_PORT, START_MS, Cluster, bucket_url, click, main, must, say, start_minio, start_proxy

SEGMENTS = 10 if CONTROL else 400
SEGMENT_ROWS = 1000
ROUND_TRIP_S = 0.02


def check() -> "str | None":
    requests: list[str] = []

    def travel(method: str, path: str) -> None:
        requests.append(f"{method} {path}")
        time.sleep(ROUND_TRIP_S)

    start_minio("backups")
    start_proxy(travel)
    cluster = Cluster({"segment.rows": SEGMENT_ROWS})
    for segment in range(SEGMENTS):
        cluster.ask("/v1/clicks", [click(f"c-{segment}-{row}", START_MS) for row in range(SEGMENT_ROWS)])
    now_ms = START_MS + 3 * DAY
    cluster.seal_up_to(now_ms)
    say("the clicks are stored, and their day is sealed")
    say(must("backup", "--dir", cluster.dir, "--out", bucket_url("backups/main")).splitlines()[-1])

    cluster.ask("/v1/clicks", [click("new", now_ms)])
    began = time.monotonic()
    say(must("backup", "--dir", cluster.dir, "--out", bucket_url("backups/main", PROXY_PORT)).splitlines()[-1])
    asked = sum(each.startswith("HEAD") and each.endswith(".locator") for each in requests)
    say(f"it took {time.monotonic() - began:.0f} s and {len(requests)} requests, of which {asked} asked for a locator's size")
    return f"a backup of one new click asks the bucket for each of {asked} old files in turn" if asked > 200 else None


main(check)
