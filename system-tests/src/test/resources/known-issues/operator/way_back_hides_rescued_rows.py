#!/usr/bin/env python3
"""A node that goes back to 0.3.0 forgets its rows of a lost history: `status` is healthy, and the day seals without them.

Under 0.3.0, node 1 has rescued 300 confirmed clicks, and waits for the cluster time to reach them. It is upgraded, and goes back.
The control restarts it with 0.3.0 instead. With --stay it stays upgraded, and resends. $PREVIOUS is the launcher of 0.3.0.
"""
import os
import sys

from lib import CONTROL, DAY_MS, HOUR_MS, PROGRAM, Cluster, main, need, run, say, until

CLICKS = 300


def check() -> str | None:
    previous = os.environ["PREVIOUS"]
    cluster = Cluster(program=previous, shards=1)
    cluster.start()
    cluster.await_ready()
    cluster.kill(3)
    with cluster.paused():
        cluster.take_image(2)
    cluster.move_clock(2 * HOUR_MS)
    cluster.send_clicks("confirmed", CLICKS)
    need(cluster.counted() == CLICKS, "the clicks were not counted")
    cluster.kill()

    cluster.put_back(2)
    cluster.start(2, 3)
    cluster.await_ready()
    cluster.move_clock(-HOUR_MS)
    cluster.kill()  # An election at the later time makes this history the one that wins.
    cluster.start(2, 3)
    cluster.await_ready()
    cluster.start(1)
    need(until(lambda: list(cluster.data(1).glob("click-0/rescued/*")), 60), "node 1 has rescued nothing")
    cluster.await_ready()

    def restart_with(program: str) -> None:
        cluster.kill(1)
        cluster.start(1, launcher=[program])
        cluster.await_ready()

    restart_with(previous if CONTROL else PROGRAM)
    on_node_1 = ["--dir", cluster.admin, "--url", f"https://127.0.0.1:{cluster.ports[1]}"]
    if "--stay" in sys.argv:
        cluster.move_clock(2 * HOUR_MS)
        say(*run("set-aside", "resend", *on_node_1))
    elif not CONTROL:
        say(*run("set-aside", "list", *on_node_1))
        restart_with(previous)
    cluster.move_clock(2 * HOUR_MS)
    until(lambda: cluster.counted() == CLICKS, 10, 1)
    status, _ = cluster.operator("status")
    cluster.move_clock(DAY_MS)
    need(until(lambda: cluster.ok("/v1/periods/2027-03-01")["state"] == "sealed", 90), "the day is not sealed")
    code, invoice = cluster.call("/v1/periods/2027-03-01/invoices/17")
    need(code in (200, 404), invoice)
    billed = invoice["clicks"] if code == 200 else 0
    if billed == CLICKS:
        return None
    return f"the way back to 0.3.0 hides rescued rows: status exits with {status}, and {billed} of {CLICKS} confirmed clicks are billed"


main(check)
