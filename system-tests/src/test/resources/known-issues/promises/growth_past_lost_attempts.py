#!/usr/bin/env python3
"""A cluster that has lost one file of a sealed day goes on sealing. It must still do so after a growth, or the growth must wait.

The node loses one of an old day's two files of attempts, and a second node is added with a click shard.
Each day has voids of clicks in the other file.
With --control no file is lost."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "operator"))
from lib import CONTROL, DAY_MS, START, Cluster, main, millis, must, need, say, until  # noqa: E402


def unsealed(cluster: Cluster) -> list[object]:
    return [day for day in cluster.ok("/v1/periods")["periods"] if day["state"] != "sealed" and millis(day["cut"]) <= cluster.now]


def live_a_day(cluster: Cluster, voided: range) -> bool:
    """Gives whether the day before was sealed."""
    cluster.ok("/v1/verdicts", [{"verdict_id": "bots", "click_id": f"kept-{number}", "action": "void", "event_time": millis(START)}
                                for number in voided])
    cluster.move_clock(DAY_MS)
    return until(lambda: not unsealed(cluster), 45)


def check() -> str | None:
    cluster = Cluster(nodes=1, shards=1, ledger_shards=1, replicas=1, segment_rows=3000).found()
    cluster.send_clicks("lost", 3000)
    need(until(lambda: any(cluster.data(1).glob("click-0/files/attempts-*")), 30), "no file")
    cluster.send_clicks("kept", 2000)
    for day in range(5):
        need(live_a_day(cluster, range(day, day + 1)), "no seal")
    cluster.kill()
    if not CONTROL:
        min(cluster.data(1).glob("click-0/files/attempts-click-0-*")).unlink()
    cluster.start()
    cluster.await_ready()
    need(live_a_day(cluster, range(5, 6)), "the loss alone stops the seals")
    say("a further day was sealed")

    must("nodes", "add", f"127.0.0.1:{cluster.ports[2]}", "--out", cluster.config(2), "--shards", 2, "--no-wait", "--dir", cluster.admin)
    cluster.place(2)
    cluster.start(2)
    say("it has grown:", until(lambda: cluster.ok("/v1/nodes")["settled"], 60), cluster.ok("/v1/nodes")["shards"])
    if live_a_day(cluster, range(10, 20)):
        return None
    say(unsealed(cluster)[0])
    return "no day is sealed after the growth"


main(check)
