"""Eight senders each post 10,000 voids with a vendor's 40 scores, and repeat what is `retry`. Another token sends 5,000 clicks at a time.

With --control the same scores are nested in one field.
"""
import concurrent.futures
import http.client
import itertools
import json
import time

from lib import CONTROL, ENV, PORT, Cluster, main, say

SENDERS = 8
SECONDS = 40
SCORES = {f"feature_{number}_score": number for number in range(40)}


def check() -> str | None:
    ENV["CLICKLEDGER_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=4"
    cluster = Cluster(nodes=1, memory_heap="4g").found()
    ingest = cluster.ok("/v1/tokens", {"name": "ad-server", "role": "ingest"})["token"]

    def post(path: str, body: str, token: str) -> tuple[int, float]:
        """The status, and the seconds from the last byte to it."""
        link = http.client.HTTPSConnection("127.0.0.1", PORT, timeout=120, context=cluster.tls)
        link.request("POST", path, body, {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        sent = time.monotonic()
        status = link.getresponse().status
        link.close()
        return status, time.monotonic() - sent

    notes = {"notes": SCORES} if CONTROL else SCORES
    bodies = [json.dumps([{"verdict_id": "v", "click_id": f"c-{sender}-{number}", "action": "void", "reason": "bot", **notes}
                          for number in range(10_000)]) for sender in range(SENDERS)]
    end = time.monotonic() + SECONDS

    def send_voids(body: str) -> list[tuple[int, float]]:
        tries = [post("/v1/verdicts", body, cluster.token)]
        while tries[-1][0] != 200 and time.monotonic() < end:
            time.sleep(1)
            tries.append(post("/v1/verdicts", body, cluster.token))
        return tries

    with concurrent.futures.ThreadPoolExecutor(SENDERS) as pool:
        senders = [pool.submit(send_voids, body) for body in bodies]
        clicks = []
        for batch in itertools.count():
            clicks.append(post("/v1/clicks", json.dumps([{"click_id": f"live-{batch}-{number}", "advertiser_id": 17, "ad_id": 1, "event_time": cluster.now,
                                                         "cost_micros": 1_000_000} for number in range(5000)]), ingest))
            if all(sender.done() for sender in senders):
                break
            time.sleep(0.2)
    voids = [sender.result() for sender in senders]
    for name, tries in ("voids", sum(voids, [])), ("clicks", clicks):
        say(name, " ".join(f"{status}/{seconds:.1f}s" for status, seconds in tries))
    late = [seconds for _, seconds in sum(voids, clicks) if seconds > 5]
    stuck = sum(tries[-1][0] != 200 for tries in voids)
    return f"{len(late)} answers took up to {max(late):.1f} s, and {stuck} of {SENDERS} senders were never confirmed" if late else None


main(check)
