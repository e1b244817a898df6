#!/usr/bin/env python3
"""A cluster that has lost one file of a sealed day goes on sealing. It must still do so after a growth, or the growth must wait.

The node loses the archive file of an old day's verdicts, and a second node is added with a click shard. Each day has voids of new clicks.
With --control no file is lost."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "operator"))
from lib import CONTROL, DAY_MS, Cluster, main, millis, must, need, say, until  # noqa: E402


def unsealed(cluster: Cluster) -> list[object]:
    return [day for day in cluster.ok("/v1/periods")["periods"] if day["state"] != "sealed" and millis(day["cut"]) <= cluster.now]


def live_a_day(cluster: Cluster, name: str) -> bool:
    """Gives whether the day before was sealed."""
    cluster.send_clicks(name, 100)
    cluster.ok("/v1/verdicts", [{"verdict_id": "bots", "click_id": f"{name}-{number}", "action": "void"} for number in range(20)])
    cluster.move_clock(DAY_MS)
    return until(lambda: not unsealed(cluster), 60)


def check() -> str | None:
    cluster = Cluster(nodes=1, shards=1, ledger_shards=1, replicas=1).found()
    for day in range(6):
        need(live_a_day(cluster, f"before{day}"), "no seal")
    cluster.kill()
    if not CONTROL:
        min(cluster.data(1).glob("click-0/files/verdicts-click-0-*")).unlink()
    cluster.start()
    cluster.await_ready()
    need(live_a_day(cluster, "lacking"), "the loss alone stops the seals")
    say("a further day was sealed")

    must("nodes", "add", f"127.0.0.1:{cluster.ports[2]}", "--out", cluster.config(2), "--shards", 2, "--no-wait", "--dir", cluster.admin)
    cluster.place(2)
    cluster.start(2)
    say("it has grown:", until(lambda: cluster.ok("/v1/nodes")["settled"], 60), cluster.ok("/v1/nodes")["shards"])
    if live_a_day(cluster, "after"):
        return None
    say(unsealed(cluster)[0])
    return "no day is sealed after the growth"


main(check)
