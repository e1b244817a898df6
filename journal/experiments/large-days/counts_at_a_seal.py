#!/usr/bin/env python3
"""Times how soon a click is shown while one node seals a day. Run it in a built checkout.

    counts_at_a_seal.py prepare FOLDER PORT ATTEMPTS_A_SECOND     a day of the default traffic, left open
    counts_at_a_seal.py run FOLDER PORT                           seals a copy, with one probing click after another
"""
import json, shutil, subprocess, sys, time, urllib.request

verb, source, port, *rate = sys.argv[1:]
cluster = source if verb == "prepare" else source + "-copy"
CUT_MS, ADVERTISER = 1799043300000, 77


def run(words):
    subprocess.run(["./clickledger", *words.split(), "--dir", cluster], check=True, capture_output=True)


def ask(path, body=None):
    headers = {"Authorization": "Bearer " + open(cluster + "/admin.token").read().strip(), "Content-Type": "application/json"}
    return json.load(urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", body and json.dumps(body).encode(), headers)))


def probe(number, now):
    began = time.time()
    ask("clicks", {"click_id": f"probe-{number}", "advertiser_id": ADVERTISER, "ad_id": number, "event_time": now, "cost_micros": 1})
    ask("clock", {"now": now + 1})
    while '"clicks": 1' not in json.dumps(ask(f"advertisers/{ADVERTISER}/ads/{number}/counts?from={CUT_MS - 3600000}&to={CUT_MS + 3600000}")):
        time.sleep(0.02)
    return time.time() - began


try:
    if verb == "prepare":
        run(f"local up --nodes 1 --port {port} --manual-clock 2027-01-03T00:00:00Z --set shards=1 --set ledger.shards=12 --set memory.heap=4g --set memory.ids=1g")
        run(f"load --scenario day --scale 1 --rate {rate[0]} --duration 24h --seed 1 --check 0 --request-size 1000")
    else:
        subprocess.run(["cp", "-a", source, cluster], check=True)
        run("local up")
        ask("clock", {"now": CUT_MS - 1000})
        calm = [probe(number, CUT_MS - 1000 + 2 * number) for number in range(1, 21)]
        began, took = time.time(), []
        while ask("periods/2027-01-03")["state"] != "sealed":
            took.append(probe(100 + len(took), CUT_MS + 2 * len(took)))
        sealed = ask("periods/2027-01-03")
        print(f"before the cut {max(calm[10:]):.2f} s; slowest after it", *(f"{s:.2f}" for s in sorted(took)[:-4:-1]),
              f"of {len(took)}; sealed in {time.time() - began:.1f} s, {sealed['clicks']} clicks, {sealed['cost_micros']}")
finally:
    run("local down")
    if verb == "run":
        subprocess.run(["cp", cluster + "/node-1/node.log", source + ".log"])
        shutil.rmtree(cluster)
