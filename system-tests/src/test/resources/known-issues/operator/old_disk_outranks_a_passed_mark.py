#!/usr/bin/env python3
"""A node that reached only its leader moves to another host, from an image. A new machine hears of that run only from others.
Then the first host returns, whose log has more records, and makes a quorum with that leader and the new machine.

With --control the first host's log gets no clicks after the image."""
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import uuid
from typing import Any

from lib import CONTROL, PORT, PROGRAM, ROOT, START, main, must, need, say, spawn, until

NODES = range(1, 6)
FOLDER = ROOT / "c"
running: dict[int, subprocess.Popen[bytes]] = {}
cut: set[frozenset[int]] = set()


def pump(source: socket.socket, sink: socket.socket, link: frozenset[int]) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and link not in cut:
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(caller: socket.socket, node: int) -> None:
    with contextlib.suppress(OSError, ValueError), caller:
        hello = caller.recv(4, socket.MSG_WAITALL)
        hello += caller.recv(int.from_bytes(hello, "big"), socket.MSG_WAITALL)
        link = frozenset((node, hello[hello.index(b"fromNode") + 8]))
        if link not in cut:
            with socket.create_connection(("127.0.0.1", PORT + 69 + node)) as called:
                for end in caller, called:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                called.sendall(hello)
                threading.Thread(target=pump, args=(called, caller, link), daemon=True).start()
                pump(caller, called, link)


def proxy(node: int) -> None:
    server = socket.create_server(("127.0.0.1", PORT + 49 + node))
    while True:
        threading.Thread(target=relay, args=(server.accept()[0], node), daemon=True).start()


def cut_only(*pairs: tuple[int, int]) -> None:
    global cut
    cut = {frozenset(pair) for pair in pairs}


def apart(*nodes: int) -> list[tuple[int, int]]:
    return [(node, other) for node in nodes for other in NODES if other not in nodes]


def call(node: int, path: str, body: object = None) -> tuple[int, Any]:
    link = http.client.HTTPConnection("127.0.0.1", PORT + node - 1, timeout=10)
    token = (FOLDER / "admin.token").read_text().strip()
    try:
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body),
                     {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        answer = link.getresponse()
        return answer.status, json.loads(answer.read())
    except (OSError, ValueError, http.client.HTTPException):
        return 0, None
    finally:
        link.close()


def ok(node: int, path: str, body: object = None) -> Any:
    answer = until(lambda: (got := call(node, path, body))[0] == 200 and got[1], 60)
    need(answer, f"{path} fails on node {node}")
    return answer


def are_ready(*nodes: int) -> bool:
    return all(status == 200 or "avoided" in str(body) for status, body in (call(node, "/health/ready") for node in nodes))


def clicks(count: int) -> list[dict[str, object]]:
    return [{"click_id": uuid.uuid4().hex, "advertiser_id": 1, "ad_id": 1, "event_time": START, "cost_micros": 1} for _ in range(count)]


def start(node: int) -> None:
    machine = FOLDER / f"node-{node}"
    (machine / "run").mkdir(0o700, exist_ok=True)
    running[node] = spawn([PROGRAM, "node", "--config", machine / "config"], ROOT / f"{node}.log", {"CLICKLEDGER_RUN_DIR": str(machine / "run")})


def kill(node: int) -> None:
    running[node].kill()
    running[node].wait()


def counts(holder: int, file: str, node: int) -> list[tuple[int, int]]:
    """Of the click shard's marks. A passed one has the node negated."""
    slots = struct.iter_unpack(">12xi16xqx23s", (FOLDER / f"node-{holder}/config/{file}.marks").read_bytes())
    return [(owner, count) for owner, count, shard in slots if abs(owner) == node and shard.startswith(b"click-0")]


def create() -> None:
    sets = [word for setting in ("memory.heap=384m", "memory.ids=64m", "shards=1", "ledger.shards=1") for word in ("--set", setting)]
    try:
        must("local", "up", "--dir", FOLDER, "--port", PORT, "--nodes", 5, "--manual-clock", START, *sets)
    finally:
        for pid in FOLDER.glob("node-*/pid"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid.read_text()), signal.SIGKILL)
    time.sleep(3)
    for node in NODES:
        path = FOLDER / f"node-{node}/config/node.properties"
        kept = [line for line in path.read_text().splitlines() if not line.startswith("peer.listen")]
        path.write_text("\n".join([*kept, f"peer.listen=127.0.0.1:{PORT + 69 + node}\n"]))
        threading.Thread(target=proxy, args=(node,), daemon=True).start()
        start(node)
    need(until(lambda: are_ready(*NODES), 120), "the nodes did not get ready")


def check() -> str | None:
    create()
    ok(1, "/v1/clicks", clicks(1))
    time.sleep(10)
    leader = next(shard["leader"] for shard in ok(1, "/v1/status")["shards"] if shard["shard"] == "click-0")
    first, second, new, moved = ((leader + step) % 5 + 1 for step in range(4))
    machine = FOLDER / f"node-{moved}"

    running[moved].send_signal(signal.SIGSTOP)
    cut_only((moved, first), (moved, second), (moved, new))
    time.sleep(0.3)
    shutil.copytree(machine, ROOT / "image", ignore=shutil.ignore_patterns("run"))
    running[moved].send_signal(signal.SIGCONT)
    # Each entry gets a sync of its own here, and the second host will fetch them in few.
    for _ in range(0 if CONTROL else 350):
        before = counts(moved, "progress", moved)
        call(leader, "/v1/clicks", clicks(1))
        if not until(lambda: counts(moved, "progress", moved) != before, 5, 0.01):
            break
    kill(moved)
    say("first host:", counts(moved, "progress", moved))

    cut_only(*apart(leader))
    machine.rename(ROOT / "first-host")
    (ROOT / "image").rename(machine)
    start(moved)
    need(until(lambda: are_ready(moved), 90), "the image did not get ready")
    say("second host:", counts(moved, "progress", moved))

    kill(new)
    for folder in "data", "run":
        shutil.rmtree(FOLDER / f"node-{new}" / folder)
    for name in "progress.marks", "peers.marks", "first.disks":
        (FOLDER / f"node-{new}/config" / name).unlink()
    cut_only(*apart(leader), (moved, new))
    start(new)
    # It can't join a shard that the moved node leads, so it may stay unready.
    until(lambda: are_ready(new), 45)
    time.sleep(3)
    say("the new machine holds:", counts(new, "peers", moved))

    cut_only(*apart(leader), *apart(new))
    confirmed = clicks(200)
    ok(first, "/v1/clicks", confirmed)
    kill(moved)
    shutil.rmtree(machine)
    (ROOT / "first-host").rename(machine)
    cut_only(*apart(first, second))
    time.sleep(3)
    start(moved)
    say("a write beside the first host:", until(lambda: call(leader, "/v1/clicks", clicks(1))[0] == 200, 45), counts(new, "peers", moved))

    cut_only()
    need(until(lambda: are_ready(*NODES), 120), "the nodes did not get ready again")
    lost = ok(first, "/v1/clicks", confirmed)["accepted"]
    return f"{lost} of 200 confirmed clicks were lost, and accepted again" if lost else None


main(check)
