#!/usr/bin/env python3
"""Runs `clickledger bench` from a checkout's root, and adds the cores that each kind of thread took.

    thread_cpu.py PORT CORES GENERATOR_CORES RATE [--packed] [--probe] [bench's options] [--then RATE [bench's options]]...

With --packed a second run follows on the same nodes, with each node's serving threads held on one core.
Each --then is a further run on the same nodes.
With --probe one more connection times node 1's answers by their status. Its clicks are too old to count.
"""
import collections, glob, http.client, json, os, random, re, shutil, subprocess, sys, tempfile, time

port, cores, generator, rate, *more = sys.argv[1:]
more, *later = [options.split() for options in " ".join(more).split("--then")]
packed = "--packed" in more
folder = tempfile.mkdtemp()


def nodes():
    return [int(p.split("/")[2]) for p in glob.glob("/proc/[0-9]*/cmdline") if folder in read(p) and "\0node\0" in read(p)]


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def threads(pid):
    return {t: re.split(r"[- #\n]", read(t + "/comm"))[0] for t in glob.glob(f"/proc/{pid}/task/*")}


def sample(pids):
    return {t: (kind, [int(n) for n in read(t + "/schedstat").split()] or [0, 0, 0]) for p in pids for t, kind in threads(p).items()}


def probe(seconds):
    token = read(glob.glob(folder + "/*/admin.token")[0]).strip()
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    connection, took, end = http.client.HTTPConnection("127.0.0.1", int(port)), collections.defaultdict(list), time.time() + seconds
    while time.time() < end:
        old = int(time.time() - 200_000) * 1000
        body = json.dumps([{"click_id": os.urandom(8).hex(), "advertiser_id": 1, "ad_id": 1, "cost_micros": 1, "event_time": old} for _ in range(20)])
        start = time.time()
        connection.request("POST", "/v1/clicks", body.encode(), headers)
        answer = connection.getresponse()
        answer.read()
        took[answer.status].append(1000 * (time.time() - start))
        time.sleep(0.02)
    print("probe", *("%d: n %d p50 %.0f max %.0f;" % (status, len(ms), sorted(ms)[len(ms) // 2], max(ms)) for status, ms in took.items()))


def items():
    """The items that node 1 has answered so far, by their result."""
    connection = http.client.HTTPConnection("127.0.0.1", int(port))
    connection.request("GET", "/metrics")
    lines = re.findall(r'^clickledger_gateway_(verdicts|attempts)_total\S*"(accepted|pending|overloaded)"\S* (\S+)', connection.getresponse().read().decode(), re.M)
    return collections.Counter({kind + " " + result: float(count) for kind, result, count in lines})


def pauses():
    logs = "".join(map(read, glob.glob(folder + "/gc*.log")))
    ms = [float(n) for n in re.findall(r"Pause.* ([\d.]+)ms", logs)] or [0]
    return "pauses %d sum %.0f max %.0f markings %d" % (len(ms), sum(ms), max(ms), logs.count("(Concurrent Start)"))


def bench(label, rate, *options):
    run = subprocess.Popen(
        ["./clickledger", "bench", "--generator-cores", generator, "--uneven", "--rate", rate, "--duration", "15s",
         "--check", "300", "--seed", str(random.randrange(1, 1 << 30)), *options],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    used, switches, last, judged = collections.Counter(), 0, "", {}
    for last in run.stdout:
        if " steady " in last and not used:
            pids = nodes()
            judged, since = items(), time.time()
            before = sample(pids)
            (probe if "--probe" in more else time.sleep)(8)
            for thread, (kind, now) in sample(pids).items():
                then = before.get(thread, (kind, [0, 0, 0]))[1]
                used[kind] += max(0, now[0] - then[0]) / 8e9
                switches += max(0, now[2] - then[2]) // 8
            judged = {status: round(count / (time.time() - since)) for status, count in (items() - judged).items()}
    if not last.startswith("{"):
        sys.exit(last)
    r = json.loads(last)
    print(label, r["confirmed_per_second"], "exact" if r["exact"] else "WRONG", "us", r["cpu_us_per_attempt"],
          "cores %.2f" % sum(r["server_cores"]), "p50", r["p50_ms"], "p99", r["p99_ms"], "read", r["read_p99_ms"],
          "refused", r["refused_per_second"], r["refused_p99_ms"], "switches", switches, pauses(), judged,
          "generator", r["generator_cores"],
          " ".join("%s %.2f" % each for each in used.most_common(8)), flush=True)


try:
    bench("free", rate, "--keep", "--port", port, "--tmp", folder, "--cores", cores, "--warm-up", "40s", f"--jvm=-Xlog:gc:file={folder}/gc%p.log",
          *[option for option in more if option not in ("--packed", "--probe")])
    same = ["--dir", glob.glob(folder + "/*/")[0], "--pids", ",".join(map(str, nodes()))]
    for options in later:
        bench(" ".join(options) + ":", *options, *same)
    if packed:
        for place, pid in enumerate(nodes()):
            core = sorted(os.sched_getaffinity(pid))[2 * place]
            for thread, kind in threads(pid).items():
                if kind in ("http", "peer", "replica", "blocking"):
                    os.sched_setaffinity(int(thread.split("/")[-1]), {core})
        bench("packed", rate, *same, "--warm-up", "4s")
finally:
    for pid in nodes():
        os.kill(pid, 9)
    time.sleep(0.5)
    shutil.rmtree(folder, ignore_errors=True)
