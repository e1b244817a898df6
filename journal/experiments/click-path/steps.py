#!/usr/bin/env python3
"""Times rising rates, or the seconds around a cut, from the root of a primed checkout.

    steps.py patch                                      before the build: changes only the generator
    steps.py LABEL MILLIONS,... WARM_S STEP_S [bench's options]

One generator sends all the rates in turn, so it is as warm as the nodes. A step is printed as offered:confirmed p50/p99 cores.
With --seal-after, each second's p99 is printed, with a bar at the cut. DATA, CORES, GENERATOR and PORT are as for run.py.
"""
import glob, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time

env = os.environ.get


def replace(file, old, new):
    path = "bench/src/main/java/clickledger/bench/" + file
    text = open(path).read()
    assert old in text, path
    open(path, "w").write(text.replace(old, new))


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def thread_times(pids):
    return {(t, read(t + "/comm").strip()): int((read(t + "/schedstat") or "0").split()[0]) for p in pids for t in glob.glob(f"/proc/{p}/task/*")}


def busiest(before, after, seconds):
    shares = sorted(((ns - before.get(t, 0)) / seconds / 1e7, t[1]) for t, ns in after.items())
    return ",".join(f"{name} {share:.0f}%" for share, name in shares[:-3:-1])


def main(label, rates, warm, step, *more):
    folder = os.path.abspath(tempfile.mkdtemp(dir=env("DATA")))
    nodes = lambda: [int(p.split("/")[2]) for p in glob.glob("/proc/[0-9]*/cmdline") if folder in read(p) and "\0node\0" in read(p)]
    run = subprocess.Popen(
        ["./clickledger", "bench", "--cores", env("CORES", "0-9"), "--generator-cores", env("GENERATOR", "10-27"), "--port", env("PORT", "7400"), "--tmp", folder,
         "--uneven", "--rate", str(round(float(rates.split(",")[0]) * 1e6)), "--warm-up", warm + "s", "--duration", step + "s", "--check", "300",
         "--seed", str(random.randrange(1, 1 << 30)), "--max-disk", "60g", *more],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "STEPS": rates})
    try:
        lines, seconds, cores, first, last, cut = [], [], {}, None, None, None
        for line in run.stdout:
            lines.append(line.replace(",", ""))
            if second := re.search(r" (at[\d.]+) .* p99 +(\d+) ms.* ([\d.]+) cores", lines[-1]):
                seconds.append(second[2])
                cores.setdefault(second[1], []).append(float(second[3]))
                if len(cores) == rates.count(",") + 1 and len(cores[second[1]]) in (1, int(step) - 1) and "--seal-after" not in more:
                    last = time.time(), thread_times([run.pid]), thread_times(nodes())
                    first = first or last
            elif re.search(r"period \S+ ends", line):
                cut = len(seconds)
        text = "".join(lines)
        print(label, "ok" if '"exact":true' in text else "FAILED " + text[-200:], end="")
        for name, rate, p50, p99 in re.findall(r"^at([\d.]+) .*\n +rate +(\d+).*\n +confirmation +p50 +([\d.]+) +p99 +([\d.]+)", text, re.M):
            used = cores.get("at" + name, [0])
            print(f" | {name}:{int(rate) / 1e6:.3g} {float(p50):.0f}/{float(p99):.0f} {sum(used) / len(used):.1f}c", end="")
        if first and first != last:
            print(" | generator", busiest(first[1], last[1], last[0] - first[0]), "nodes", busiest(first[2], last[2], last[0] - first[0]), end="")
        if cut is not None:
            print(" | sealed", *re.findall(r"sealed ([\d.]+) s after", text), end="")
            seconds.insert(cut, "|")
        print("\n ", *seconds, flush=True)
    finally:
        for pid in nodes():
            os.kill(pid, 9)
        run.kill()
        shutil.rmtree(folder, ignore_errors=True)


if sys.argv[1:] == ["patch"]:
    replace("rig/BenchWatch.java", "Duration.ofSeconds(5)", 'Duration.ofSeconds(System.getenv("STEPS") == null ? 5 : 1)')
    replace("traffic/Scenario.java", 'List.of(new Stretch("steady", ms, peak, mix));',
            'System.getenv("STEPS") == null ? List.of(new Stretch("steady", ms, peak, mix)) : java.util.Arrays.stream(System.getenv("STEPS").split(","))'
            '.map(rate -> new Stretch("at" + rate, ms, 1e6 * Double.parseDouble(rate), mix)).toList();')
else:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    main(*sys.argv[1:])
