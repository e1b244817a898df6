#!/usr/bin/env python3
"""A drained node deletes the only copy of a lost history, uncompared, if the sync of one folder is slow.

Node 1 alone has 400 confirmed clicks, after a wrong `nodes trust`. It is drained while it is away. When it returns, each sync of
`log.dropped` takes 1 s, which needs strace. It is a race, so the return is tried up to three times.
The control leaves the delay out.
"""
import shutil

from lib import CONTROL, HOUR_MS, PROGRAM, Cluster, main, must, need, say, until

TRIES = 3
CLICKS = 400
SYNC_MICROS = 1_000_000


def with_slow_syncs(cluster: Cluster) -> list[object]:
    return ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", cluster.data(1) / "click-0/log.dropped",
            "-e", "trace=fsync", "-e", f"inject=fsync:delay_exit={SYNC_MICROS}", PROGRAM]


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1).found()
    cluster.kill(3)
    with cluster.paused():
        cluster.take_image(2)
    cluster.send_clicks("confirmed", CLICKS)
    cluster.kill()

    cluster.put_back(2)
    cluster.start(2, 3)
    is_doubted = lambda: "nodes trust" in str(cluster.call("/v1/health", node=3)[1])
    need(until(is_doubted, 90), "node 2 is not in doubt")
    cluster.operator("nodes", "trust", 2)
    cluster.await_ready()
    cluster.move_clock(HOUR_MS)
    must("nodes", "add", f"127.0.0.1:{cluster.ports[4]}", "--no-wait", "--out", cluster.config(4), "--dir", cluster.admin)
    cluster.place(4)
    cluster.start(4)
    must("nodes", "drain", 1, "--dir", cluster.admin)

    for tries_left in reversed(range(TRIES)):
        cluster.take_image(1)
        cluster.start(1, launcher=[] if CONTROL else with_slow_syncs(cluster))
        shard = cluster.data(1) / "click-0"
        need(until(lambda: not any(any(shard.glob(logs)) for logs in ("log", "log.retired", "log.dropped/*")), 120),
             "node 1 keeps its replica")
        if not tries_left or not any(shard.glob("log.aside/*")):
            break
        say("the log was compared in time; node 1 returns once more")
        cluster.kill(1)
        shutil.rmtree(cluster.dir / "replaced")
        cluster.put_back(1)
    code, _ = cluster.operator("set-aside", "resend")
    counted = cluster.counted()
    if counted == CLICKS:
        return None
    left = list(cluster.data(1).glob("click-*/log*/*"))
    need(not left, f"only {counted} clicks count, but node 1 still has {left}")
    return f"a dropped log was deleted before it was compared: resend exits with {code}, and {counted} of {CLICKS} confirmed clicks are left"


main(check)
