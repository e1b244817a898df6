"""After an upgrade with all nodes stopped, `upgrade status` says that the nodes can go back. The old release refuses their folders.

$PREVIOUS is the `clickledger` of 0.2.0, or of a build that writes format version 1.
With --control it is that of 0.3.0, to which a node can go back.
"""
import os

from lib import PROGRAM, Cluster, main, say, until


def check() -> str | None:
    previous = os.environ["PREVIOUS"]
    cluster = Cluster(nodes=1, program=previous)
    cluster.start()
    cluster.await_ready()
    cluster.send_clicks("old", 10)
    cluster.kill()

    cluster.program = PROGRAM
    cluster.start()
    cluster.await_ready()
    cluster.operator("status", "--wait")
    promised = "can go back" in cluster.operator("upgrade", "status")[1]
    cluster.send_clicks("new", 10)
    cluster.kill()

    cluster.program = previous
    cluster.start()
    until(lambda: cluster.running[1].poll() is not None or cluster.is_ready(), 90)
    serves = cluster.is_ready() and cluster.counted() == 20
    say("the old release's last line:", cluster.log(1).splitlines()[-1])
    return "the node can't go back, though `upgrade status` said so" if promised and not serves else None


main(check)
