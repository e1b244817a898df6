#!/usr/bin/env python3
"""One node's link to the bucket gets slow amid its backup, and the lead moves. The new leader's link is sound, but no snapshot comes.

With --control the nodes run $PREVIOUS, which is 0.4.0. It needs `minio`."""
import contextlib
import os
import re
import signal
import socket
import threading
import time

from lib import CONTROL, PORT, PROGRAM, ROOT, Cluster, main, need, say, spawn, until

MINIO_PORT = PORT + 80
delay_s = {1: 0, 2: 0, 3: 0}
openers: list[int] = []


def pipe(source: socket.socket, sink: socket.socket, node: int | None) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if node and data[:4] in (b"GET ", b"PUT ", b"HEAD", b"POST", b"DELE"):
                if data.startswith(b"PUT /bills/x/lock"):
                    openers.append(node)
                time.sleep(delay_s[node])
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def link_to_bucket(node: int) -> None:
    server = socket.create_server(("127.0.0.1", MINIO_PORT + node))
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", MINIO_PORT))
        except OSError:
            near.close()
            continue
        for ends in (near, far, node), (far, near, None):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def newest() -> int:
    return max((int(path.stem) for path in ROOT.glob("minio/bills/x/*.snapshot")), default=0)


def leader(cluster: Cluster) -> int:
    return max((int(term), node) for node in cluster.ids for term in re.findall(r"control-0 leads in term (\d+)", cluster.log(node)))[1]


def check() -> str | None:
    (ROOT / "minio/bills").mkdir(parents=True)
    (ROOT / "keys").write_text("[default]\naws_access_key_id = testkey\naws_secret_access_key = testsecret123\n")
    spawn(["minio", "server", "--quiet", "--address", f"127.0.0.1:{MINIO_PORT}", "--certs-dir", ROOT / "certs", ROOT / "minio"], ROOT / "minio.log",
          {"MINIO_ROOT_USER": "testkey", "MINIO_ROOT_PASSWORD": "testsecret123", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"})
    cluster = Cluster(program=os.environ["PREVIOUS"] if CONTROL else PROGRAM, options=(), backup_interval="10s")
    for node in cluster.ids:
        threading.Thread(target=link_to_bucket, args=(node,), daemon=True).start()
        cluster.set(node, backup_url=f"s3://bills/x?endpoint=http://127.0.0.1:{MINIO_PORT + node}&credentials={ROOT / 'keys'}")
    cluster.found()
    need(until(newest, 150), "no first snapshot")

    openers.clear()
    need(until(lambda: leader(cluster) in openers, 90, 0.01), "no second backup")
    slow = leader(cluster)
    delay_s[slow] = 5
    cluster.running[slow].send_signal(signal.SIGSTOP)
    time.sleep(4)
    cluster.running[slow].send_signal(signal.SIGCONT)
    before = newest()
    cluster.operator("nodes", "drain", slow)
    need(leader(cluster) != slow, "the lead did not move")
    say("node", slow, "is slow, and node", leader(cluster), "leads")
    if until(lambda: newest() > before + 1, 150):
        say("two new snapshots came")
        return None
    cluster.operator("status")
    say("new snapshots:", newest() - before)
    cluster.kill(slow)
    need(until(lambda: newest() > before, 90), "no snapshot came without the slow node either")
    return f"node {slow} no longer led, but held all backups up until it was stopped"


main(check)
