"""A million campaigns on three local nodes, with a manual clock.   run.py CLICKLEDGER FOLDER PORT DAYS with|without

400,000 advertisers have 1,000,000 campaigns in four zones, of three ads each. On each of DAYS days, 100,000 campaigns get a click.
On the last day every ad gets one, 200,000 campaigns change, and the first day's 100,000 clicks are voided.
`without` sends the same clicks and voids, and no campaign. Set $PACING to time the feed too, and $VERIFY for the export.
"""
import json, os, subprocess, sys, time, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

program, folder, port, days, budgets = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), sys.argv[5] == "with"
CAMPAIGNS, FIRST = int(os.getenv("CAMPAIGNS", 1_000_000)), datetime(2027, 1, 5, 12, tzinfo=timezone.utc)
ZONES = ["UTC", "Asia/Kathmandu", "America/New_York", "Europe/Berlin"]
advertiser = lambda campaign: 1 + campaign * 2 // 5
cluster = folder + "/cluster"


def timed(what, work):
    begin, cpu = time.time(), nodes_cpu()
    result = work()
    print(f"{what}: {time.time() - begin:.1f} s, the nodes' CPU {nodes_cpu() - cpu:.1f} s", flush=True)
    return result


def nodes_cpu():
    total = 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if cluster + "/" in open(f"/proc/{pid}/cmdline").read():
                total += sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13])) / 100
        except OSError:
            pass
    return total


def run(*words):
    return subprocess.run([program, *words, "--dir", cluster], check=True, capture_output=True, text=True).stdout


def call(path, items=None):
    while True:
        try:
            request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", items and "\n".join(items).encode(),
                                             {"Authorization": "Bearer " + token, "Content-Type": "application/x-ndjson" if items and len(items) > 1 else "application/json"})
            return json.load(urllib.request.urlopen(request))
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503):
                raise SystemExit(refusal.read()[:500])
            time.sleep(.2)


def send(path, items):
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda at: call(path, items[at:at + 5000]), range(0, len(items), 5000)))


def clicks(name, now, ads):
    ms = int(now.timestamp() * 1000)
    send("/v1/clicks", [f'{{"click_id":"{name}-{ad}","advertiser_id":{advertiser(ad // 3)},"ad_id":{ad + 1},"event_time":{ms},"cost_micros":{200000 + ad % 977 * 1000}}}' for ad in ads])


def file(name, header, rows):
    with open(f"{folder}/{name}.csv", "w") as out:
        out.write(header + "\n")
        out.writelines(rows)
    return out.name


def limits(version, campaigns):
    return file("campaigns", "advertiser_id,campaign_id,version,zone,daily_micros,lifetime_micros",
                (f"{advertiser(c)},{c + 1},{version},{ZONES[c % 4]},{(version + c % 3) * 1000000},{25000000 if c % 20 else ''}\n" for c in campaigns))


def seal(day):
    call("/v1/clock", [json.dumps({"now": (FIRST + timedelta(day + 1)).isoformat()})])
    while (period := call(f"/v1/periods/{(FIRST + timedelta(day)).date()}"))["state"] != "sealed":
        time.sleep(.1)
    return period


def follow(cursor=""):
    rows = 0
    while True:
        page = call("/v1/spend/campaigns?limit=10000&cursor=" + cursor)
        rows, cursor = rows + len(page["campaigns"]), page["next_cursor"]
        if page["caught_up"]:
            print(rows, "rows", end=", ")
            return cursor


os.makedirs(folder)
run("local", "up", "--port", str(port), "--manual-clock", (FIRST - timedelta(hours=1)).isoformat(), "--set", "memory.heap=3g", "--set", "memory.ids=128m", "--set", "ledger.shards=12")
try:
    token = open(cluster + "/admin.token").read().strip()
    if budgets:
        campaigns = limits(1, range(CAMPAIGNS))
        ads = file("ads", "advertiser_id,ad_id,version,campaign_id", (f"{advertiser(ad // 3)},{ad + 1},1,{ad // 3 + 1}\n" for ad in range(3 * CAMPAIGNS)))
        print(timed("campaigns send", lambda: run("campaigns", "send", campaigns, "--apply")), timed("campaigns assign", lambda: run("campaigns", "assign", ads, "--apply")))
    call("/v1/clock", [json.dumps({"now": FIRST.isoformat()})])
    for day in range(days):
        clicks(day, FIRST + timedelta(day), range(0, 3 * CAMPAIGNS, 30))
        timed(f"the seal of day {day}", lambda: seal(day))
    clicks("last", FIRST + timedelta(days), range(3 * CAMPAIGNS))
    send("/v1/verdicts", [f'{{"verdict_id":"v","click_id":"0-{ad}","action":"void","event_time":"{FIRST.isoformat()}"}}' for ad in range(0, 3 * CAMPAIGNS, 30)])
    if budgets and "PACING" not in os.environ:
        run("campaigns", "send", limits(2, range(1, CAMPAIGNS, 5)), "--apply")
    elif budgets:
        cursor = timed("pacing from nothing", follow)
        timed("a second reader", follow)
        cursor = timed("what came meanwhile", lambda: follow(cursor))
        cursor = timed("with nothing new", lambda: follow(cursor))
        run("campaigns", "send", limits(2, range(1, CAMPAIGNS, 5)), "--apply")
        timed("after 200,000 changes", lambda: follow(cursor))
    period = timed("the last seal", lambda: seal(days))
    print({name: period.get(name) for name in ("clicks", "cost_micros", "overdelivery_micros")})
    if budgets and "VERIFY" in os.environ:
        timed("export", lambda: run("export", "--period", period["period"], "--into", folder + "/audit"))
        timed("verify", lambda: subprocess.run([program, "verify", folder + "/audit", "--scratch", folder], check=True))
finally:
    run("local", "down")
