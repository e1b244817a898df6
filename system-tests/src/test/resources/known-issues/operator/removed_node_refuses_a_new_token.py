#!/usr/bin/env python3
"""A drained node is removed during a pause of a few seconds, and a token is made. The node then answers it with 401.

With --control it is paused and stays."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, main, need, say, until


def check() -> str | None:
    cluster = Cluster(4, replicas=3, shards=1, ledger_shards=1).found()

    def set_duty(duty: str) -> None:
        cluster.ok("/v1/nodes/4/duty", {"duty": duty, "version": cluster.ok("/v1/nodes")["version"]})

    set_duty("drained")
    need(until(lambda: cluster.ok("/v1/nodes")["settled"], 90), "node 4 was not drained")
    time.sleep(5)
    cluster.ok("/v1/tokens", {"name": "first", "role": "operator"})
    cluster.running[4].send_signal(signal.SIGSTOP)
    if not CONTROL:
        set_duty("leaving")
        need(until(lambda: len(cluster.ok("/v1/nodes")["nodes"]) == 3, 30), "node 4 was not removed")
        time.sleep(1)
    made = cluster.ok("/v1/tokens", {"name": "new", "role": "operator"})
    with ThreadPoolExecutor(8) as pool:
        calls = [pool.submit(cluster.call, "/v1/whoami", node=4, token=made["token"]) for _ in range(8)]
        time.sleep(0.2)
        cluster.running[4].send_signal(signal.SIGCONT)
    answers = [call.result()[0] for call in calls]
    say("unreached:", made["unreached_nodes"], "node 4 answers:", answers)
    return "node 4 answered a new token with 401" if 401 in answers else None


main(check)
