"""Behind a TCP load balancer, the Java client repeats its writes on the connection to a node that is cut off.

haproxy checks /health/ready every second, as the manual says. `import -` sends through it, and its node is then cut off from
its peers. The other two serve, and haproxy gives new connections only to them. With --control the node is killed as well,
which ends its connections. It needs haproxy.
"""

import contextlib
import json
import socket
import subprocess
import threading
import time
from typing import IO

from proxy_rig import CONTROL, NODES, PORT, PROGRAM, PROXY_PORT, PROXY_URL, Cluster
from proxy_rig import click, conclude, is_listening, local_cluster, proxy, require, run, until

PATIENCE_S = 45
CUT_NODE = 3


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
    servers = "".join(f"  server n{node} 127.0.0.1:{PORT + node - 1} check inter 1s\n" for node in (CUT_NODE, 1, 2))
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


def write_clicks(to: IO[str], prefix: str, count: int) -> None:
    to.writelines(json.dumps(click(f"{prefix}-{number}")) + "\n" for number in range(count))
    to.flush()


def send_across_the_cut(cluster: Cluster, links: PeerLinks, sender: IO[str]) -> str | None:
    write_clicks(sender, "before", 100)
    assert until(lambda: cluster.counted() == 100, 30), "the first clicks were not counted"
    links.is_cut = True
    if CONTROL:
        cluster.kill(CUT_NODE)
    assert until(lambda: cluster.call("/health/ready", node=CUT_NODE)[0] != 200, 30), "the node stays ready"
    time.sleep(5)

    file = cluster.root / "one.ndjson"
    file.write_text(json.dumps(click("of-a-new-sender")) + "\n")
    require(run("import", file, "--url", PROXY_URL, timeout_s=30))
    print("a new sender's click was confirmed through the balancer")

    write_clicks(sender, "after", 1)
    if until(lambda: cluster.counted() == 102, PATIENCE_S):
        return None
    assert cluster.counted() == 101, "the majority does not serve"
    return f"the client stays on a cut-off node behind a TCP balancer: nothing was confirmed in {PATIENCE_S} s"


def check() -> str | None:
    with local_cluster() as cluster:
        links = PeerLinks(cluster)
        assert until(lambda: cluster.call("/health/ready", node=CUT_NODE)[0] == 200, 30), "the node is not ready"
        words = [PROGRAM, "import", "-", "--url", PROXY_URL]
        with balancer(cluster), subprocess.Popen(words, stdin=subprocess.PIPE, text=True) as sender:
            try:
                assert sender.stdin
                return send_across_the_cut(cluster, links, sender.stdin)
            finally:
                sender.kill()


if __name__ == "__main__":
    conclude(check)
