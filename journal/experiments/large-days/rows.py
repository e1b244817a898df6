#!/usr/bin/env python3
"""Times a third day's seal and its jobs at two sizes, from stopped clusters that 0.4.1 made. Run it in a built checkout.

    rows.py prepare FOLDER PORT ATTEMPTS_A_SECOND     in 0.4.1's: three days of the default traffic, of which the last is open
    rows.py run FOLDER PORT JOB...                    on a copy, with the same port. A job is seal, ledger, export, verify, clicks or start

A job prints its elapsed seconds, and the CPU seconds of the command + the node. Until `seal`, the jobs take the second day.
"""
import json, os, re, resource, shutil, signal, subprocess, sys, time, urllib.request

verb, source, port, *rest = sys.argv[1:]
folder = source if verb == "prepare" else source + "-copy"
cluster, day = folder + "/cluster", "2027-01-04"
MIDNIGHT_MS, CUT_MS, JOB_LIMIT_S = 1799193600000, 1799216100000, 165


def run(words):
    done = subprocess.run(["timeout", str(JOB_LIMIT_S), "./clickledger", *words.split()], capture_output=True, text=True)
    if done.returncode:
        print(f"FAILED {done.returncode} {done.stderr[-90:]!r}", end=" ")


def ask(path, body=None):
    headers = {"Authorization": "Bearer " + open(cluster + "/admin.token").read().strip(), "Content-Type": "application/json"}
    return json.load(urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", body and json.dumps(body).encode(), headers)))


def node_cpu():
    return sum(map(int, open(f"/proc/{open(cluster + '/node-1/pid').read().split()[0]}/stat").read().split()[13:15])) / 100


def compilers_cpu():
    tasks = f"/proc/{open(cluster + '/node-1/pid').read().split()[0]}/task/"
    for task in os.listdir(tasks):
        try:
            name, _, fields = open(tasks + task + "/stat").read().rpartition(")")
            if "Compiler" in name:
                compilers[task] = sum(map(int, fields.split()[11:13])) / 100
        except OSError:
            pass
    return sum(compilers.values())


def until_idle():
    """Waits for three seconds in a row in which the node takes under a quarter of a core."""
    calm = 0
    while calm < 3:
        before = node_cpu()
        time.sleep(1)
        compilers_cpu()
        calm = calm + 1 if node_cpu() - before < 0.25 else 0


def until_sealed(period, now):
    while (found := ask("periods/" + period))["state"] != "sealed":
        now += 10
        ask("clock", {"now": now})
        time.sleep(0.25)
    return found


def timed(name, work):
    own = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    wall, command, node = time.time(), own(), node_cpu()
    result = work()
    print(f"{name} {time.time() - wall:.{2 if name == 'start' else 1}f}s {own() - command:.1f}+{node_cpu() - node:.1f}", end="; ", flush=True)
    return result


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
compilers = {}
try:
    if verb == "prepare":
        run(f"local up --dir {cluster} --nodes 1 --port {port} --manual-clock 2027-01-03T00:00:00Z "
            "--set shards=1 --set ledger.shards=12 --set memory.heap=4g --set memory.ids=1g")
        timed("load", lambda: run(f"load --dir {cluster} --scenario day --scale 1 --rate {rest[0]} --duration 72h --seed {port} --check 0 --request-size 1000"))
        timed("second seal", lambda: until_sealed(day, MIDNIGHT_MS + 3600_000))
        until_idle()
    else:
        subprocess.run(["cp", "-a", source, folder], check=True)
        run(f"local up --dir {cluster}")
        run(f"upgrade finish --dir {cluster}")
        print(f"up {node_cpu():.1f}", end="; ")
        compiled = compilers_cpu()
        timed("before", until_idle)
        for job in rest:
            if job == "seal":
                day = "2027-01-05"
                sealed = timed("seal", lambda: until_sealed(day, CUT_MS))
                timed("after", until_idle)
                print(f"jit {compilers_cpu() - compiled:.1f}", *re.findall(r'"(?:attempts|adjustments)": (\d+)', json.dumps(sealed)), sealed["cost_micros"], end="; ")
            else:
                timed(job, lambda: run({"ledger": f"export --ledger-only --period {day} --out {folder}/out --dir {cluster}",
                                        "export": f"export --period {day} --out {folder}/export --dir {cluster}",
                                        "verify": f"verify {folder}/export --scratch {folder}",
                                        "clicks": f"export --clicks --period {day} --out {folder}/out --dir {cluster}",
                                        "start": f"periods --dir {cluster}"}[job]))
                shutil.rmtree(folder + "/out", ignore_errors=True)
finally:
    print(flush=True)
    run(f"local down --dir {cluster}")
    if verb == "run":
        shutil.rmtree(folder)
