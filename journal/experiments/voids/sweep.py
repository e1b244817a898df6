#!/usr/bin/env python3
"""sweep.py LAUNCHER FOLDER PORT [CASE...]: stores clicks on three new nodes, then times voids and replays of them, and checks the totals.

It prints the nodes' CPU an item without the compiler's. CLICKS and VOIDS give the sizes. With ASYNC_PROFILER it leaves a profile of each case.
Compile Send.java into this folder first.
"""
import shutil, sys
import rig
from rig import *

rig.LAUNCHER, folder, port, *cases = sys.argv[1:]
CLICKS, VOIDS = int(os.environ.get("CLICKS", 12_000_000)), int(os.environ.get("VOIDS", 1_000_000))
HERE, NOW = os.path.dirname(os.path.abspath(__file__)), int(time.time() * 1000)
# The shuffled cases draw from parts of the clicks that do not overlap.
CASES = {
    "warm": ("voids", dict(count=VOIDS, timed="true")),
    "ordered": ("voids", dict(count=VOIDS, skip=VOIDS)),
    "shuffled": ("voids", dict(count=VOIDS, skip=3 * VOIDS, of=CLICKS - 4 * VOIDS, shuffled="true")),
    "waiting": ("voids", dict(count=VOIDS, stream=2)),
    "waiting-timed": ("voids", dict(count=VOIDS, stream=3, timed="true")),
    "replay": ("clicks", dict(count=2 * VOIDS)),
    "replay-shuffled": ("clicks", dict(count=2 * VOIDS, of=CLICKS, shuffled="true")),
    "new": ("clicks", dict(count=4 * VOIDS, stream=4)),
    "cold-ordered": ("voids", dict(count=VOIDS // 2, skip=2 * VOIDS)),
    "cold-shuffled": ("voids", dict(count=VOIDS // 20, skip=CLICKS - VOIDS, of=VOIDS, shuffled="true")),
    "cold-replay": ("clicks", dict(count=VOIDS, skip=4 * VOIDS)),
}


def send(name, kind, **options):
    if name.startswith("cold"):
        for path in filter(os.path.isfile, glob.glob(folder + "/**", recursive=True)):
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    options = dict(token=cluster.token, ports=",".join(map(str, cluster.ports.values())), time=NOW, span=600_000, **options)
    cluster.profile("start,event=cpu,interval=2ms,threads")
    before = cluster.threads()
    said = subprocess.check_output(["taskset", "-c", GENERATOR_CORES, "java", "-XX:+UseParallelGC", "-Xmx1g", "-cp", HERE, *[f"-D{k}={v}" for k, v in options.items()], "Send", kind], text=True)
    time.sleep(1)
    after = {key: used for key, used in cluster.threads().items() if key[0] not in ("C1", "C2")}
    cluster.profile(f"stop,collapsed,file={os.getcwd()}/{name}-%n.collapsed")
    millions = options.get("count", 1) / 1e6
    us = sum(max(0, used - before.get(key, 0)) for key, used in after.items()) / millions
    print(name, *["%.1f us (%s)" % (us, cores_by_kind(before, after, millions))] * (kind != "total"), said.strip().splitlines()[-1], flush=True)


print(cli("local", "up", "--dir", folder, "--port", port, "--set", "memory.heap=2g").splitlines()[-1][:60])
cluster = Cluster(folder)
try:
    send("clicks", "clicks", count=CLICKS)
    time.sleep(12)
    for name in cases or CASES:
        send(name, CASES[name][0], **CASES[name][1])
    time.sleep(5)
    send("total", "total")
finally:
    cluster.stop(cluster.ports)
    shutil.rmtree(folder)
