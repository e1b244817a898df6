#!/usr/bin/env python3
"""A node repeats a backfill for 12 s, but a shard remembers a ticket for 6 s. Exits with 1 if new clicks are answered `duplicate`.

The node that takes it hears nothing for 8 s, or with --control for 3 s.
"""
import threading, time
from lib import *

with Cluster(3, None, {'shards': 1}, proxy=True) as C:
    old = int(time.time() * 1000) - 3 * DAY
    C.must('POST', '/v1/backfill?name=first', clicks('first', 1, old))
    leader = C.leaders()['click-0']
    node = next(i for i in C.ids if i not in (leader, C.leaders()['control-0']))
    C.net(cut=[[other, node] for other in C.ids if other != node])
    threading.Timer(3 if CONTROL else 8, lambda: C.net(heal=True)).start()
    status, answer = C.call(node, 'POST', '/v1/backfill?name=second', clicks('second', 100, old), timeout=20)
    print(status, {key: answer.get(key) for key in ('accepted', 'duplicate', 'retry')})
    verdict(answer['duplicate'], f"{answer['duplicate']} of 100 new clicks, sent once, were answered duplicate")
