#!/usr/bin/env python3
"""long.py STEP...: from a checkout's root, takes three new nodes through long overloads, and says where the sender's time went.

A step is NAME:MILLION_A_SECOND:SECONDS:BUFFER_MIB[:OPTION,...]. A rate such as 3x is that many times what the step `top` confirmed.
An option is one of the generator's, or with -X one of its JVM's, or `exact`, which sends to the end and checks the totals.
The step `after` begins as the flood before it ends, while its buffer still drains, and sends from the cores AFTER.
CORES, GENERATOR, DATA, PORT, HEAP and IDS place and size the rest.
For every EVERY seconds it prints: 100,000 clicks and 1,000 refused requests a second; the nodes' and the generator's cores; and the % of
the time that the generator and the nodes stood still for their collectors. With client-trace.patch, TRACE names a file for what the client held.
"""
import collections, glob, os, random, re, shutil, subprocess, sys, tempfile, time, urllib.request

env = os.environ.get
CORES, GENERATOR, PORT, EVERY = env("CORES", "0-9"), env("GENERATOR", "10-23"), int(env("PORT", 7400)), int(env("EVERY", 10))
folder = tempfile.mkdtemp(dir=env("DATA", "/dev/shm"))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
pids, senders, checked = [], [], {}


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def cpu(pid):
    return sum(map(int, (read(f"/proc/{pid}/stat") or ")").rsplit(")", 1)[1].split()[11:13])) / 100


def threads(of):
    return {t: (re.sub(r"[-#]?\d+$", "", read(t + "/comm").strip())[:13], int((read(t + "/schedstat") or "0").split()[0])) for p in of for t in glob.glob(f"/proc/{p}/task/*")}


def cores_by_thread(of, before, seconds):
    used = collections.Counter()
    for thread, (kind, ns) in threads(of).items():
        used[kind] += max(0, ns - before.get(thread, (kind, 0))[1]) / 1e9 / seconds
    return " ".join(f"{kind}={cores:.1f}" for kind, cores in used.most_common(7))


def pauses(run):
    return [float(ms) for ms in re.findall(r"Pause .* ([\d.]+)ms", read(f"{folder}/{run.pid}.gc"))]


def sample(run):
    page = "".join(opener.open(f"http://127.0.0.1:{PORT + i}/metrics", timeout=30).read().decode() for i in range(3))
    total = lambda name: sum(float(v) for v in re.findall(rf"^{name} (\S+)", page, re.M))
    return [time.time(), total('clickledger_gateway_attempts_total{result="(?:accepted|duplicate)"}') / 1e5,
            total('clickledger_http_request_duration_seconds_count{code="429"[^ ]*clicks"}') / 1e3, sum(map(cpu, pids)), cpu(run.pid),
            sum(pauses(run)) / 10, total("jvm_gc_collection_seconds_sum{.*}") * 100 / 3]


def tcp():
    lines = (read("/proc/net/netstat") + read("/proc/net/snmp")).splitlines()
    return {k: int(v) for names, values in zip(lines[::2], lines[1::2]) for k, v in zip(names.split()[1:], values.split()[1:])
            if re.search("Retrans|Prune|Drop|Overflow|Pressure|Timeouts|ActiveOpens|ZeroWin", k)}


def trace(name, samples, notes):
    rows = [list(map(int, line.split())) for line in read(f"{folder}/{name}.client").splitlines()[:-1]]
    with open(env("TRACE"), "a") as out:
        print(name, *notes, sep="\n", file=out)
        # time, under way, waiting for the link, for a connection, connections, idle ones, healthy nodes, taken, refused, in part, failed, verdicts, MiB, writers, requests
        steps = [[r for r in rows if a[0] <= r[0] / 1e3 < b[0]] for a, b in zip(samples, samples[1:])]
        for step in filter(None, steps):
            print(len(step), *["%.0f" % (sum(r[i] for r in step) / len(step) * (10 if i in (6, 13) else 1)) for i in range(1, 15)], file=out)
        worst = min(filter(None, steps), key=lambda step: sum(r[7] for r in step), default=[])[100:][:int(env("FINE", 30))]
        print(*[f"{b[0] - a[0]}:{b[1] // 10}/{b[3] // 10}/{b[7] // 10}/{b[8] // 10}/{b[13]}" for a, b in zip(worst, worst[1:])], file=out)


def step(name, rate, seconds, buffer, options):
    exact = "exact" in options
    jvm = " ".join([f"-Xlog:gc:file={folder}/%p.gc", *[o for o in options if o.startswith("-X")]])
    run = subprocess.Popen(["taskset", "-c", env("AFTER", "24-31") if name == "after" else GENERATOR, "./clickledger", "bench", "--dir", folder + "/c", "--pids", ",".join(map(str, pids)), "--uneven", "--check", "100",
                            "--rate", str(int(rate)), "--warm-up", "2s", "--duration", f"{seconds + (2 if exact else 8)}s", "--seed", str(random.randrange(10, 1 << 30)), "--buffer", buffer,
                            *[o for o in options if o.startswith("--")]], stdout=open(f"{folder}/{name}", "w"), stderr=subprocess.STDOUT,
                           env=dict(os.environ, CLICKLEDGER_JAVA_OPTIONS=jvm, CLIENT_TRACE=f"{folder}/{name}.client"))
    senders.append(run)
    began, end = sample(run), time.time() + 25
    while name != "after" and sample(run)[1] < began[1] + 0.01 and time.time() < end:
        time.sleep(0.2)
    time.sleep(3)
    samples, before, net = [sample(run)], (threads(pids), threads([run.pid])), tcp()
    while samples[-1][0] < samples[0][0] + seconds - 1:
        time.sleep(max(0, samples[0][0] + min(seconds, len(samples) * EVERY) - time.time()))
        samples.append(sample(run))
    took = samples[-1][0] - samples[0][0]
    notes = [cores_by_thread(pids, before[0], took), cores_by_thread([run.pid], before[1], took), " ".join(f"{k}={v - net[k]}" for k, v in tcp().items() if v > net[k]),
             " ".join(heap + ":" + ms for heap, ms in re.findall(r"\((\d+)\d{3}M\) (\d+)", read(f"{folder}/{run.pid}.gc")))[:330]]
    rates = lambda a, b: [(y - x) / (b[0] - a[0]) for x, y in zip(a[1:], b[1:])]
    mean = rates(samples[0], samples[-1])
    if exact:
        checked[name] = run
        # The generator sends for 5 s past its end.
        time.sleep(3)
    else:
        run.kill()
        run.wait()
    print(f"{name} {mean[0] / 10:.2f}M of {rate / 1e6:.1f} {mean[2] / max(0.01, mean[0]) * 10:.2f}us", *["/".join("%.0f" % v for v in rates(a, b)) for a, b in zip(samples, samples[1:])], flush=True)
    if env("TRACE") and name not in ("warm", "top"):
        trace(name, samples, notes)
    return mean[0] * 1e5


try:
    subprocess.run(["taskset", "-c", CORES, "./clickledger", "local", "up", "--dir", folder + "/c", "--port", str(PORT), "--set", "memory.ids=" + env("IDS", "4g"), "--set", "memory.heap=" + env("HEAP", "4g")], stdout=subprocess.DEVNULL)
    pids = [int(read(f).split()[0]) for f in glob.glob(folder + "/c/node-*/pid")]
    top = 3e6
    for name, rate, seconds, buffer, options, *_ in ((each + ":").split(":", 4) for each in sys.argv[1:]):
        confirmed = step(name, float(rate[:-1]) * top if rate.endswith("x") else float(rate) * 1e6, int(seconds), buffer, options.rstrip(":").split(","))
        top = confirmed if name == "top" else top
    for name, run in checked.items():
        run.wait(60)
        said = read(f"{folder}/{name}")
        print(name, {0: "exact"}.get(run.returncode, f"FAILED with {run.returncode} {said[-200:]}"), "p99 by 5 s:", *re.findall(r"confirmed +[\d,]+/s +p99 +([\d,.]+)", said)[:12] * (name == "after"), flush=True)
finally:
    for run in senders:
        run.kill()
    for pid in pids:
        os.kill(pid, 9)
    shutil.rmtree(folder, ignore_errors=True)
