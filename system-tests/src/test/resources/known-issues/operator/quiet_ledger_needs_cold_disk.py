#!/usr/bin/env python3
"""While the cold disks are away, one quiet ledger shard fails today's spend and a feed that has caught up.

Thirty advertisers have clicks on the first day, and only one has any later. With --control all have one today.
With $PREVIOUS set, that release runs instead.
"""
import os

from lib import CONTROL, DAY_MS, PROGRAM, Cluster, main, need, say, until

TODAY = "2027-03-05"


def click_for_all(cluster: Cluster, prefix: str) -> None:
    cluster.ok("/v1/clicks", [{"click_id": f"{prefix}-{advertiser}", "advertiser_id": advertiser, "ad_id": 1,
                               "event_time": cluster.now, "cost_micros": 1} for advertiser in range(1, 31)])


def check() -> str | None:
    cluster = Cluster(program=os.environ.get("PREVIOUS", PROGRAM), shards=1, ledger_shards=3, retention_hot="1d").found()
    click_for_all(cluster, "first")
    for day in range(1, 5):
        cluster.move_clock(DAY_MS)
        need(until(lambda: cluster.ok(f"/v1/periods/2027-03-0{day}")["state"] == "sealed", 120), "no seal")
        cluster.send_clicks(f"day-{day}", 1)
    if CONTROL:
        click_for_all(cluster, "today")
    cluster.move_clock(60_000)
    # A run that is merged with today's entries is hot.
    cold = "cold/*/*/ledger-*/*" + (".statement" if CONTROL else ".run")
    need(until(lambda: all(len(list(cluster.data(node).glob(cold))) >= 2 for node in cluster.ids), 120), "nothing became cold")
    page = cluster.ok("/v1/feed?limit=10000")
    while not page["caught_up"]:
        page = cluster.ok("/v1/feed?cursor=" + page["next_cursor"])

    cluster.kill()
    for node in cluster.ids:
        (cluster.data(node) / "cold").rename(cluster.dir / f"unmounted-{node}")
    cluster.start()
    cluster.await_ready()

    cluster.ok(f"/v1/advertisers/17/ads?from={cluster.now - 60_000}&to={cluster.now + 60_000}")
    failed = []
    for name, path in {"today's spend": f"/v1/spend?day={TODAY}", "the feed": "/v1/feed?cursor=" + page["next_cursor"]}.items():
        if not until(lambda: cluster.call(path)[0] == 200, 20):
            say(name, cluster.call(path))
            failed.append(name)
    return " and ".join(failed) + " can't be read" if failed else None


main(check)
