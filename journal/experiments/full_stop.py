#!/usr/bin/env python3
"""Upgrades three loaded nodes of 0.4.1 in turn, stops them all for an hour by their clocks, and checks every seal.

    full_stop.py OLD_LAUNCHER NEW_LAUNCHER PORT [--mixed]

The hour passes the day's cut, and the senders then repeat what was unconfirmed and send the hour's backlog. The upgrade is finished only
afterwards. A second stop, of 40 h, is left to the steps that `status` prints. With --mixed, two nodes still run 0.4.1 at the first stop.
It needs libfaketime and about 6 minutes, and exits with 1 at the first thing that is wrong.
"""
import contextlib, glob, http.client, json, os, queue, random, re, shutil, ssl, subprocess, sys, tempfile, threading, time, uuid
from collections import Counter
from datetime import datetime, timezone
from pathlib import Path

OLD, NEW, PORT, MIXED = sys.argv[1], sys.argv[2], int(sys.argv[3]), "--mixed" in sys.argv
NODES, HOUR, DAY = (1, 2, 3), 3600, 86400
folder = Path(tempfile.mkdtemp(prefix="clickledger-")) / "cluster"
running: dict[int, subprocess.Popen[bytes]] = {}
# The run begins at the next 23:20 UTC.
shift_s = int((DAY - 40 * 60 - time.time()) % DAY)
sent: dict[str, dict[str, object]] = {}
unsent: queue.Queue[list[dict[str, object]]] = queue.Queue()
rejected: list[object] = []
live = threading.Event()


def now_s() -> float:
    return time.time() + shift_s


def shifted() -> dict[str, str]:
    return os.environ | {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"+{shift_s}",
                         "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def command(launcher: str, *words: object, check: bool = True) -> str:
    done = subprocess.run([launcher, *map(str, words)], env=shifted(), text=True, capture_output=True)
    assert not (check and done.returncode), f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def operator(*words: object, launcher: str = NEW, check: bool = True) -> str:
    return command(launcher, *words, "--dir", folder / "admin", check=check)


def start(node: int, launcher: str) -> None:
    with open(folder / f"node-{node}.log", "a") as log:
        running[node] = subprocess.Popen([launcher, "node", "--config", folder / f"node-{node}"], env=shifted(), stdout=log, stderr=log)


def kill_all() -> None:
    for process in running.values():
        process.kill()
        process.wait()


def ask(method: str, path: str, body: object = None) -> tuple[int, dict]:
    tls = ssl.create_default_context(cafile=folder / "admin" / "ca.pem")
    tls.verify_flags |= 0x200000  # X509_V_FLAG_NO_CHECK_TIME, since the certificates were made in the future
    headers = {"Authorization": "Bearer " + (folder / "admin" / "admin.token").read_text().strip(), "Content-Type": "application/json"}
    try:
        with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", PORT + random.choice(NODES), timeout=8, context=tls)) as connection:
            connection.request(method, path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read())
    except (OSError, http.client.HTTPException):
        return 0, {}


def clicks(at_s: float, late_share: float = 0.05) -> list[dict[str, object]]:
    made = [{"click_id": str(uuid.uuid4()), "advertiser_id": random.randint(1, 50), "ad_id": random.randint(1, 9), "cost_micros": random.randint(1, 10**6),
             "event_time": int(1000 * (at_s - 6 * HOUR * (random.random() < late_share)))} for _ in range(100)]
    sent.update((str(click["click_id"]), click) for click in made)
    return made


def is_confirmed(request: list[dict[str, object]]) -> bool:
    status, answer = ask("POST", "/v1/clicks", request)
    rejected.extend(result for result in answer.get("results", []) if result["status"] == "rejected")
    return status == 200


def produce() -> None:
    while live.wait():
        unsent.put(clicks(now_s()))
        time.sleep(0.1)


def send() -> None:
    while request := unsent.get():
        while not is_confirmed(request):
            time.sleep(0.2)
        unsent.task_done()


def until(what: str, condition, seconds: float = 120):
    end = time.time() + seconds
    while not (result := condition()):
        assert time.time() < end, f"not within {seconds} s: {what}"
        time.sleep(0.1)
    return result


def upgrade(node: int, launcher: str) -> None:
    running[node].terminate()
    running[node].wait()
    start(node, launcher)
    operator("status", "--wait", launcher=OLD)
    time.sleep(3)


def stop_whole(seconds: int, launchers: dict[int, str]) -> float:
    """Gives the moment of the start."""
    global shift_s
    kill_all()
    stopped_s = now_s()
    shift_s += seconds
    for step in range(200):
        unsent.put(clicks(stopped_s + seconds * step / 200))
    for node in NODES:
        start(node, launchers[node])
    return time.time()


def stop_for_an_hour(launchers: dict[int, str]) -> None:
    began = stop_whole(HOUR, launchers)
    until("a node answers", lambda: ask("GET", "/v1/clock")[0])
    answered = time.time()
    probe = clicks(now_s(), late_share=0)
    until("a live click is confirmed", lambda: is_confirmed(probe), 60)
    print(f"after an hour's stop, live clicks are confirmed {time.time() - began:.1f} s after the launch,"
          f" and {time.time() - answered:.1f} s after a node's first answer")
    operator("status", "--wait")


def follow_the_steps() -> None:
    """One sender sends the backlog in order, and the operator acts whenever it waits."""
    global shift_s
    kill_all()
    stopped_s = now_s()
    shift_s += 40 * HOUR
    for node in NODES:
        start(node, NEW)
    until("the cluster serves", lambda: "in steps" in operator("status", check=False))
    steps = 0
    for at_s in range(int(stopped_s), int(now_s()), 1200):
        request = clicks(at_s)
        while not is_confirmed(request):
            clock = ask("GET", "/v1/clock")[1]
            if clock.get("now") and at_s > now_s() - clock["lag_ms"] / 1000 + 300:
                told = re.search(r"--confirm (\S+Z|TIME)", operator("status", check=False))
                assert told, "status names no command"
                to = datetime.fromtimestamp(now_s(), timezone.utc).isoformat() if told[1] == "TIME" else told[1]
                until("the step is taken", lambda: ask("POST", "/v1/clock/confirm", {"now": to})[0] == 200)
                steps += 1
                time.sleep(2)
    print(f"a stop of 40 h took {steps} confirmations")


def check_seals(first_day_s: int) -> None:
    global shift_s
    kill_all()
    shift_s += int(DAY - now_s() % DAY) + HOUR
    for node in NODES:
        start(node, NEW)
    until("the time is confirmed", lambda: ask("POST", "/v1/clock/confirm", {"now": int(1000 * now_s())})[0] == 200)
    billed: Counter[str] = Counter()
    for day_s in range(first_day_s, int(now_s()) // DAY * DAY, DAY):
        day = datetime.fromtimestamp(day_s, timezone.utc).date()
        period = until(f"{day} is sealed", lambda: (answer := ask("GET", f"/v1/periods/{day}")[1]).get("state") == "sealed" and answer)
        billed.update(clicks=period["clicks"], cost=int(period["cost_micros"]))
        assert not period["recount"]["adjustments"], period
        operator("export", "--period", day, "--into", folder / "audit")
    command(NEW, "verify", folder / "audit")
    expected = Counter(clicks=len(sent), cost=sum(int(str(click["cost_micros"])) for click in sent.values()))
    print(f"sent {dict(expected)}, billed {dict(billed)}, rejected {len(rejected)}")
    assert billed == expected and not rejected, rejected[:3]


def main() -> None:
    command(OLD, "init", "--out", folder, "--node", ",".join(f"127.0.0.1:{PORT + node}@zone-{node}" for node in NODES),
            "--set", "memory.heap=768m", "--set", "memory.ids=64m", "--set", "billing.grace=10m")
    first_day_s = int(now_s()) // DAY * DAY
    for node in NODES:
        file = folder / f"node-{node}" / "node.properties"
        file.write_text(file.read_text().replace("/var/lib/clickledger/data", str(folder / f"data-{node}")).replace("0.0.0.0", "127.0.0.1"))
        start(node, OLD)
    operator("found", launcher=OLD)
    operator("status", "--wait", launcher=OLD)
    live.set()
    for work in produce, send, send, send, send:
        threading.Thread(target=work, daemon=True).start()
    time.sleep(5)

    for node, launcher in (1, NEW), (2, NEW), (2, OLD):
        upgrade(node, launcher)
    if MIXED:
        stop_for_an_hour({1: NEW, 2: OLD, 3: OLD})
    upgrade(2, NEW)
    upgrade(3, NEW)
    if not MIXED:
        stop_for_an_hour(dict.fromkeys(NODES, NEW))
    operator("upgrade", "finish")
    live.clear()
    time.sleep(1)
    until("all clicks are confirmed", lambda: not unsent.unfinished_tasks)
    follow_the_steps()
    check_seals(first_day_s)


try:
    main()
    print("OK")
finally:
    kill_all()
    if sys.exc_info()[0]:
        subprocess.run(["tail", "-n", "8", *folder.glob("*.log")], stdin=subprocess.DEVNULL)
    shutil.rmtree(folder.parent)
