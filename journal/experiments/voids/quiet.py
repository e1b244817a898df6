#!/usr/bin/env python3
"""quiet.py STEP...: from a checkout's root, takes three new nodes through sweeps and overloads. Each step prints a line.

Steps: sweep; cold; top; over:MODE:SECONDS (MODE is for pace-switches.patch; n sends no voids, and r uses the routing client); after (80% of the top rate, at once); peak.
Senders are killed as their step ends, except in `after`, `peak` and `exact:MODE`, an overload that is sent to its end. Those check their totals.
CORES, GENERATOR, DATA, PORT and SCALE place and size it. For every tenth of an overload it prints, in 100,000s and 1,000s,
clicks/voids/refused requests of clicks/cores/the generator's cores/voids that wait.
"""
import collections, glob, json, os, random, re, shutil, subprocess, sys, tempfile, time, urllib.request

env, HERE = os.environ.get, os.path.dirname(os.path.abspath(__file__))
CORES, GENERATOR, PORT, SCALE = env("CORES", "0-9"), env("GENERATOR", "10-31"), int(env("PORT", 7400)), float(env("SCALE", 1))
folder = tempfile.mkdtemp(dir=env("DATA", "/dev/shm"))
os.environ["PACE_MODE"] = folder + "/mode"
JAVA = subprocess.check_output(["./clickledger", "--java-home"], text=True).strip() + "/bin/java"
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NOW, VOIDS = int(time.time() * 1000), int(800_000 * SCALE)


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def cpu(pid):
    return sum(map(int, (read(f"/proc/{pid}/stat") or ")").rsplit(")", 1)[1].split()[11:13])) / 100


def threads():
    return {t: (re.split(r"[- #\n]", read(t + "/comm"))[0], int((read(t + "/schedstat") or "0").split()[0])) for p in pids for t in glob.glob(f"/proc/{p}/task/*")}


def used_since(before):
    used = collections.Counter()
    for thread, (kind, ns) in threads().items():
        used[kind] += max(0, ns - before.get(thread, (kind, 0))[1])
    return used


def send(name, kind, **options):
    options = dict(token=read(folder + "/c/admin.token").strip(), ports=f"{PORT},{PORT + 1},{PORT + 2}", time=NOW, span=600_000, **options)
    before = threads()
    said = subprocess.run(["taskset", "-c", GENERATOR, JAVA, *[f"-D{k}={v}" for k, v in options.items()], HERE + "/Send.java", kind], capture_output=True, text=True).stdout
    time.sleep(0.5)
    ns = sum(ns for kind, ns in used_since(before).items() if kind not in ("C1", "C2"))
    rate = re.search(r"(\d+)/s", said)
    return f"{name} {ns / 1e3 / options['count']:.1f}us {int(rate[1]) // 1000}k" if rate else said.strip()[-60:]


def sweep():
    lines = [send("w", "voids", count=VOIDS, timed="true"), send("w", "voids", count=VOIDS // 2, stream=2, timed="true"),
             send("ordered", "voids", count=VOIDS, skip=VOIDS),
             send("shuffled", "voids", count=VOIDS, skip=2 * VOIDS, of=13 * VOIDS, shuffled="true"),
             send("waiting", "voids", count=VOIDS, stream=3, timed="true"), send("replay", "clicks", count=3 * VOIDS, skip=4 * VOIDS)]
    print(*lines[2:], send("", "total", count=1), sep=", ", flush=True)


def cold():
    """After `sweep`, with DATA on a disk."""
    read_mb = lambda: sum(int(re.search(r"read_bytes: (\d+)", read(f"/proc/{p}/io"))[1]) for p in pids) / 1e6
    send("", "clicks", count=20 * VOIDS, skip=15 * VOIDS)
    for name, kind, options in (("ordered", "voids", dict(count=VOIDS, skip=15 * VOIDS)), ("shuffled", "voids", dict(count=VOIDS // 4, skip=16 * VOIDS, of=9 * VOIDS, shuffled="true")),
                                ("replay", "clicks", dict(count=3 * VOIDS, skip=25 * VOIDS))):
        os.sync()
        for path in glob.glob(folder + "/c/node-*/data/**", recursive=True):
            subprocess.run(["dd", "if=" + path, "iflag=nocache", "count=0", "status=none"], stderr=subprocess.DEVNULL)
        before = read_mb()
        print("cold", send(name, kind, **options), f"{read_mb() - before:.0f}MB", flush=True)
    print(send("", "total", count=1), flush=True)


def sample(run, before=None):
    pages = [opener.open(f"http://127.0.0.1:{PORT + i}/metrics", timeout=10).read().decode() for i in range(3)]
    page = "".join(pages)
    total = lambda name: sum(float(v) for v in re.findall(rf"^clickledger_{name} (\S+)", page, re.M))
    now = [time.time(), total('gateway_attempts_total{result="(?:accepted|duplicate)"}') / 1e5, total('gateway_verdicts_total{result="(?:accepted|duplicate|pending)"}') / 1e3,
            total('http_request_duration_seconds_count{code="429"[^ ]*clicks"}') / 1e3, sum(map(cpu, pids)), cpu(run.pid),
            total('gateway_verdicts_total{result="pending"}') / 1e3]
    if before and env("TRACE"):
        trace(pages, (now[4] - before[4]) / (now[0] - before[0]))
    return now


def trace(pages, cores, last={}):
    """Appends to the file TRACE what may bound the shards, and the first two times that cores are idle, where the threads stand."""
    page = "".join(pages)
    by_shard = lambda name, unit: ",".join("%.0f" % (max(map(float, re.findall(rf'^clickledger_{name}{{shard="click-{s}"}} (\S+)', page, re.M)), default=0) / unit) for s in range(3))
    total = lambda name: sum(float(v) for v in re.findall(rf"^{name}\S*(?: \S+)* (\S+)$", page, re.M))
    stat = [sum(int(line.split()[i]) for line in read("/proc/stat").splitlines()[1:11]) for i in (3, 8)]
    now = dict(s=time.time(), shard_refused=total("clickledger_shard_refused_items_total") / 1e3, gc_ms=total("jvm_gc_collection_seconds_sum") * 1e3, kernel=stat[0], steal=stat[1],
               part_refused=total('clickledger_gateway_attempts_total{result="overloaded"') / 1e3)
    said = [f"{key[:2] + key[-1]}{(now[key] - last[key]) / (now['s'] - last['s']):.0f}" for key in now if key != "s" and key in last]
    last.update(now)
    leads = "".join(str(node + 1) for s in range(3) for node in range(3) if f'replica_leading{{shard="click-{s}"}} 1' in pages[node])
    with open(env("TRACE"), "a") as out:
        print(f"{cores:.0f}c L{leads} seg{by_shard('shard_unarchived_segments', 1)} out{by_shard('shard_outbox_bytes', 1e6)} q{by_shard('shard_queued_bytes', 1e5)}",
              f"un{total('clickledger_gateway_unanswered_attempts') / 1e3:.0f} av{total('clickledger_node_avoided'):.0f}", *said, file=out)
        if 0 < cores < 6.5 * len(range(*map(int, CORES.split("-")))) / 9 and last.setdefault("dumps", 0) < 2:
            last["dumps"] += 1
            stands = collections.Counter()
            for pid in pids * 2:
                for thread in subprocess.run([JAVA[:-4] + "jcmd", str(pid), "Thread.print"], capture_output=True, text=True).stdout.split("\n\n"):
                    frames = [f.split(".", 1)[0].split("$")[0] + "." + f.split(".")[-1] for f in re.findall(r"at clickledger(?:\.[a-z]+)+\.([A-Z][\w$.]+)\(", thread)]
                    state = re.search(r"State: (\w)", thread)
                    if state and len(frames) > 1:
                        stands[thread[1:5] + " " + state[1] + " " + "<".join(frames[:1] + frames[1::3][:3])] += 1
            print(*[f"{n} {where}" for where, n in stands.most_common(11)], sep="\n", file=out)


def bench(rate, warm, seconds, *more):
    return subprocess.Popen(["taskset", "-c", GENERATOR, "./clickledger", "bench", "--dir", folder + "/c", "--pids", ",".join(map(str, pids)), "--uneven", "--check", "100",
                             "--rate", str(int(rate)), "--warm-up", f"{warm}s", "--duration", f"{seconds}s", "--seed", str(random.randrange(10, 1 << 30)), *more],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def watch(name, rate, warm, seconds, *more, kill=True):
    run = bench(rate, warm, seconds + 5 * kill, *more)
    began, end = sample(run), time.time() + 15
    while sample(run)[1] < began[1] + 0.01 and time.time() < end:
        time.sleep(0.2)
    time.sleep(warm + 1)
    samples, before = [sample(run)], threads()
    every = max(2, seconds // 10)
    for _ in range((seconds - 1) // every):
        time.sleep(every)
        samples.append(sample(run, samples[-1] if name.startswith("over") else None))
    used = used_since(before)
    rates = lambda a, b: [(y - x) / (b[0] - a[0]) for x, y in zip(a[1:], b[1:])]
    mean, clicks = rates(samples[0], samples[-1]), max(1, (samples[-1][1] - samples[0][1]) * 1e5)
    if kill:
        run.kill()
    print(f"{name} {mean[0] / 10:.2f}M {mean[3] / max(0.01, mean[0]) * 10:.2f}us", *[f"{kind[:2]}{used[kind] / clicks:.0f}" for kind in ("http", "peer", "replica", "background", "blocking", "GC", "C2")],
          *["/".join("%.0f" % v for v in rates(a, b)) for a, b in zip(samples, samples[1:])], *[] if kill else [result(run)[:5]], flush=True)
    return mean[0] * 1e5


def result(run):
    lines = run.stdout.read().splitlines()
    if not lines[-1].startswith("{"):
        return "FAILED " + lines[-1][:80]
    r = json.loads(lines[-1])
    steps = re.findall(r"confirmed +[\d,]+/s +p99 +([\d,.]+)", "\n".join(lines))
    return f'{"exact" if r["exact"] else "WRONG"} {r["confirmed_per_second"] // 1000}k {r["cpu_us_per_attempt"]}us p99 {r["p99_ms"]} fresh {r["freshness_p99_ms"]} by 5 s: {" ".join(steps)}'


pids = []
try:
    subprocess.run(["taskset", "-c", CORES, "./clickledger", "local", "up", "--dir", folder + "/c", "--port", str(PORT), "--set", "memory.ids=" + env("IDS", "4g"), "--set", "memory.heap=" + env("HEAP", "4g")], stdout=subprocess.DEVNULL)
    pids = [int(read(f).split()[0]) for f in glob.glob(folder + "/c/node-*/pid")]
    send("", "clicks", count=15 * VOIDS)
    if "cold" not in sys.argv:
        warm = bench(2e6 * SCALE, 12, 20, "--voided", "0.02")
        time.sleep(19)
        warm.kill()
    top = 3e6 * SCALE
    for step, mode, seconds, *_ in ((step + "::").split(":") for step in sys.argv[1:]):
        open(folder + "/mode", "w").write(mode if mode.isdigit() else "3")
        if step == "sweep":
            sweep()
        elif step == "cold":
            cold()
        elif step == "top":
            top = watch("top", 3.8e6 * SCALE, 2, 9, "--buffer", "64")
        elif step in ("over", "exact"):
            watch(step + mode, 3 * top, 2, int(seconds or 15), "--buffer", str(int(700 * SCALE)), *["--voided", "0"] * (mode == "n"), *["--routing"] * (mode == "r"), kill=step == "over")
        elif step == "after":
            print("after", result(bench(0.8 * top, 2, 18)), flush=True)
        elif step == "peak":
            print("peak", result(bench(250_000 * SCALE, 25, 40, "--voided", "0.15", "--request-size", "5", "--ids", "long")), flush=True)
finally:
    if env("TRACE"):
        said = collections.Counter(re.sub(r"\d+", "N", line[25:150]) for log in glob.glob(folder + "/c/node-*/*.log") for line in read(log).splitlines()[20:])
        print(*[f"{n} {line}" for line, n in said.most_common(8)], sep="\n", file=open(env("TRACE"), "a"))
    for pid in pids:
        os.kill(pid, 9)
    shutil.rmtree(folder, ignore_errors=True)
