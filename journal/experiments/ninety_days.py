"""Sends the same traffic for 100 days of the manual clock to a local cluster, and prints what node 1 holds.

    ./clickledger local up --dir D --manual-clock 2027-01-05T00:00:00Z --set shards=1 --set segment.rows=1000
    python3 journal/experiments/ninety_days.py D      # needs jcmd on the PATH
"""
import glob, json, os, random, subprocess, sys, time, urllib.error, urllib.request, uuid

START_MS, DAY_MS, REQUESTS_A_DAY, CLICKS = 1799107200000, 86400000, 12, 2000
status = json.loads(subprocess.check_output(["./clickledger", "local", "status", "--dir", sys.argv[1], "--json"]))
node = status["nodes"][0]


def call(path, body=None):
    headers = {"Authorization": "Bearer " + status["token"], "Content-Type": "application/json"}
    while True:
        try:
            request = urllib.request.Request(node["url"] + path, body and json.dumps(body).encode(), headers)
            return json.load(urllib.request.urlopen(request))
        except urllib.error.HTTPError as e:
            if e.code not in (429, 503):
                raise
            time.sleep(0.2)


def report(day):
    time.sleep(12)  # one pass of retention
    histogram = subprocess.check_output(["jcmd", str(node["pid"]), "GC.class_histogram"], text=True)
    rss = next(line for line in open(f"/proc/{node['pid']}/status") if line.startswith("RssAnon"))
    files = glob.glob(node["data_dir"] + "/*/files/*")
    sizes = [os.path.getsize(f"{node['data_dir']}/{shard}-0/checkpoint") for shard in ("click", "ledger", "control")]
    print(day, "live heap MB", int(histogram.split()[-1]) >> 20, "RSS MB", int(rss.split()[1]) >> 10,
          "open files", len(os.listdir(f"/proc/{node['pid']}/fd")), "checkpoints", sizes,
          "hot", sum(not os.path.islink(f) for f in files), "cold", sum(map(os.path.islink, files)), flush=True)


for day in range(100):
    for step in range(REQUESTS_A_DAY):
        now = START_MS + day * DAY_MS + step * DAY_MS // REQUESTS_A_DAY
        call("/v1/clock", {"now": now})
        call("/v1/clicks", [{"click_id": str(uuid.uuid4()), "advertiser_id": 1 + ad % 100, "ad_id": ad,
                             "event_time": now, "cost_micros": 1000} for ad in random.choices(range(1, 1000), k=CLICKS)])
    if day % 10 == 9:
        period = time.strftime("%Y-%m-%d", time.gmtime((START_MS + (day - 1) * DAY_MS) // 1000))
        while call("/v1/periods/" + period)["state"] != "sealed":
            time.sleep(0.2)
        report(day + 1)
sealed = [period["clicks"] for period in call("/v1/periods")["periods"] if period["state"] == "sealed"]
print("sealed", len(sealed), "periods; exact:", set(sealed[1:]) == {REQUESTS_A_DAY * CLICKS})
