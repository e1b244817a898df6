#!/usr/bin/env python3
"""Times phases of `clickledger bench` on one cluster, from a checkout's root. Prints a line a phase.

    run.py LABEL "MILLIONS WARM_S SECONDS [profile] [bench's options]" ...

A line has: confirmed/offered; CPU an attempt; cores; p50/p99; bytes an attempt on loopback and on the disk; ms a write; the compilers' share.
With knobs.patch, "knobs=5:1,10:1" sets a beat and a factor of the quiet rate in turn, for 5 s each, and prints cores without the compilers/rate/p99.
DATA names the folder for the data, AGENT the file libasyncProfiler.so, JVM the nodes' further options, and STACKS a file for the samples.
"""
import glob, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time

HERE = os.path.dirname(os.path.abspath(__file__))
label, *phases = sys.argv[1:]
env = os.environ.get
folder = os.path.abspath(tempfile.mkdtemp(dir=env("DATA")))
JCMD = subprocess.check_output(["./clickledger", "--java-home"], text=True).strip() + "/bin/jcmd"


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def nodes():
    return [int(p.split("/")[2]) for p in glob.glob("/proc/[0-9]*/cmdline") if folder in read(p) and "\0node\0" in read(p)]


def counters(pids):
    disk = [int(n) for n in re.search(r" vda (.*)", read("/proc/diskstats"))[1].split()]
    whole = sum(int(n) for p in pids for n in read(f"/proc/{p}/stat").rsplit(")", 1)[1].split()[11:13]) * 1e7
    threads = {t: int((read(t + "/schedstat") or "0").split()[0])
               for p in pids for t in glob.glob(f"/proc/{p}/task/*") if not re.match("C[12] ", read(t + "/comm"))}
    steal = sum(int(line.split()[8]) for line in read("/proc/stat").splitlines()[1:11])
    return threads, [time.time(), int(re.search(r"lo: *(\d+)", read("/proc/net/dev"))[1]), disk[6] * 512, disk[4], disk[7], whole, steal]


def agent(pids, command):
    for each in [subprocess.Popen([JCMD, "-J-XX:TieredStopAtLevel=1", str(p), "JVMTI.agent_load", env("AGENT"), '"%s"' % command.replace("PID", str(p))],
                                  stdout=subprocess.DEVNULL) for p in pids]:
        each.wait()


def bench(place, millions, warm, seconds, *more):
    profile = "profile" in more
    knobs = [k for m in more if m.startswith("knobs=") for k in m[6:].split(",")]
    run = subprocess.Popen(
        ["./clickledger", "bench", "--generator-cores", env("GENERATOR", "10-27"), "--uneven", "--rate", str(round(float(millions) * 1e6)),
         "--warm-up", warm + "s", "--duration", seconds + "s", "--check", "300", "--seed", str(random.randrange(1, 1 << 30)),
         "--max-disk", "60g", *place, *[m for m in more if m != "profile" and not m.startswith("knobs=")]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines, spent, last, windows = [], None, None, {}
    for line in run.stdout:
        lines.append(line)
        if knobs:
            if " steady " in line:
                threads, now = counters(nodes())
                if last and now[0] - last[1][0] > 4:
                    cores = sum(ns - last[0].get(t, 0) for t, ns in threads.items()) / (now[0] - last[1][0]) / 1e9
                    rate, p99 = re.search(r"([\d,]+)/s +p99 +([\d,.]+)", line.replace(",", "")).groups()
                    windows.setdefault(knobs[-1], []).append(f"{cores:.2f}c/{int(rate) / 1e6:.3g}/p{p99}")
                    spent = [a - b for a, b in zip(now, last[1])]
                    others = cores * spent[0] * 1e9
                knobs.append(knobs.pop(0))
                open(folder + "/knob", "w").write(knobs[-1])
                last = threads, now
        elif re.search(r" (steady|warm-up) ", line) and not spent:  # The first line of progress comes after 5 s.
            pids = nodes()
            time.sleep(max(0, int(warm) - 5))
            if profile:
                agent(pids, "start,event=cpu,interval=2ms,threads")
            old, before = counters(pids)
            time.sleep(max(1, int(seconds) - max(0, 5 - int(warm)) - 1 - profile))
            new, after = counters(pids)
            spent = [a - b for a, b in zip(after, before)]
            others = sum(ns - old.get(t, 0) for t, ns in new.items())
            if profile:
                agent(pids, f"stop,collapsed,threads,file={folder}/PID.stacks")
                open(env("STACKS", folder + "/all"), "w").write("".join(map(read, glob.glob(folder + "/*.stacks"))))
    if not lines[-1].startswith("{") or not spent:
        sys.exit(label + " FAILED " + "".join(lines[-3:])[-300:])
    r = json.loads(lines[-1])
    span, sent, written, writes, write_ms, whole, steal = spent
    n, us = r["confirmed_per_second"], r["cpu_us_per_attempt"]
    print(f'{label} {"R" if "--routing" in more else "J"} {n / 1e6:.3g}/{millions}', "ok" if r["exact"] else "WRONG", f"{us}us {n * us / 1e6:.2f}c",
          f'p{r["p50_ms"] or -1:.0f}/{r["p99_ms"] or -1:.0f} n{sent / span / n:.0f} d{written / span / n:.0f} w{write_ms / max(1, writes):.1f}',
          f"jit{100 - 100 * others / whole:.0f}%" + f" steal{steal / span / 10:.0f}%" * (steal / span > 10), flush=True)
    for knob, figures in windows.items():
        print(" ", knob, *figures, flush=True)
    open(folder + "/knob", "w").write("0:1")
    if profile:
        subprocess.run([HERE + "/stages.py", env("STACKS", folder + "/all"), f"{us}e3", env("METHODS", "0")])


signal.signal(signal.SIGTERM, lambda *_: sys.exit(label + " stopped"))
try:
    jvm = [f"-Dknob={folder}/knob"] + env("JVM", "").split() + ["-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints"] * any("profile" in p for p in phases)
    place = ["--keep"] * (len(phases) > 1) + ["--cores", env("CORES", "0-9"), "--port", env("PORT", "7400"), "--tmp", folder, *["--jvm=" + s for s in jvm], *env("PLACE", "").split()]
    for phase in phases:
        bench(place, *phase.split())
        place = ["--dir", *glob.glob(folder + "/*/")[:1], "--pids", ",".join(map(str, nodes()))]
finally:
    for pid in nodes():
        os.kill(pid, 9)
    shutil.rmtree(folder, ignore_errors=True)
