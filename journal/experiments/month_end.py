"""Times month-end reads and a void preview on a local cluster: month_end.py NEW_CLICKLEDGER OLD_CLICKLEDGER DIR PORT CLICKS"""
import json, random, subprocess, sys, time, urllib.request, urllib.error

new, old, folder, port, clicks = sys.argv[1:5] + [int(sys.argv[5])]
NOON_MS = 1799150400000
DAY_MS = 86400000


def run(program, *words):
    start = time.time()
    done = subprocess.run([program, *words, "--dir", folder + "/cluster"], capture_output=True, text=True)
    return time.time() - start, done.stdout or done.stderr


def call(path, body=None):
    headers = {"Authorization": "Bearer " + open(folder + "/cluster/admin.token").read().strip(), "Content-Type": "application/json"}
    while True:
        try:
            data = body and json.dumps(body).encode()
            return urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, headers)).read()
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (409, 429, 503):
                raise
            time.sleep(0.5)


def click(day, i):
    """Advertiser 1 has half of the clicks, on 25,000 ads."""
    return {"click_id": f"c{day}-{i}", "advertiser_id": 1 if i % 2 else 2 + i % 80000, "ad_id": 1 + i % 50000,
            "event_time": NOON_MS + day * DAY_MS - i * 40000000 // clicks, "cost_micros": 1000 + (i * (day + 7)) % 9973}


def timed(name, path):
    for _ in range(3):
        start = time.time()
        answer = call(path)
        name += f" {(time.time() - start) * 1000:.0f}"
    print(name, f"ms, {len(answer):,} bytes", flush=True)
    return answer


print(run(new, "local", "up", "--port", port, "--manual-clock", "2027-01-05T12:00:00Z")[0])
try:
    for day in (0, 1):
        call("/v1/clock", {"now": f"2027-01-0{5 + day}T12:00:00Z"})
        for first in range(0, clicks, 10000):
            call("/v1/clicks", [click(day, i) for i in range(first, min(clicks, first + 10000))])
    call("/v1/periods/2027-01-05/invoices/1?limit=1")
    picked = random.Random(1).sample(range(clicks), min(clicks // 10, 20000))
    for name, day, off_ms in (("today, no time", 1, None), ("yesterday, exact", 0, 0), ("yesterday, 1 s off", 0, 1000)):
        rows = [click(day, i) for i in picked]
        with open(folder + "/voids.csv", "w") as file:
            file.write("click_id,event_time\n")
            file.writelines(f"{row['click_id']},{'' if off_ms is None else row['event_time'] + off_ms}\n" for row in rows)
        for program in (old, new) * 3:
            seconds, out = run(program, "void", folder + "/voids.csv", "--preview", "--json")
            exact = json.loads(out)["cost_micros"] == sum(row["cost_micros"] for row in rows)
            print(f"preview of {len(rows)}, {name}, {'new' if program == new else 'old'}: {seconds:.1f} s", "exact" if exact else out, flush=True)
    print("sending them: %.1f s %s" % run(new, "void", folder + "/voids.csv"))
    call("/v1/clock", {"now": "2027-01-06T12:00:01Z"})
    while json.loads(call("/v1/status"))["watermark"] != "2027-01-06T12:00:01Z":
        time.sleep(0.2)
    running = json.loads(timed("running total", "/v1/periods/2027-01-06/running"))
    assert running["cost_micros"] == sum(click(1, i)["cost_micros"] for i in range(clicks)) - sum(row["cost_micros"] for row in rows)
    after = json.loads(timed("after the seal", "/v1/advertisers/1/periods/2027-01-05/changes"))
    assert after["changes"][0]["cost_delta_micros"] == -sum(row["cost_micros"] for row in rows if row["advertiser_id"] == 1)
    month = "?from=2027-01-01&to=2027-02-01&zone=Asia/Kathmandu&step="
    timed("by month", "/v1/advertisers/1/counts" + month + "month")
    timed("ads by day", "/v1/advertisers/1/ads.csv" + month + "day")
    print("periods: %.1f s\n%s" % run(new, "periods"))
    call("/v1/clock", {"now": "2027-01-07T07:00:00Z"})
    call("/v1/periods/2027-01-06/invoices/1?limit=1")
    assert json.loads(call("/v1/periods/2027-01-06"))["cost_micros"] == running["cost_micros"]
    print("the seal equals the running total")
finally:
    run(new, "local", "down")
