#!/usr/bin/env python3
"""`set-aside resend` must bill what the lost history had counted, or list the rows that it is unsure of.

Each case is one advertiser with 20 ids. History is lost from hour 0 on, and sent again at hour 31.
With --control the same history is lost, but each case lacks its trigger."""
from typing import NamedTuple

from lib import CONTROL, DAY_MS, HOUR_MS, Cluster, main, millis, need, say, until
from lost_history import lost

IDS = 20


class Row(NamedTuple):
    sent_hour: int
    kind: str
    event_hour: int | None = None


def unless_control(value: int, in_control: int) -> int:
    return in_control if CONTROL else value


CASES = {
    "a void found its click by an unchanged retry": [
        Row(-1, "click", -1), Row(12, "click", -1), Row(unless_control(26, 12), "void")],
    "a click followed a backfilled one by over a day": [
        Row(0, "backfill", unless_control(-2, -100)), Row(26, "click", 20)],
    "a void with a time had stopped waiting": [
        Row(3, "void", 3), Row(30, "click", unless_control(7, 30))],
    "a void that was not lost had stopped waiting": [
        Row(-30, "void"), Row(0, "click", unless_control(-20, 0))],
    "a void was rejected as ambiguous": [
        Row(unless_control(-10, -30), "backfill", -40), Row(-1, "click", -1), Row(3, "void")],
    "a void was followed by a rejected one with its key": [
        Row(3, "click", -17), Row(unless_control(26, 3), "void"), Row(30, "void", 30)],
}


def send(cluster: Cluster, zero_ms: int, hours: range) -> None:
    rows = [(row, advertiser) for advertiser, case in enumerate(CASES.values(), 1) for row in case if row.sent_hour in hours]
    for row, advertiser in sorted(rows, key=lambda each: each[0].sent_hour):
        cluster.move_clock(max(1000, zero_ms + row.sent_hour * HOUR_MS - cluster.now))
        timed = {} if row.event_hour is None else {"event_time": zero_ms + row.event_hour * HOUR_MS}
        if row.kind == "void":
            path, fields = "/v1/verdicts?on_rejected=continue", {"verdict_id": "v", "action": "void"}
        else:
            path = "/v1/clicks" if row.kind == "click" else "/v1/backfill?name=old"
            fields = {"advertiser_id": advertiser, "ad_id": 1, "cost_micros": 1_000_000}
        answer = cluster.ok(path, [{"click_id": f"c-{advertiser}-{number}", **fields, **timed} for number in range(IDS)])
        say(advertiser, row, {(each["status"], each.get("code")) for each in answer["results"]} or "accepted")


def counted(cluster: Cluster, advertiser: int) -> int:
    ads = cluster.ok(f"/v1/advertisers/{advertiser}/ads?from={(cluster.now // DAY_MS - 9) * DAY_MS}&to={(cluster.now // DAY_MS + 1) * DAY_MS}")
    return sum(ad["clicks"] for ad in ads["ads"])


def billed(cluster: Cluster, advertiser: int) -> int:
    def due() -> list[dict[str, str]]:
        return [period for period in cluster.ok("/v1/periods")["periods"] if millis(period["cut"]) <= cluster.now]

    need(until(lambda: all(period["state"] == "sealed" for period in due()), 120), "a period is not sealed")
    invoices = [cluster.call(f"/v1/periods/{period['period']}/invoices/{advertiser}") for period in due()]
    need(all(status in (200, 404) for status, _ in invoices), invoices)
    return sum(invoice["clicks"] for status, invoice in invoices if status == 200)


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    zero_ms = cluster.now + 31 * HOUR_MS
    send(cluster, zero_ms, range(-30, 0))
    with lost(cluster):
        send(cluster, zero_ms, range(0, 31))
        cluster.move_clock(HOUR_MS)
        before = [counted(cluster, advertiser) for advertiser in range(1, len(CASES) + 1)]
    cluster.operator("set-aside", "resend")
    listed = [line for line in cluster.log(1).splitlines() if "whose click is unclear" in line]
    cluster.move_clock(2 * DAY_MS)
    wrong = []
    for advertiser, (case, count) in enumerate(zip(CASES, before), 1):
        after = billed(cluster, advertiser)
        is_listed = any(f"c-{advertiser}-" in line for line in listed)
        say(f"{case}: {count} counted, {after} billed", "(listed)" if is_listed else "")
        if after != count and not is_listed:
            wrong.append(case)
    return f"{len(wrong)} cases are billed wrongly, and not listed" if wrong else None


main(check)
