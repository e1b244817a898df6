#!/usr/bin/env python3
"""While a new leader reads a stuck id's attempts, it refuses the clicks of other tokens that share a message with that id.

The id has 6 million attempts, a backfilled one, and a void that waits. The control sends that one attempt as an ordinary one.
"""
import collections
import http.client
import json
import random
import threading
import time
import uuid

from lib import CONTROL, ENV, Cluster, main, must, need, say

STUCK_ID = "00000000-0000-0000-0000-000000000000"
SECONDS = 15


def click(click_id: str) -> dict[str, object]:
    return {"click_id": click_id, "advertiser_id": 17, "ad_id": 1, "event_time": int(time.time() * 1000), "cost_micros": 1}


class Senders:
    """Each has a connection, and repeats one click until it is confirmed."""

    def __init__(self, cluster: Cluster, token: str, count: int, click_id: str | None) -> None:
        self.answers: collections.Counter[int] = collections.Counter()
        self.waits: list[float] = []
        self.refused_for_search = 0
        self.threads = [threading.Thread(target=self.send, args=(cluster, token, click_id), daemon=True) for _ in range(count)]
        for thread in self.threads:
            thread.start()

    def send(self, cluster: Cluster, token: str, click_id: str | None) -> None:
        link = http.client.HTTPSConnection("127.0.0.1", cluster.ports[1], timeout=60, context=cluster.tls)
        end = time.monotonic() + SECONDS
        while (began := time.monotonic()) < end:
            body, status = json.dumps(click(click_id or str(uuid.uuid4()))), 0
            while status != 200:
                time.sleep(random.random() / 5)
                link.request("POST", "/v1/clicks", body, {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
                answer = link.getresponse()
                status, text = answer.status, answer.read()
                self.answers[status] += 1
                self.refused_for_search += b"still searching" in text
            self.waits.append(time.monotonic() - began)


def check() -> str | None:
    ENV["CLICKLEDGER_JAVA_OPTIONS"] = ""
    cluster = Cluster(nodes=1, options=(), shards=1, memory_heap="1g").found()
    token = max(must("token", "create", "other", "--role", "ingest", "--dir", cluster.admin).split(), key=len)
    row = click(STUCK_ID)
    for _ in range(60):
        cluster.ok("/v1/clicks", [row] * 100_000)
    cluster.ok("/v1/verdicts", {"verdict_id": "v", "click_id": STUCK_ID, "action": "void", "advertiser_id": 18})
    cluster.ok("/v1/clicks" if CONTROL else "/v1/backfill?name=outage", row)
    cluster.kill()
    cluster.start()
    cluster.await_ready()
    cluster.ok("/v1/clicks", click("the node serves again"))

    others = Senders(cluster, token, 20, None)
    time.sleep(3)
    stuck = Senders(cluster, cluster.token, 100, STUCK_ID)
    for thread in others.threads + stuck.threads:
        thread.join(60)
    need(others.waits, others.answers)
    say(f"the other token's answers: {dict(others.answers)}; its longest wait: {max(others.waits):.1f} s")
    if not others.refused_for_search:
        return None
    return f"the search for a stuck id refuses another token's clicks: {others.refused_for_search} times, for up to {max(others.waits):.0f} s"


main(check)
