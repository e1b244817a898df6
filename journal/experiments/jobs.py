#!/usr/bin/env python3
"""Times a day's jobs on three local nodes, and checks their answers. Usage: jobs.py LAUNCHER NEW_DIR PORT CLICKS"""
import csv, json, multiprocessing, os, random, resource, shutil, subprocess, sys, time, urllib.request

launcher, home, port, count = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), sys.argv[3], int(sys.argv[4])
DAY, DAY_MS, PARTS = "2027-01-05", 1799107200000, 8
WHOLE_DAY = f"from={DAY_MS}&to={DAY_MS + 86400000}"


def scattered(number):
    return number * 0x9E3779B97F4A7C15 % 2**63


def write_part(part):
    """Clicks in no order of time, with 63-bit ids and a heavy tail of ads. One in twenty is voided."""
    dice, clicks, cost = random.Random(), 0, 0
    with open(f"clicks{part}.csv", "w") as rows, open(f"voids{part}.csv", "w") as voids:
        rows.write("source,event_time,click_id,ad_id,advertiser_id,cost_micros,agent\n")
        voids.write("click_id,reason\n")
        for _ in range(count // PARTS):
            ad, ms, price = int(1e6 ** dice.random()), dice.randrange(86_000_000), dice.randrange(10**7)
            click = f"Cj0K{dice.getrandbits(140):x}"
            rows.write(f"www.site-{int(5e4 ** dice.random())}.example,{DAY}T{ms // 3600000:02}:{ms // 60000 % 60:02}:{ms % 60000 / 1000:06.3f}Z,"
                       f'{click},{scattered(ad)},{scattered(1 + ad % 100003)},{price},"Mozilla/5.0 (KHTML, like Gecko)"\n')
            if dice.random() < 0.05:
                voids.write(f"{click},bot score {dice.randrange(100)}\n")
            else:
                clicks, cost = clicks + 1, cost + price
    return clicks, cost


def nodes_cpu():
    return sum(sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) for pid in pids) / 100


def timed(name, work):
    own = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    wall, client, nodes = time.time(), own(), nodes_cpu()
    work()
    print(f"{name}: {time.time() - wall:.2f} s; CPU {own() - client:.1f} + {nodes_cpu() - nodes:.1f}", flush=True)


def run(words, to="out"):
    with open(to, "w") as out:
        done = subprocess.run([launcher, *words.split()], stdout=out, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 0, (words, done.stderr[-600:], open(to).read()[-600:])


def job(name, words, to="out"):
    timed(name, lambda: run(words + " --dir cluster", to))


def call(path, body=None):
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", body and json.dumps(body).encode(),
                                     {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
    return json.load(urllib.request.urlopen(request))


def seal():
    now = DAY_MS + 31 * 3600000
    while call("periods/" + DAY)["state"] != "sealed":
        now += 100
        call("clock", {"now": now})
        time.sleep(0.1)


def column_sum(file, column):
    return sum(int(row[column]) for row in csv.DictReader(open(file)))


def time_read(name, path):
    ms = []
    for _ in range(21):
        start = time.time()
        call(path)
        ms.append(1000 * (time.time() - start))
    print(f"{name}: first {ms[0]:.0f} ms, median {sorted(ms)[10]:.0f}", flush=True)


os.mkdir(home)
os.chdir(home)
with multiprocessing.get_context("fork").Pool(PARTS) as pool:
    clicks, cost = map(sum, zip(*pool.map(write_part, range(PARTS))))
credits = [random.randrange(1, 10**8) for _ in range(count // 20)]
with open("credits.csv", "w") as file:
    file.write("credit_id,advertiser_id,amount_micros,kind,reason\n")
    file.writelines(f"case-{random.getrandbits(80):x},{scattered(1 + n % 100003)},{amount},pricing,Ticket {n}\n" for n, amount in enumerate(credits))
parts = lambda stem: " ".join(f"{stem}{part}.csv" for part in range(PARTS))

run(f"local up --dir cluster --port {port} --manual-clock {DAY}T23:55:00Z")
try:
    files = [os.path.join(folder, name) for folder, _, names in os.walk("cluster") for name in names]
    pids = [open(file).read().split()[0] for file in files if file.endswith("pid")]
    token = next(open(file).read().strip() for file in files if file.endswith("token"))
    job("import", "import " + parts("clicks"))
    job("import again", "import " + parts("clicks"))
    job("void --preview, an eighth", "void --preview voids0.csv")
    job("void", "void " + parts("voids"))
    job("credits send", "credits send credits.csv --apply")
    timed("seal", seal)
    period = call("periods/" + DAY)
    assert (period["clicks"], period["cost_micros"], period["credits_micros"]) == (clicks, cost, sum(credits)), period
    job("feed", "feed feed.ndjson")
    assert sum(int(line.split('"cost_delta_micros":')[1].split(",")[0]) for line in open("feed.ndjson")) == cost
    os.remove("feed.ndjson")
    job("spend", "spend " + DAY, "spend.csv")
    assert column_sum("spend.csv", "cost_micros") == cost
    job("sources", "sources " + DAY, "sources.csv")
    assert column_sum("sources.csv", "cost_micros") == cost
    job("invoice export --lines", f"invoice export {DAY} --lines", "lines.csv")
    assert column_sum("lines.csv", "cost_micros") == 2 * cost  # The last row is a control total.
    job("credits list", "credits list")
    assert sum("case-" in line for line in open("out")) == len(credits)
    job("export", f"export --period {DAY} --out export")
    timed("verify", lambda: run(f"verify export --scratch . --seal-hash {period['seal_hash']}"))
    busiest = f"advertisers/{scattered(2)}"
    time_read("ad's minutes", f"{busiest}/ads/{scattered(1)}/counts?{WHOLE_DAY}")
    time_read("advertiser's hours", f"{busiest}/counts?{WHOLE_DAY}&step=hour")
    time_read("top ads", f"{busiest}/ads?{WHOLE_DAY}")
    time_read("ledger page", f"{busiest}/ledger")
    time_read("invoice", f"periods/{DAY}/invoices/{scattered(2)}")
    time_read("one click", "clicks?click_id=" + next(csv.DictReader(open("clicks0.csv")))["click_id"])
    print("exact")
finally:
    if not os.environ.get("KEEP"):
        run("local down --dir cluster")
        shutil.rmtree(home)
