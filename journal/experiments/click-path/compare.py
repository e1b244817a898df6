#!/usr/bin/env python3
"""Times a series of rates on one cluster, from the root of a primed checkout. One generator sends them all, so it is as warm as the nodes.

    compare.py patch                                      before the build: changes only the generator
    compare.py LABEL MILLIONS:SECONDS,... [bench's options]

A step is printed as offered=confirmed, p50/p99, cores and CPU an attempt. Then come the percent of that for the compilers (j) and the recount (r), bytes an attempt
on loopback (n) and on the disk (d), ms a write (w), freshness p99 in s (f), and each second's rate if it fell behind.
A step that ends in "w" warms up, and isn't printed. DATA names the folder for the data, and CORES, GENERATOR and PORT are as for run.py.
"""
import glob, os, random, re, shutil, signal, subprocess, sys, tempfile, time

env = os.environ.get
ASIDE = "C[12] |recount"


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def replace(path, old, new):
    text = read(path)
    assert old in text, path
    open(path, "w").write(text.replace(old, new))


def cpu(path):
    return sum(int(n) for n in read(path + "/stat").rsplit(")", 1)[-1].split()[11:13]) / 100


def sample(pids, confirmed):
    disk = [int(n) for n in re.search(r" vda (.*)", read("/proc/diskstats"))[1].split()]
    steal = sum(int(line.split()[8]) for line in read("/proc/stat").splitlines()[1:11]) / 100
    sent = int(re.search(r"lo: *(\d+)", read("/proc/net/dev"))[1])
    threads = {(t, read(t + "/comm")): cpu(t) for p in pids for t in glob.glob(f"/proc/{p}/task/*") if re.match(ASIDE, read(t + "/comm"))}
    return [time.time(), confirmed, sum(cpu(f"/proc/{p}") for p in pids), sent, disk[6] * 512, disk[4], disk[7], steal], threads


def spent(samples, names):
    """These threads come and go, so each counts until it was last seen."""
    last = {thread: used for _, threads in samples for thread, used in threads.items() if re.match(names, thread[1])}
    return sum(max(0, used - samples[0][1].get(thread, 0)) for thread, used in last.items())


def describe(offered, samples, report):
    totals = [each for each, _ in samples]
    seconds, n, used, sent, written, writes, write_ms, steal = (a - b for a, b in zip(totals[-1], totals[0]))
    n = max(n, 1)
    times = re.search(r"confirmation +p50 +([\d.]+) +p99 +([\d.]+)", report)
    fresh = re.search(r"freshness .*?p99 +([\d.]+)", report)
    words = [f"{offered}={n / seconds / 1e6:.3g}", f"{float(times[1]):.0f}/{float(times[2]):.0f}" if times else "-", f"{used / seconds:.2f}c {used / n * 1e6:.2f}us",
             f"j{100 * spent(samples, 'C[12] ') / used:.0f} r{100 * spent(samples, 'recount') / used:.0f}",
             f"n{sent / n:.0f} d{written / n:.0f} w{write_ms / max(1, writes):.1f}"]
    words += [f"f{float(fresh[1]) / 1e3:.0f}"] if fresh else []
    words += [f"steal{steal / seconds:.1f}"] * (steal / seconds > 0.1) + ["READS FAILED"] * ("reads failed" in report)
    if n / seconds < 0.95e6 * float(offered):
        words.append("[" + " ".join(f"{(b[1] - a[1]) / (b[0] - a[0]) / 1e6:.1f}" for a, b in zip(totals, totals[1:])) + "]")
    return " ".join(words)


def main(label, plan, *more):
    steps = [step.split(":") for step in plan.split(",")]
    folder = os.path.abspath(tempfile.mkdtemp(dir=env("DATA")))
    nodes = lambda: [int(p.split("/")[2]) for p in glob.glob("/proc/[0-9]*/cmdline") if folder in read(p) and "\0node\0" in read(p)]
    began = time.time()
    run = subprocess.Popen(
        ["./clickledger", "bench", "--cores", env("CORES", "0-9"), "--generator-cores", env("GENERATOR", "10-27"), "--port", env("PORT", "7400"), "--tmp", folder,
         "--uneven", "--rate", str(round(max(float(rate) for rate, _ in steps) * 1e6)), "--warm-up", "0s", "--duration", "10s", "--check", "300",
         "--seed", str(random.randrange(1, 1 << 30)), "--max-disk", "100g", *more],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "STEPS": plan.replace("w", "")})
    lines, samples, pids = [], {}, None
    try:
        for line in run.stdout:
            lines.append(line.replace(",", ""))
            if second := re.search(r" step(\d+) +(\d+) confirmed", lines[-1]):
                pids = pids or nodes()
                samples.setdefault(int(second[1]), []).append(sample(pids, int(second[2])))
            elif line.startswith("{"):
                break
    finally:
        for pid in nodes():
            os.kill(pid, 9)
        run.kill()
        text = "".join(lines)
        open(env("LOG", os.devnull), "w").write(text)
        shutil.rmtree(folder, ignore_errors=True)
        print(label, "exact" if '"exact":true' in text else "NO RESULT " + text[-120:], f"{time.time() - began:.0f}s")
        for i, (rate, seconds) in enumerate(steps):
            report = re.search(rf"^step{i} .*\n(?: .*\n)+", text, re.M)
            # The line at a step's border may belong to either side, and the last step goes on while the backlog drains.
            inside = samples.get(i, [])[:int(seconds.rstrip("w")) - 1]
            if "w" not in seconds and len(inside) > 1:
                print(" ", describe(rate, inside, report[0] if report else ""), flush=True)


if sys.argv[1:] == ["patch"]:
    # A heap that grows under a backlog lengthens the generator's pauses.
    launcher = re.sub(r" -XX:MaxRAMPercentage=\d+", "", read("clickledger"))
    launcher, found = re.subn(r"-XX:InitialRAMPercentage=\d+", "-XX:InitialRAMPercentage=8 -XX:MaxRAMPercentage=8", launcher)
    assert found
    open("clickledger", "w").write(launcher)
    source = "bench/src/main/java/clickledger/bench/"
    replace(source + "rig/BenchWatch.java", "Duration.ofSeconds(5)", 'Duration.ofSeconds(System.getenv("STEPS") == null ? 5 : 1)')
    replace(source + "traffic/Scenario.java", 'List.of(new Stretch("steady", ms, peak, mix));', """{
        if (System.getenv("STEPS") == null) yield List.of(new Stretch("steady", ms, peak, mix));
        var steps = new java.util.ArrayList<Stretch>();
        for (String step : System.getenv("STEPS").split(",")) {
            String[] parts = step.split(":");
            steps.add(new Stretch("step" + steps.size(), 1000 * Long.parseLong(parts[1]), 1e6 * Double.parseDouble(parts[0]), mix));
        }
        yield steps;
    }""")
else:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    main(*sys.argv[1:])
