#!/usr/bin/env python3
"""`set-aside resend` must not bill an attempt that was answered `duplicate`.

A lost history has clicks that came 23 h late, and 3 h later a retry of each with a fresh time. With --control the retries' time is
23 h after the clicks'. With --reused it has two clicks of each id, which came 26 h apart, the second 23 h late. Both must be billed."""
import sys

from lib import CONTROL, DAY_MS, HOUR_MS, Cluster, main, millis, need, say, until
from lost_history import lost

REUSED = "--reused" in sys.argv
COUNT = 100


def send(cluster: Cluster, event_time: int, status: str) -> None:
    answer = cluster.ok("/v1/clicks", [{"click_id": f"c-{number}", "advertiser_id": 17, "ad_id": 1, "event_time": event_time,
                                        "cost_micros": 1_000_000} for number in range(COUNT)])
    need(answer[status] == COUNT, answer)


def billed(cluster: Cluster) -> int:
    cluster.move_clock(2 * DAY_MS)

    def due() -> list[dict[str, str]]:
        return [period for period in cluster.ok("/v1/periods")["periods"] if millis(period["cut"]) <= cluster.now]

    need(until(lambda: all(period["state"] == "sealed" for period in due()), 120), "a period is not sealed")
    invoices = [cluster.call(f"/v1/periods/{period['period']}/invoices/17") for period in due()]
    need(all(status in (200, 404) for status, _ in invoices), invoices)
    return sum(invoice["clicks"] for status, invoice in invoices if status == 200)


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    with lost(cluster):
        first_time = cluster.now - (0 if REUSED else 23 * HOUR_MS)
        send(cluster, first_time, "accepted")
        cluster.move_clock((26 if REUSED else 3) * HOUR_MS)
        if REUSED:
            send(cluster, cluster.now - (0 if CONTROL else 23 * HOUR_MS), "accepted")
        else:
            send(cluster, first_time + (23 if CONTROL else 26) * HOUR_MS, "duplicate")
        before = cluster.counted()
    cluster.operator("set-aside", "resend")
    after = billed(cluster)
    say(before, "clicks were counted, and", after, "are billed")
    return None if after == before else f"{after} clicks are billed for {before}"


main(check)
