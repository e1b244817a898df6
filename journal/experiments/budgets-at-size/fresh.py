"""How long a click takes to show in the pacing feed, on the real clock.   fresh.py CLICKLEDGER FOLDER PORT CAMPAIGNS

Each second, 2,000 campaigns get a click. One follower reads the feed once a second, and notes when the first of them shows its click.
"""
import json, subprocess, sys, threading, time, urllib.error, urllib.request

program, cluster, port, campaigns = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
run = lambda *words: subprocess.run([program, *words, "--dir", cluster], check=True, capture_output=True)


def call(path, items=None):
    while True:
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(
                f"http://127.0.0.1:{port}{path}", items and json.dumps(items).encode(), {"Authorization": "Bearer " + token, "Content-Type": "application/json"})))
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503):
                raise
            time.sleep(.2)


def catch_up(cursor):
    while True:
        page = call("/v1/spend/campaigns?limit=10000&cursor=" + cursor)
        cursor = page["next_cursor"]
        for row in page["campaigns"]:
            if row["cost_micros"] and int(row["advertiser_id"]) in sent:
                ages.append(time.time() - sent.pop(int(row["advertiser_id"])))
        if page["caught_up"]:
            return cursor


def click():
    for first in range(1, 60_000, 2000):
        sent[first] = time.time()
        call("/v1/clicks", [dict(click_id=f"c{n}", advertiser_id=n, ad_id=1, event_time=int(time.time() * 1000), cost_micros=7) for n in range(first, first + 2000)])
        time.sleep(1)


run("local", "up", "--port", str(port), "--set", "memory.heap=2g", "--set", "memory.ids=128m")
try:
    token, sent, ages = open(cluster + "/admin.token").read().strip(), {}, []
    for first in range(1, campaigns, 5000):
        call("/v1/campaigns", [dict(advertiser_id=n, campaign_id=0, version=1, zone="UTC", daily_micros=100, lifetime_micros=None) for n in range(first, first + 5000)])
    effective = (time.time() // 60 + 1) * 60
    cursor = catch_up("")
    time.sleep(max(0, effective - time.time()))
    threading.Thread(target=click).start()
    while len(ages) < 30:
        cursor = catch_up(cursor)
        time.sleep(1)
    print(f"median {sorted(ages)[15]:.1f} s, worst {max(ages):.1f} s")
finally:
    run("local", "down")
