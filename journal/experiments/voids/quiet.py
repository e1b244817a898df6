#!/usr/bin/env python3
"""quiet.py STEP...: from a checkout's root, takes three new nodes through sweeps and overloads. Each step prints a line.

Steps: sweep; top; over:MODE:SECONDS (MODE is for pace-switches.patch; n sends no voids, and r uses the routing client); after (80% of the top rate, at once); peak.
Senders are killed as their step ends, except in `after`, `peak` and `exact:MODE`, an overload that is sent to its end. Those check their totals.
CORES, GENERATOR, DATA, PORT and SCALE place and size it. For every eighth of an overload it prints, in 100,000s and 1,000s,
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


def sample(run):
    page = "".join(opener.open(f"http://127.0.0.1:{PORT + i}/metrics", timeout=10).read().decode() for i in range(3))
    total = lambda name: sum(float(v) for v in re.findall(rf"^clickledger_{name} (\S+)", page, re.M))
    return [time.time(), total('gateway_attempts_total{result="(?:accepted|duplicate)"}') / 1e5, total('gateway_verdicts_total{result="(?:accepted|duplicate|pending)"}') / 1e3,
            total('http_request_duration_seconds_count{code="429"[^ ]*clicks"}') / 1e3, sum(map(cpu, pids)), cpu(run.pid),
            total('gateway_verdicts_total{result="pending"}') / 1e3]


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
    every = max(2, seconds // 8)
    for _ in range((seconds - 1) // every):
        time.sleep(every)
        samples.append(sample(run))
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
    warm = bench(2e6 * SCALE, 12, 20, "--voided", "0.02")
    time.sleep(19)
    warm.kill()
    top = 3e6 * SCALE
    for step, mode, seconds, *_ in ((step + "::").split(":") for step in sys.argv[1:]):
        open(folder + "/mode", "w").write(mode if mode.isdigit() else "3")
        if step == "sweep":
            sweep()
        elif step == "top":
            top = watch("top", 3.8e6 * SCALE, 2, 9, "--buffer", "64")
        elif step in ("over", "exact"):
            watch(step + mode, 3 * top, 2, int(seconds or 15), "--buffer", str(int(700 * SCALE)), *["--voided", "0"] * (mode == "n"), *["--routing"] * (mode == "r"), kill=step == "over")
        elif step == "after":
            print("after", result(bench(0.8 * top, 2, 18)), flush=True)
        elif step == "peak":
            print("peak", result(bench(250_000 * SCALE, 25, 40, "--voided", "0.15", "--request-size", "5", "--ids", "long")), flush=True)
finally:
    for pid in pids:
        os.kill(pid, 9)
    shutil.rmtree(folder, ignore_errors=True)
