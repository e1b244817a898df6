"""A node that still exchanges heartbeats with the control shard's node, and nothing else, honours a revoked token past the minute.

Two nodes have one replica of each shard, and a relay holds back their other connections. With --control it holds back the
heartbeats too. The cluster is a local one, whose plain traffic the relay can tell apart.
"""
import contextlib
import http.client
import json
import socket
import threading
import time
from typing import Any

from lib import CONTROL, PORT, PROGRAM, ROOT, main, must, need, run, say, spawn

FOLDER = ROOT / "c"
WAIT_S = 90
is_cut = threading.Event()


def pump(source: socket.socket, target: socket.socket, may_pass: bool) -> None:
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            while is_cut.is_set() and not may_pass:
                time.sleep(0.2)
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def relay(caller: socket.socket, port: int) -> None:
    """A connection carries one lane, which its first request tells."""
    with contextlib.suppress(OSError), caller, socket.create_connection(("127.0.0.1", port)) as called:
        length = caller.recv(4, socket.MSG_WAITALL)
        called.sendall(length + caller.recv(int.from_bytes(length, "big"), socket.MSG_WAITALL))
        may_pass = b"net.heartbeat" in caller.recv(1 << 16, socket.MSG_PEEK) and not CONTROL
        threading.Thread(target=pump, args=(called, caller, may_pass), daemon=True).start()
        pump(caller, called, may_pass)


def accept(listener: socket.socket, port: int) -> None:
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0], port), daemon=True).start()


def start_behind_relays() -> None:
    try:
        must("local", "up", "--dir", FOLDER, "--port", PORT, "--nodes", 2, "--set", "replicas=1", "--set", "memory.heap=512m", "--set", "memory.ids=64m")
    finally:
        run("local", "down", "--dir", FOLDER)
    for node in 1, 2:
        file = FOLDER / f"node-{node}/config/node.properties"
        others = [line for line in file.read_text().splitlines() if not line.startswith("peer.listen")]
        file.write_text("\n".join([*others, f"peer.listen=127.0.0.1:{PORT + 69 + node}\n"]))
        threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", PORT + 49 + node)), PORT + 69 + node), daemon=True).start()
        spawn([PROGRAM, "node", "--config", file.parent], ROOT / f"node-{node}.log", {})
    must("status", "--wait", "--dir", FOLDER)


def post(node: int, path: str, token: str, body: object) -> Any:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT + node - 1, timeout=20)) as link:
        link.request("POST", path, json.dumps(body), {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        return json.load(link.getresponse())


def check() -> str | None:
    start_behind_relays()
    admin = (FOLDER / "admin.token").read_text().strip()
    token = post(1, "/v1/tokens", admin, {"name": "vendor", "role": "fraud"})["token"]
    ids = [f"c{number}" for number in range(20)]
    clicks = [{"click_id": id, "advertiser_id": 17, "ad_id": 1, "event_time": int(time.time() * 1000), "cost_micros": 1} for id in ids]
    need(post(1, "/v1/clicks", admin, clicks).get("retry") == 0, "the clicks were not confirmed")
    is_cut.set()
    say(must("token", "revoke", "vendor", "--dir", FOLDER, "--url", f"http://127.0.0.1:{PORT}"))
    time.sleep(WAIT_S)
    answer = post(2, "/v1/verdicts", token, [{"verdict_id": "v", "click_id": id, "action": "void"} for id in ids])
    say(str(answer)[:200])
    return f"{WAIT_S} s after its revocation, the token voided {answer['accepted']} clicks" if answer.get("accepted") else None


main(check)
