#!/usr/bin/env python3
"""A file of credentials is written anew during a restore, and for a second holds only the key's id. The restore ends.

In the control it is empty for that second.
"""
import threading

import bucket
from lib import CONTROL, PORT, ROOT, Cluster, main, must, need, run, say

KEYS = ROOT / "credentials"
FIRST_HALF = "[default]\naws_access_key_id=tester\n"
WHOLE = FIRST_HALF + "aws_secret_access_key=tester-secret\n"
URL = f"{bucket.URL}&credentials={KEYS}"
renewal_due = threading.Semaphore(0)


def renew_once(method: str, path: str, answer: bucket.Answer) -> bucket.Answer:
    if "attempts-" in path and renewal_due.acquire(blocking=False):
        KEYS.write_text("" if CONTROL else FIRST_HALF)
        threading.Timer(1, KEYS.write_text, [WHOLE]).start()
    return answer


def check() -> str | None:
    KEYS.write_text(WHOLE)
    bucket.start(renew_once)
    cluster = Cluster(nodes=1, ledger_shards=1).found()
    cluster.send_clicks("confirmed", 10)
    must("backup", "--dir", cluster.admin, "--out", URL)
    cluster.kill()

    renewal_due.release()
    code, text = run("restore", "--from", URL, "--dir", ROOT / "restored", "--nodes", 1, "--port", PORT + 10)
    need(not renewal_due.acquire(blocking=False), "the keys were not renewed")
    say(f"restore exits with {code}:", text[-300:])
    return "a renewal of the keys in two writes ends a restore" if code else None


main(check)
