#!/usr/bin/env python3
"""Times failures of three local nodes whose one click shard holds many ids.

    faults.py fill LAUNCHER DIR PORT IDS RATE      creates the cluster, fills it, and stops it
    faults.py run LAUNCHER DIR RATE STEP...        leader, follower, roll, all, cold, finish, or seconds to wait

CORES lists the cores of the three nodes and of the generator, such as "0-3 4-7 8-11 12-15". Each fault runs beside the product's
generator, which checks its totals. A probe sends 20 clicks a second and reads them back. The fill leaves marked ids in all segments.
After each fault a fresh share of those is sent again, and all must be duplicates.
"""
import glob, http.client, json, os, random, re, signal, subprocess, sys, threading, time
from pathlib import Path

verb, launcher, folder = sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve()
CORES = os.environ.get("CORES", " ".join([f"0-{os.cpu_count() - 1}"] * 4)).split()
NODES, SHARES = [1, 2, 3], 40
processes = {}


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def cli(*args, cores=CORES[3]):
    return subprocess.Popen(["taskset", "-c", cores, launcher, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def call(node, path, body=None, timeout=6):
    port = re.search(r"http.listen\s*=.*:(\d+)", (folder / f"node-{node}/config/node.properties").read_text())[1]
    connection = http.client.HTTPConnection("127.0.0.1", int(port), timeout=timeout)
    try:
        headers = {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip(), "Content-Type": "application/json"}
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] == b"{" else None
    except (OSError, http.client.HTTPException):
        return 0, None
    finally:
        connection.close()


def send(clicks):
    while True:
        status, answer = call(random.choice(NODES), "/v1/clicks", clicks)
        if status == 200 and not answer["retry"]:
            return answer
        time.sleep(0.05)


def click(name, advertiser, time_ms):
    return {"click_id": name, "advertiser_id": advertiser, "ad_id": 1, "cost_micros": 1, "event_time": time_ms}


def start(nodes):
    for node in nodes:
        home = folder / f"node-{node}"
        processes[node] = subprocess.Popen(["taskset", "-c", CORES[node - 1], launcher, "node", "--config", home / "config"],
                                           stdout=open(home / "node.log", "a"), stderr=subprocess.STDOUT)
    deadline = time.time() + 180
    while not all(call(node, "/health/ready")[0] == 200 for node in nodes):
        assert time.time() < deadline, "not ready"
        time.sleep(0.1)


def stop(nodes, how=signal.SIGKILL):
    for node in nodes:
        processes[node].send_signal(how)
    for node in nodes:
        processes.pop(node).wait()


def generate(rate, seconds, *more):
    return cli("bench", "--dir", folder, "--check", 300, "--seed", random.randrange(10, 1 << 30), "--ids", "sequential", "--rate", rate,
               "--warm-up", "2s", "--duration", f"{seconds}s", "--buffer", 1024, *more)


def outcome(load):
    line = load.communicate()[0].strip().splitlines()[-1]
    result = json.loads(line) if line.startswith("{") else {"error": line}
    return " ".join(f"{key}={result[key]}" for key in ["error", "exact", "confirmed_per_second", "p99_ms", "longest_gap_ms"] if key in result)


def fill(port, ids, rate):
    cli("local", "up", "--dir", folder, "--port", port, "--set", "shards=1", "--set", "ledger.shards=3").communicate()
    cli("local", "down", "--dir", folder).communicate()
    start(NODES)
    load, marks = generate(rate, ids // rate, "--viral", 0.9, "--late", 0, "--voided", 0, "--retries", 0, "--request-size", 1000), []
    while load.poll() is None:
        more = [click(f"mark-{len(marks) + i}", 1 << 49, int(time.time() * 1000)) for i in range(200)]
        send(more)
        marks += more
        time.sleep(0.2)
    (folder / "marks.json").write_text(json.dumps([marks[share::SHARES] for share in range(SHARES)]))
    say("filled:", outcome(load), "stored:", shard().get("figures"))


def shard():
    while True:
        status, health = call(random.choice(NODES), "/v1/health")
        if status == 200 and health["click_shards"][0]["leader"]:
            return health["click_shards"][0]
        time.sleep(0.5)


def resend_marks():
    shares = json.loads((folder / "marks.json").read_text())
    marks = shares.pop()
    (folder / "marks.json").write_text(json.dumps(shares))
    return f"{sum(send(marks[at:at + 500])['duplicate'] for at in range(0, len(marks), 500))} of {len(marks)}"


def strike(fault):
    """Returns how long each start took until its nodes were ready."""
    now = shard()
    follower = next(node for node in now["computing"] + now["warming"] + now["storing"] if node != now["leader"])
    rounds = {"leader": [[now["leader"]]], "follower": [[follower]], "roll": [[node] for node in NODES]}.get(fault, [NODES])
    took = []
    for nodes in rounds:
        stop(nodes, signal.SIGTERM if fault == "roll" else signal.SIGKILL)
        for path in glob.glob(f"{folder}/node-*/data/*/files/*") if fault == "cold" else []:
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(1 if fault in ("leader", "follower") else 0)
        began = time.time()
        start(nodes)
        took.append(round(time.time() - began, 1))
    return took


def measure(fault, rate):
    advertiser, since = random.randrange(1 << 50, 1 << 51), int(time.time() // 60 - 2) * 60_000
    confirmed, shown, probes, slots = [], [(time.time(), 0)], [], threading.Semaphore(40)
    load = generate(rate, int(os.environ.get("SECONDS_" + fault.upper(), 30)))
    struck, counted = threading.Event(), threading.Event()

    def probe(number):
        send([click(f"{advertiser}-{number}", advertiser, int(time.time() * 1000))])
        confirmed.append(time.time())
        slots.release()

    def sending():
        while load.poll() is None or not struck.is_set():
            if slots.acquire(timeout=0.05):
                probes.append(threading.Thread(target=probe, args=(len(probes),), daemon=True))
                probes[-1].start()
                time.sleep(0.05)

    def reading():
        while not counted.wait(0.1):
            status, page = call(random.choice(NODES), f"/v1/advertisers/{advertiser}/counts?from={since}&to={since + 3_600_000}", timeout=1)
            if status == 200 and (count := sum(window["clicks"] for window in page["windows"])) > shown[-1][1]:
                shown.append((time.time(), count))

    sender = threading.Thread(target=sending, daemon=True)
    sender.start()
    threading.Thread(target=reading, daemon=True).start()
    time.sleep(6)
    ready = strike(fault)
    struck.set()
    duplicates = resend_marks()
    sender.join()
    for thread in probes:
        thread.join()
    deadline = time.time() + 60
    while shown[-1][1] < len(probes) and time.time() < deadline:
        time.sleep(0.1)
    counted.set()
    gap = lambda times: round(max(b - a for a, b in zip(times, times[1:])), 1)
    say(f"{fault}: clicks {gap(sorted(confirmed))} s, counts {gap([at for at, _ in shown[1:]])} s, ready {ready},",
        f"counted {shown[-1][1]} of {len(probes)}, duplicates {duplicates},", outcome(load))


def run(rate, steps):
    start(NODES)
    for step in steps:
        if step == "finish":
            say(cli("upgrade", "finish", "--dir", folder).communicate()[0].strip()[:80])
        elif step.isdigit():
            time.sleep(int(step))
            say("stripes saved:", [len(glob.glob(f"{folder}/node-{node}/data/*/files/*.cache")) for node in NODES])
        else:
            measure(step, rate)


try:
    fill(*map(int, sys.argv[4:])) if verb == "fill" else run(sys.argv[4], sys.argv[5:])
finally:
    stop(list(processes), signal.SIGTERM)
