"""After one lost answer, `credits send --apply` says that it credited nothing and exits with 0, though it entered every row.

A relay passes the first batch to the node, and ends the connection in place of the answer. With --control it loses nothing.
"""

import contextlib
import socket
import threading

from proxy_rig import CONTROL, PORT, PROXY_PORT, PROXY_URL, conclude, local_cluster, require, run

ROWS = 20


class Relay:
    def __init__(self, loses_an_answer: bool) -> None:
        self.loses_an_answer = loses_an_answer
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            client, node = self.listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
            for ends in (client, node), (node, client):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.loses_an_answer and b'{"accepted":' in data:
                    self.loses_an_answer = False
                    break
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def check() -> str | None:
    with local_cluster("--nodes", 1) as cluster:
        relay = Relay(loses_an_answer=not CONTROL)
        file = cluster.root / "credits.csv"
        rows = "".join(f"ticket-{number},17,100000000,goodwill,outage\n" for number in range(ROWS))
        file.write_text("credit_id,advertiser_id,amount_micros,kind,reason\n" + rows)
        report = require(run("credits", "send", file, "--apply", "--url", PROXY_URL))
        print(report, end="")
        assert not relay.loses_an_answer, "no answer was lost"
        assert len(cluster.call("/v1/credits")[1]["credits"]) == ROWS, "the credits were not entered"
        if "credited 2,000.0" in report or "are left out above" not in report:
            return None
        return "credits send leaves out of its sum the credits that it has just entered, after one lost answer"


if __name__ == "__main__":
    conclude(check)
