"""Behind a TCP load balancer, a busy Java client keeps most of its connections to a node that is cut off.

haproxy checks /health/ready every second, and a client sends 1,000 clicks a second through it. Its node is then cut off from
its peers. Only clicks that are submitted over 40 s later are timed. With --control haproxy ends that node's connections.
It needs haproxy, and takes about two minutes.
"""

import contextlib
import socket
import subprocess
import threading
import time
from pathlib import Path

from proxy_rig import CONTROL, NODES, PORT, PROXY_PORT, PROXY_URL, Cluster
from proxy_rig import conclude, is_listening, local_cluster, proxy, require, run, until

CUT_NODE = 3
SETTLING_S = 40
TIMED_S = 40
LATE_MS = 3000

SENDER = """
import clickledger.client.*;

void main(String[] words) throws Exception {
    var client = ClickLedgerClient.to(words[0]).token(System.getenv("CLICKLEDGER_TOKEN")).open();
    for (int number = 0; ; Thread.sleep(5)) {
        long sentMs = System.currentTimeMillis();
        for (int i = 0; i < 5; i++) {
            client.submit(new Click("click-" + number++, 17, 1, Instant.now(), 250_000, null))
                    .thenAccept(_ -> IO.println(sentMs + " " + (System.currentTimeMillis() - sentMs)));
        }
    }
}
"""


class PeerLinks:
    """Relays the nodes' traffic among themselves, until one node's is held back."""

    def __init__(self, cluster: Cluster) -> None:
        self.is_cut = False
        cluster.kill()
        until(lambda: not any(is_listening(PORT + 49 + node) for node in NODES), 30)
        for node in NODES:
            file = cluster.dir / f"node-{node}/config/node.properties"
            others = [line for line in file.read_text().splitlines() if not line.startswith("peer.listen")]
            file.write_text("\n".join([*others, f"peer.listen=127.0.0.1:{PORT + 69 + node}\n"]))
            listener = socket.create_server(("127.0.0.1", PORT + 49 + node))
            threading.Thread(target=self.accept, args=(listener, node), daemon=True).start()
        cluster.up()

    def accept(self, listener: socket.socket, node: int) -> None:
        while True:
            threading.Thread(target=self.relay, args=(listener.accept()[0], node), daemon=True).start()

    def relay(self, caller: socket.socket, node: int) -> None:
        with contextlib.suppress(OSError, IndexError), caller:
            length = caller.recv(4, socket.MSG_WAITALL)
            hello = caller.recv(int.from_bytes(length, "big"), socket.MSG_WAITALL)
            ends = (hello.partition(b"fromNode")[2][0] % 16, node)
            with socket.create_connection(("127.0.0.1", PORT + 69 + node)) as called:
                called.sendall(length + hello)
                threading.Thread(target=self.pump, args=(called, caller, ends), daemon=True).start()
                self.pump(caller, called, ends)

    def pump(self, source: socket.socket, target: socket.socket, ends: tuple[int, int]) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while self.is_cut and CUT_NODE in ends:
                    time.sleep(0.1)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def balancer(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    """It prefers the node that will be cut off, so that the sender is certain to be there."""
    check = "check inter 1s" + (" on-marked-down shutdown-sessions" if CONTROL else "")
    servers = "".join(f"  server n{node} 127.0.0.1:{PORT + node - 1} {check}\n" for node in (CUT_NODE, 1, 2))
    file = cluster.root / "haproxy.cfg"
    file.write_text(f"""listen nodes
  bind 127.0.0.1:{PROXY_PORT}
  mode tcp
  balance first
  timeout connect 5s
  timeout client 50s
  timeout server 50s
  option httpchk GET /health/ready
{servers}""")
    return proxy("haproxy", "-db", "-f", file)


def check() -> str | None:
    with local_cluster() as cluster:
        links = PeerLinks(cluster)
        assert until(lambda: cluster.call("/health/ready", node=CUT_NODE)[0] == 200, 30), "the node is not ready"
        source, times = cluster.root / "Sender.java", cluster.root / "times"
        source.write_text(SENDER)
        java = require(run("--java-home")).strip() + "/bin/java"
        words = [java, "-Xmx256m", "-cp", Path("release/target/classpath").read_text().strip(), str(source), PROXY_URL]
        with balancer(cluster), times.open("w") as output, subprocess.Popen(words, stdout=output) as sender:
            try:
                assert until(lambda: cluster.counted() > 5000, 90), "the first clicks were not counted"
                links.is_cut = True
                from_ms = (time.time() + SETTLING_S) * 1000
                time.sleep(SETTLING_S + TIMED_S)
            finally:
                sender.kill()
        assert cluster.call("/health/ready", node=CUT_NODE)[0] == 503, "the node is not cut off"
        rows = [line.split() for line in times.read_text().splitlines()[:-1]]
    took_ms = [int(took) for sent, took in rows if int(sent) > from_ms]
    late = sum(took > LATE_MS for took in took_ms)
    print(f"{late} of {len(took_ms)} clicks took over {LATE_MS} ms, and the slowest {max(took_ms)} ms")
    return f"the client still uses the node {SETTLING_S} s after it was cut off" if late else None


if __name__ == "__main__":
    conclude(check)
