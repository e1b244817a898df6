"""Times a backfill or a growth beside uneven traffic, and checks the totals.   job_under_load.py backfill|growth FOLDER PORT [SCALE]

Run it from the folder of the installation to time, on 32 cores. Three local nodes, and those that a growth adds, share 20 of them.
A backfill sends 2 million rows among 2 million earlier ones. A growth goes to six nodes and click shards. SCALE shrinks the rate and the rows, for a trial.
"""
import collections, concurrent.futures, datetime, http.client, json, os, random, shutil, subprocess, sys, time, uuid

job, folder, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
scale = float(sys.argv[4]) if len(sys.argv) > 4 else 1
DAY, BATCH, SENDERS, WARM_UP_S = 86_400_000, 5000, 9, 20
rows, seed = int(2_000_000 * scale), random.randint(1, 32768)
start = (int(time.time() * 1000) - 5 * DAY) // 60_000 * 60_000
cores = sorted(os.sched_getaffinity(0))
node_cores, sender_cores = cores[:20], cores[20:] or cores
expected = collections.Counter()


def program(on, *arguments):
    return ["taskset", "-c", ",".join(map(str, on)), "./clickledger", *map(str, arguments), "--dir", folder]


def iso(ms):
    return datetime.datetime.fromtimestamp(ms / 1000, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def call(path, body=None):
    while True:
        link = http.client.HTTPConnection("127.0.0.1", port + random.randrange(3))
        link.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + token, "Content-Type": "application/x-ndjson"})
        answer = link.getresponse()
        text = answer.read()
        if answer.status not in (429, 503):
            assert answer.status == 200, text[:300]
            return json.loads(text)
        time.sleep(0.05)


def line(row):
    advertiser = 10**12 + int(40_000 ** random.random())
    expected[advertiser] += 1
    return b'{"click_id":"%s","advertiser_id":%d,"ad_id":1,"event_time":%d,"cost_micros":7}\n' % (
        str(uuid.UUID(int=random.getrandbits(128))).encode(), advertiser, start + row * 3 * DAY // rows)


def bodies():
    return [b"".join(map(line, range(first, min(rows, first + BATCH)))) for first in range(0, rows, BATCH)]


def send(body):
    """Returns how often the body had to be repeated until every row was stored."""
    for repeats in range(200):
        answer = call("/v1/backfill?name=outage", body)
        if answer["accepted"] + answer["duplicate"] == body.count(b"\n"):
            return repeats
        time.sleep(0.05)
    raise AssertionError(str(answer)[:300])


def backfill(all_bodies):
    began = time.time()
    with concurrent.futures.ThreadPoolExecutor(SENDERS) as pool:
        repeats = sum(pool.map(send, all_bodies))
    return {"rows_per_second": round(rows / (time.time() - began)), "repeated_requests": repeats}


def is_backfill_exact():
    def is_exact(advertiser):
        ads = call(f"/v1/advertisers/{advertiser}/ads?from={iso(start)}&to={iso(start + 3 * DAY)}")["ads"]
        return [(ad["clicks"], ad["cost_micros"]) for ad in ads] == [(expected[advertiser], 7 * expected[advertiser])]

    return all(map(is_exact, sorted(expected)[:20] + random.sample(sorted(expected), 280)))


def grow():
    began = time.time()
    subprocess.run(program(node_cores, "nodes", "add", "--count", 3, "--shards", 6), check=True, stdout=sys.stderr, timeout=150)
    seconds, nodes = time.time() - began, call("/v1/nodes")
    assert (nodes["settled"], nodes["click_shards"], len(nodes["nodes"])) == (True, 6, 6), nodes
    return {"growth_seconds": round(seconds, 1)}


heap = ["--set", "memory.heap=2g" if scale == 1 else "memory.heap=512m"]
subprocess.run(program(node_cores, "local", "up", "--port", port, "--set", "purpose=test", *heap), check=True, stdout=subprocess.DEVNULL)
os.sched_setaffinity(0, sender_cores)
load = None
try:
    token = open(folder + "/admin.token").read().strip()
    if job == "backfill":
        backlog = bodies()
        history = backfill(bodies())
    begins = int(time.time()) + 3
    load = subprocess.Popen(
        program(sender_cores, "load", "--json", "--uneven", "--seed", seed, "--check", 300, "--rate", int(250_000 * scale), "--start", iso(begins * 1000),
                "--warm-up", f"{WARM_UP_S}s", "--duration", "20s" if job == "backfill" else "50s"), stdout=subprocess.PIPE, text=True)
    time.sleep(begins + WARM_UP_S + 1 - time.time())
    result = backfill(backlog) if job == "backfill" else grow()
    report = json.loads(load.communicate()[0])
    if job == "backfill":
        result |= {"history": history, "backfill_exact": is_backfill_exact()}
    steady = report["phases"][-1]
    result |= {key: steady[key] for key in ("confirmed", "backlog", "refused_attempts", "confirmation", "longest_gap_ms", "freshness")}
    print(json.dumps({"seed": seed, "differences": report["check"]["differences"]} | result))
    sys.exit(load.returncode or not result.get("backfill_exact", True))
finally:
    if load:
        load.kill()
    subprocess.run(program(node_cores, "local", "down"), stdout=subprocess.DEVNULL)
    shutil.rmtree(folder)
