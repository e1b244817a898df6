"""Times import and backfill on one local node: seconds elapsed, of the command's CPU and of the node's.

    file_jobs.py LAUNCHER FOLDER PORT JOB...

A job is a command's arguments, such as 'import a.csv'. The clock stands at START_MS, until a job 'days N' moves it on. HEAP sets the node's.
"""
import json, os, resource, shutil, subprocess, sys, time, urllib.request

START_MS, DAY_MS = 1799150400000, 86_400_000
launcher, folder, port = sys.argv[1:4]


def iso(ms):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(ms / 1000))


def node_cpu():
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = open(f"/proc/{pid}/cmdline").read().split("\0")
            if "node" in words and any(word.startswith(os.path.abspath(folder)) for word in words):
                return sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / 100
        except OSError:
            pass


def own_cpu():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


subprocess.run([launcher, "local", "up", "--dir", folder, "--port", port, "--nodes", "1", "--manual-clock", iso(START_MS),
                "--set", "memory.heap=" + os.environ.get("HEAP", "2g")], check=True, stdout=subprocess.DEVNULL)
try:
    for job in sys.argv[4:]:
        words = job.split()
        if words[0] == "days":
            token = open(folder + "/admin.token").read().strip()
            urllib.request.urlopen(urllib.request.Request(
                f"http://127.0.0.1:{port}/v1/clock", json.dumps({"now": iso(START_MS + float(words[1]) * DAY_MS)}).encode(),
                {"Authorization": "Bearer " + token, "Content-Type": "application/json"}))
            continue
        before = time.time(), own_cpu(), node_cpu()
        options = os.environ | {"CLICKLEDGER_JAVA_OPTIONS": os.environ.get("COMMAND_OPTIONS", "")}
        done = subprocess.run([launcher, *words, "--dir", folder], capture_output=True, text=True, env=options)
        elapsed, command, node = (after - first for after, first in zip((time.time(), own_cpu(), node_cpu()), before))
        said = [line for line in done.stdout.splitlines() if "rows" in line][:1] + done.stderr.splitlines()[-1:] * (done.returncode != 0)
        print(" ".join(os.path.basename(word) for word in words), f"| {elapsed:.1f} s, CPU {command:.1f} + {node:.1f} |", *said, flush=True)
finally:
    subprocess.run([launcher, "local", "down", "--dir", folder], stdout=subprocess.DEVNULL)
    shutil.rmtree(folder)
