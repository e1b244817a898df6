"""Times a backfill on three local nodes.   backfill_rate.py FOLDER PORT ROWS [ORDINARY_RATE]

Without a rate, the clock is manual: three days of ordinary clicks come first, in a segment every ten minutes, and the backfill's period is sealed.
With one, the clock is real: an earlier backfill is the history, and the load generator runs beside the timed one.
"""
import concurrent.futures, datetime, http.client, json, random, shutil, subprocess, sys, time, uuid

folder, port, rows = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
rate = sys.argv[4] if len(sys.argv) > 4 else None
DAY, BATCH, SENDERS = 86_400_000, 5000, 9
start = int(time.time() * 1000) - 5 * DAY if rate else 1799107200000


def iso(ms):
    return datetime.datetime.fromtimestamp(ms / 1000, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def call(path, body=None, kind="application/x-ndjson"):
    while True:
        link = http.client.HTTPConnection("127.0.0.1", port + random.randrange(3))
        link.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + token, "Content-Type": kind})
        answer = link.getresponse()
        text = answer.read()
        if answer.status not in (429, 503):
            assert answer.status == 200, text[:300]
            return json.loads(text)
        time.sleep(0.05)


def set_clock(ms):
    call("/v1/clock", json.dumps({"now": iso(ms)}), "application/json")


def body(first, end):
    return "".join(
        '{"click_id":"%s","advertiser_id":%d,"ad_id":1,"event_time":%d,"cost_micros":7}\n'
        % (uuid.UUID(int=random.getrandbits(128)), 10**12 + int(40_000 ** random.random()), start + row * 3 * DAY // rows)
        for row in range(first, end)).encode()


def bodies():
    return [body(first, min(rows, first + BATCH)) for first in range(0, rows, BATCH)]


def backfill(label, all_bodies):
    began = time.time()
    with concurrent.futures.ThreadPoolExecutor(SENDERS) as pool:
        answers = list(pool.map(lambda one: call("/v1/backfill?name=outage", one) | {"results": None}, all_bodies))
    accepted, duplicate = (sum(answer[key] for answer in answers) for key in ("accepted", "duplicate"))
    took = time.time() - began
    print(f"{label}: {accepted} accepted, {duplicate} duplicate in {took:.1f} s, {(accepted + duplicate) / took:.0f}/s", flush=True)


options = ["--set", "purpose=test"] if rate else ["--manual-clock", iso(start)]
subprocess.run(["./clickledger", "local", "up", "--dir", folder, "--port", str(port), "--set", "memory.heap=2g", *options], check=True, stdout=subprocess.DEVNULL)
try:
    token = open(folder + "/admin.token").read().strip()
    backlog = bodies()
    if rate:
        backfill("history", bodies())
        load = subprocess.Popen(["./clickledger", "load", "--dir", folder, "--rate", rate, "--warm-up", "20s", "--duration", "20s"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        time.sleep(23)
        backfill("new, beside the load", backlog)
        print(load.communicate()[0][-1100:], "exit", load.returncode)
    else:
        for step in range(432):
            set_clock(start + (step + 1) * 600_000)
            call("/v1/clicks", body(step * rows // 432, (step + 1) * rows // 432))
        set_clock(start + 5 * DAY + DAY // 2)
        while call("/v1/periods/" + iso(start + 4 * DAY)[:10])["state"] != "sealed":
            time.sleep(0.2)
        backfill("new", backlog)
        backfill("again", backlog[: len(backlog) // 4])
        set_clock(start + 6 * DAY + DAY // 2)
        began = time.time()
        while (period := call("/v1/periods/" + iso(start + 5 * DAY)[:10]))["state"] != "sealed":
            time.sleep(0.2)
        print(f"sealed in {time.time() - began:.1f} s:", period["recount"])
        assert (period["recount"]["clicks"], period["recount"]["adjustments"]) == (rows, 0)
finally:
    subprocess.run(["./clickledger", "local", "down", "--dir", folder], stdout=subprocess.DEVNULL)
    shutil.rmtree(folder)
