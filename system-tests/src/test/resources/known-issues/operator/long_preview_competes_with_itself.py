#!/usr/bin/env python3
"""A rule's preview that the cluster answers in time must succeed through `clickledger void` too.

The node runs with -Xint, so that few clicks stand for many. A small preview is timed, and the range is then chosen so that one takes
about 85 s. With --control it is asked for by one request, and not by the command."""
import http.client
import json
import time

from lib import CONTROL, ENV, HOUR_MS, PORT, START, Cluster, main, millis, need, run, say, until

MINUTE_MS = 60_000
MINUTES = 100


def ask(cluster: Cluster, minutes: int) -> float:
    """The seconds that a preview of the first minutes takes."""
    began = time.monotonic()
    link = http.client.HTTPSConnection("127.0.0.1", PORT, timeout=130, context=cluster.tls)
    terms = {"from": millis(START), "to": millis(START) + minutes * MINUTE_MS, "max_clicks_per_minute": 5}
    link.request("POST", "/v1/rules/preview", json.dumps(terms), {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/json"})
    answer = link.getresponse()
    need(answer.status == 200, answer.read())
    say(f"one request for {minutes} minutes took {time.monotonic() - began:.0f} s")
    return time.monotonic() - began


def check() -> str | None:
    cluster = Cluster(nodes=1, shards=1, ledger_shards=1).found()
    for minute in range(MINUTES):
        cluster.ok("/v1/clicks", [{"click_id": f"{minute}-{number}", "advertiser_id": 17, "ad_id": 1 + number % 50, "event_time": cluster.now,
                                   "cost_micros": 1, "source": f"s{number % 100}"} for number in range(10_000)])
        cluster.now += MINUTE_MS
        cluster.ok("/v1/clock", {"now": cluster.now})
    cluster.move_clock(HOUR_MS)
    cluster.kill()
    usual, ENV["CLICKLEDGER_JAVA_OPTIONS"] = ENV["CLICKLEDGER_JAVA_OPTIONS"], "-Xint"
    cluster.start()
    ENV["CLICKLEDGER_JAVA_OPTIONS"] = usual
    need(until(cluster.is_ready, 300), "the node did not get ready")
    minutes = round(10 * 85 / ask(cluster, 10))
    need(minutes <= MINUTES, "this machine is too fast")
    if CONTROL:
        ask(cluster, minutes)
        return None
    code, text = run("void", "--max-clicks-per-minute", 5, "--from", millis(START), "--to", millis(START) + minutes * MINUTE_MS, "--dir", cluster.admin)
    return f"the preview of {minutes} minutes failed: {text.splitlines()[-1]}" if code else None


main(check)
