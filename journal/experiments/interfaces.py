#!/usr/bin/env python3
"""Times the reading interfaces on a sealed day: the first call, the median of five more, and the answer's size.

usage: interfaces.py CLICKLEDGER DIR [--old], after
  CLICKLEDGER local up --dir DIR --manual-clock 2027-01-05T00:00:00Z
  CLICKLEDGER load --dir DIR --scale 1 --rate 1800 --skew 0.6 --huge-advertiser 0.2 --request-size 1000 --check 200
--old first moves the clock to a week after that day, so that its clicks are past the horizon.
"""
import datetime, http.client, json, statistics, subprocess, sys, time, urllib.parse

HUGE, VIRAL_OWNER, VIRAL_AD, SMALL = 400_001, 17, 3_000_001, 123_457
status = json.loads(subprocess.check_output([sys.argv[1], "local", "status", "--json", "--dir", sys.argv[2]]))
connection = http.client.HTTPConnection(status["nodes"][0]["url"].removeprefix("http://"))
headers = {"Authorization": "Bearer " + status["token"], "Content-Type": "application/json"}


def call(path, body=None):
    start = time.perf_counter()
    connection.request("POST" if body else "GET", path, body, headers)
    answer = connection.getresponse()
    content = answer.read()
    assert answer.status == 200, (path, content)
    return content, (time.perf_counter() - start) * 1000


def timed(name, path, repeats=5):
    content, first = call(path)
    again = statistics.median(call(path)[1] for _ in range(repeats))
    print(f"{name:48}{first:9.1f}{again:9.1f} ms {len(content):13,} bytes", flush=True)
    return json.loads(content) if content[:1] == b"{" and "." not in path.split("?")[0] else None


def paged(name, path, pages):
    times, cursor = [], ""
    while len(times) < pages and cursor is not None:
        content, ms = call(path + (cursor and "&cursor=" + urllib.parse.quote(cursor)))
        times.append(ms)
        cursor = json.loads(content)["next_cursor"]
    print(f"{name:48}{max(times):9.1f}{statistics.median(times):9.1f} ms (slowest and median of {len(times)} pages)")


def explain(name, advertiser, entries):
    entry = max(entries, key=lambda each: abs(each["clicks_delta"]))
    path = f"/v1/advertisers/{advertiser}/ledger/{entry['entry_id']}"
    explained = timed(f"causes: {name}, {entry['clicks_delta']} clicks", path)
    assert explained["complete"]
    return path, explained["causes"][0]


day = max((each for each in json.loads(call("/v1/periods")[0])["periods"] if each["state"] == "sealed"),
          key=lambda each: each["clicks"])["period"]
start_ms = int(datetime.datetime.fromisoformat(day + "T00:00:00+00:00").timestamp()) * 1000
span = lambda first, end: f"from={start_ms + first * 60_000}&to={start_ms + end * 60_000}"
if "--old" in sys.argv:
    call("/v1/clock", json.dumps({"now": start_ms + 8 * 86_400_000}))
    time.sleep(10)

huge, period = f"/v1/advertisers/{HUGE}", f"/v1/periods/{day}"
timed("top ads: huge advertiser, the day", f"{huge}/ads?limit=20&{span(0, 1440)}")
timed("top ads: the same, 7 minutes later", f"{huge}/ads?limit=20&{span(7, 1447)}")
paged("top ads: all, 10,000 a page", f"{huge}/ads?limit=10000&{span(0, 1440)}", 100)
timed("top ads: all, as CSV", f"{huge}/ads.csv?{span(0, 1440)}", 1)
timed("counts: huge advertiser, by minute", f"{huge}/counts?limit=1440&{span(0, 1440)}")
small = timed("ledger: small advertiser", f"/v1/advertisers/{SMALL}/ledger")["entries"]
paged("ledger: huge advertiser, 10,000 a page", f"{huge}/ledger?limit=10000", 30)
timed("ledger: one ad of it", f"{huge}/ledger?ad_id={VIRAL_AD + 5000}")
timed("ledger: it in a period that bills it nothing", f"{huge}/ledger?period=2030-01-01")
paged("feed: 10,000 a page", "/v1/feed?limit=10000", 60)
timed("invoice: small", f"{period}/invoices/{SMALL}")
paged("invoice: huge, 10,000 lines a page", f"{period}/invoices/{HUGE}?limit=10000", 100)
timed("invoice: huge, printed", f"{period}/invoices/{HUGE}/print", 1)
timed("invoice: a line's windows", f"{period}/invoices/{HUGE}/lines/{VIRAL_AD + 1}/{day}")
paged("invoices: 10,000 a page", f"{period}/invoices?limit=10000", 100)
for export in ["invoices.csv", "invoices.ndjson", "lines.csv", "lines.ndjson"]:
    timed("export: " + export, f"{period}/{export}", 1)
timed("raw clicks: viral ad, a minute", f"/v1/advertisers/{VIRAL_OWNER}/ads/{VIRAL_AD}/clicks?{span(1210, 1211)}")
paged("raw clicks: small ad, the day", f"/v1/advertisers/{SMALL}/ads/{small[0]['ad_id']}/clicks?{span(0, 1440)}", 100)

viral = json.loads(call(f"/v1/advertisers/{VIRAL_OWNER}/ledger?ad_id={VIRAL_AD}&limit=10000")[0])["entries"]
explain("small entry", SMALL, small)
explain("viral ad, fraud", VIRAL_OWNER, [entry for entry in viral if entry["reason"] == "fraud"])
path, cause = explain("viral ad", VIRAL_OWNER, viral)
timed("causes: the same, all as CSV", path + "/causes.csv", 1)
click = urllib.parse.urlencode({"click_id": cause["click_id"], "event_time": cause["event_time"]})
timed("a click's story", "/v1/clicks?" + click)
timed("a click's entries and invoice", "/v1/explain?" + click)
