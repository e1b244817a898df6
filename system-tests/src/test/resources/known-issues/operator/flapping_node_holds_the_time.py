#!/usr/bin/env python3
"""After a stop of an hour, one node of three hangs for 8 s in every 93, and live clicks still get `retry` after 15 minutes.

With --control it doesn't hang. It needs libfaketime, and takes 17 minutes."""
import glob
import signal
import threading
import time

from lib import CONTROL, ENV, Cluster, main, need, say, until


def hang_now_and_then(cluster: Cluster) -> None:
    while True:
        time.sleep(85)
        cluster.running[3].send_signal(signal.SIGSTOP)
        time.sleep(8)
        cluster.running[3].send_signal(signal.SIGCONT)


def confirms_live_clicks(cluster: Cluster) -> bool:
    now = time.time_ns() // 1_000_000
    clicks = [{"click_id": f"{now}-{number}", "advertiser_id": 17, "ad_id": 1, "event_time": now, "cost_micros": 1}
              for number in range(30)]
    return cluster.call("/v1/clicks", clicks)[0] == 200


def check() -> str | None:
    ENV.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="-1h",
               FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    cluster = Cluster(options=(), shards=3, ledger_shards=1).found()
    time.sleep(6)
    cluster.kill()
    del ENV["LD_PRELOAD"]
    cluster.start()
    need(until(lambda: cluster.call("/v1/clock")[0] == 200, 120), "the nodes did not start again")
    say("started again")
    if not CONTROL:
        threading.Thread(target=hang_now_and_then, args=(cluster,), daemon=True).start()
    if until(lambda: confirms_live_clicks(cluster), 16 * 60, 1):
        return None
    cluster.operator("clock")
    return "no live click was confirmed in 16 minutes"


main(check)
