#!/usr/bin/env python3
"""Times many ids, other traffic, a viral ad and a settled light load, from a primed checkout's root.

It needs 32 cores and 60 GB of disk, and takes about six minutes. Up to three clusters run at once.
"""
import json, random, re, subprocess
from concurrent.futures import ThreadPoolExecutor

FIRST = "--port 7400 --cores 0-9 --generator-cores 20-25"
SECOND = "--port 7600 --cores 10-19 --generator-cores 26-31"
MIX = "--rate 1000000 --warm-up 25s --duration 10s"
FIGURES = ["confirmed_per_second", "exact", "cpu_us_per_attempt", "p50_ms", "p99_ms"]


def bench(place, label, options, phases=False):
    command = f"./clickledger bench {place} --uneven --check 300 --seed {random.randrange(1, 30_000)} {options}"
    text = subprocess.run(command.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    result = re.search(r'^\{"offered.*', text, re.M)
    line = [label, *map(json.loads(result[0]).get, FIGURES)] if result else [label, "FAILED", text[-150:]]
    if phases:
        pattern = r"^([\w ]+), [\d.]+ s\n +rate +([\d,]+).*gap ([\d,]+) ms\n(?: +confirmation.*? p99 +([\d,.]+))?"
        line += ["| %s %s/s gap %s p99 %s" % phase for phase in re.findall(pattern, text, re.M)]
        line += re.findall(r'ready [\d.]+ s|"clicks":\d+', text)
        for figure in [r"ledger shard did ([\d.]+)", r"lag up to +([\d,]+)", r"checkpoints up to +([\d,]+)"]:
            line += sorted(float(each.replace(",", "")) for each in re.findall(figure, text))[-1:]
    print(" ".join(map(str, line)), flush=True)


def many_ids():
    bench(FIRST, "dedupe-state", "--scenario dedupe-state --history 200000000 --history-rate 1600000 --warm-up 15s --duration 50s"
          " --fault kill --fault-at 3s --fault-for 5s --max-disk 50g", phases=True)
    bench(FIRST, "--huge-advertiser 0.5", MIX + " --huge-advertiser 0.5")


def mixes():
    for options in ["", "--ids long", "--viral 0 --skew 0", "--late 0.5", "--tls", "--nodes 5"]:
        bench(SECOND, options or "default", f"{MIX} {options}")


with ThreadPoolExecutor() as pool:
    light = pool.submit(bench, "--port 7800 --cores 22-31 --generator-cores 20-21", "light", "--scale 0.1 --warm-up 330s --duration 20s")
    for lane in [pool.submit(many_ids), pool.submit(mixes)]:
        lane.result()
    bench("--port 7400 --cores 0-9 --generator-cores 10-15", "viral-ad", "--scenario viral-ad --warm-up 10s --duration 32s", phases=True)
    light.result()
