#!/usr/bin/env python3
"""Has this build open the folders, restore the backup and verify the exports of earlier releases, on three nodes and a manual clock.

    stored_data.py NEW PORT OLD [LATER OLD]...    Each is the path of a release's ./clickledger. Each old one serves one day.
    MIXED=1 also seals a day with one node on NEW, and a day with two.
"""
import collections, datetime, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.error, urllib.request
from pathlib import Path

NEW, PORT, *OLDS = sys.argv[1:]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
TOP = Path(tempfile.mkdtemp())
folder, port, dice = TOP / "cluster", int(PORT), random.Random(1)
clicks, owed, seals = {}, collections.defaultdict(collections.Counter), {}


def until(condition):
    deadline = time.monotonic() + 240
    while not (result := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.3)
    return result


def run(release, *words):
    done = subprocess.run([release, *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, (words, done.stdout, done.stderr)
    return done.stdout


def call(path, body=None):
    def once():
        headers = {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip(), "Content-Type": "application/json"}
        try:
            return HTTP.open(urllib.request.Request(f"http://127.0.0.1:{port}{path}", body and json.dumps(body).encode(), headers)).read()
        except urllib.error.HTTPError as answer:
            assert answer.code in (429, 503), (path, answer.read())
        except OSError:
            pass
    return json.loads(until(once))


def date(day):
    return str(datetime.date(2027, 1, 5) + datetime.timedelta(day))


def send(items, path="/v1/clicks"):
    answers = [call(path, items[first:first + 500]) for first in range(0, len(items), 500)]
    assert not any(it["rejected"] or it["retry"] for it in answers), answers
    return sum(it["duplicate"] for it in answers)


def traffic(day, part):
    """New clicks, repeats, and voids of today's clicks and of yesterday's."""
    made = [{"click_id": f"{day}-{part}-{i}", "advertiser_id": dice.randint(1, 40), "ad_id": dice.randint(1, 900), "source": f"pub-{i % 7}",
             "event_time": date(day) + "T11:00:00Z", "cost_micros": dice.randint(1, 900_000)} for i in range(10_000)]
    clicks[day, part] = made
    send(made + made[:300])
    voided = made[300:400] + clicks.get((day - 1, part), [])[400:450]
    send([{"verdict_id": "v", "click_id": it["click_id"], "action": "void", "event_time": it["event_time"]} for it in voided], "/v1/verdicts")
    for sign, some in ((1, made), (-1, voided)):
        for it in some:
            owed[day][it["advertiser_id"]] += sign * it["cost_micros"]


def seal(day, release, name):
    call("/v1/clock", {"now": date(day + 1) + "T11:00:00Z"})
    until(lambda: call(f"/v1/periods/{date(day)}")["state"] == "sealed")
    seals[day] = call(f"/v1/periods/{date(day)}/seal")
    assert seals[day]["recount"]["adjustments"] == 0
    check(day)
    run(release, "export", "--dir", folder, "--period", date(day), "--out", TOP / f"{name}-{day}")


def check(day):
    assert call(f"/v1/periods/{date(day)}/seal") == seals[day]
    invoices = call(f"/v1/periods/{date(day)}/invoices?limit=100")["invoices"]
    assert {int(it["advertiser_id"]): it["cost_micros"] for it in invoices} == dict(owed[day]), day


def go_on(today, name):
    for day in range(today):
        check(day)
        run(NEW, "export", "--dir", folder, "--period", date(day), "--out", TOP / f"{name}-{day}")
    known = [it for (day, _), some in clicks.items() if day == today for it in some]
    assert send(known) == len(known)
    traffic(today, "new")
    seal(today, NEW, name)
    run(NEW, "verify", *[TOP / f"{name}-{day}" for day in range(today + 1)])
    run(NEW, "verify", *[TOP / f"old-{day}" for day in range(today)], TOP / f"{name}-{today}")
    assert not call("/v1/health")["mends"]
    print(name, "is exact:", today + 1, "days, and", len(known), "ids were known", flush=True)
    run(NEW, "local", "down", "--dir", folder)


try:
    today = 0
    for old in OLDS:
        first = [] if today else ["--port", port, "--manual-clock", date(0) + "T11:00:00Z", "--set", "memory.heap=512m", "--set", "segment.rows=2000"]
        run(old, "local", "up", "--dir", folder, *first)
        traffic(today, "a")
        seal(today, old, "old")
        today += 1
        if old != OLDS[-1]:
            run(old, "local", "down", "--dir", folder)
    for node in (1, 2) if os.environ.get("MIXED") else ():
        traffic(today, "b")
        pid = int((folder / f"node-{node}/pid").read_text())
        os.kill(pid, signal.SIGTERM)
        until(lambda: not Path(f"/proc/{pid}/fd/1").exists())
        run(NEW, "local", "up", "--dir", folder, "--only", node)
        run(NEW, "status", "--wait", "--dir", folder)
        traffic(today, "a")
        seal(today, old, "old")
        today += 1
    traffic(today, "a")
    time.sleep(3)
    run(old, "backup", "--dir", folder, "--out", TOP / "backup")
    saved = dict(clicks), collections.Counter(owed[today])
    traffic(today, "tail")
    run(old, "local", "down", "--dir", folder)

    run(NEW, "local", "up", "--dir", folder)
    run(NEW, "status", "--wait", "--dir", folder)
    print(run(NEW, "upgrade", "status", "--dir", folder).splitlines()[0])
    print(run(NEW, "upgrade", "finish", "--dir", folder).strip())
    go_on(today, "upgraded")

    clicks, owed[today] = saved
    folder, port = TOP / "restored", port + 20
    run(NEW, "restore", "--from", TOP / "backup", "--dir", folder, "--port", port, "--set", "memory.heap=512m")
    run(NEW, "local", "up", "--dir", folder)
    until(lambda: subprocess.run([NEW, "gap", "--accept", date(today) + "T11:00:00Z", "--dir", folder], capture_output=True).returncode == 0)
    go_on(today, "restored")
    shutil.rmtree(TOP)
finally:
    if TOP.exists():
        print("kept", TOP)
        run(NEW, "local", "down", "--dir", folder)
