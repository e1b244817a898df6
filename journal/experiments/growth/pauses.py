#!/usr/bin/env python3
"""pauses.py NODE_LOG...: the ms from each fence to the first replica's end of each step, in a traced growth from three shards."""
import collections, sys
from statistics import median

Event = collections.namedtuple('Event', 'ms shard step detail')
OF_PARENT = 'archive-written archive-copied checked listed stored'.split()
OF_CHILD = 'child-asked open-logged born answered'.split()

lines = (line.rstrip('\n').split(' ', 4) for log in sys.argv[1:] for line in open(log) if line.startswith('TRACE'))
events = sorted(Event(int(line[1]) / 1000, *line[2:]) for line in lines if len(line) == 5)
fences = {}
for event in events:
    if event.step == 'fence':
        fences.setdefault((event.shard, event.detail), event)

print('rows', *OF_PARENT, *OF_CHILD, 'slowest-write')
table = []
for number, fence in enumerate(fences.values(), 3):
    child = f'click-{number}'
    near = [event for event in events if 0 <= event.ms - fence.ms < 1500 and event.shard in (fence.shard, child)]
    steps = [(fence.shard, step) for step in OF_PARENT] + [(child, step) for step in OF_CHILD]
    ends = [next((round(event.ms - fence.ms) for event in near if (event.shard, event.step) == step), None) for step in steps]
    if None not in ends:
        table.append([int(fence.detail), *ends, max((int(event.detail) for event in near if event.step == 'slow'), default=0)])
        print(*table[-1])
print(*(round(median(column)) for column in zip(*table)), f'is the median of {len(table)} under load')
