#!/usr/bin/env python3
"""phases.py FOLDER RUN: where a run's time went, from each server's timeline.xz, and from seal.xz if one machine has that.

FOLDER has each machine's results in a folder of its own. A phase's times count from its start, and its shares end at its 90%.
"""
import datetime, json, lzma, math, re, sys
from pathlib import Path
from statistics import median

folder, run = Path(sys.argv[1]), sys.argv[2]
machines = {file.parent: json.loads(file.read_text()) for file in folder.glob(f'*/{run}.machine')}
lines = lambda file: [json.loads(line) for line in lzma.open(file) if line.endswith(b'\n')]
nodes = {machine['me'] + 1: lines(home / 'timeline.xz') for home, machine in machines.items() if machine['server']}
first = next(iter(machines.values()))
begin, end = first['begin'] - int(first['run']['warm']), first['begin'] + int(first['run']['seconds'])


def figures(sample, name):
    return {key.split('"')[1]: value for key, value in sample['metrics'].items() if key.startswith(name + '{shard')}


def cores(node, since, until):
    """The shares of one machine's cores. Time on a core outside the node is nearly all the network's tunnel."""
    a, b = (min(nodes[node], key=lambda sample: abs(sample['at'] - moment)) for moment in (since, until))
    grew = lambda *keys: sum(b[key] - a[key] for key in keys)
    ran = lambda kinds, place=0: sum(times[place] - a['threads'].get(kind, (0, 0))[place] for kind, times in b['threads'].items() if re.match(kinds, kind))
    busy, own = grew('user', 'nice', 'system', 'irq', 'softirq'), grew('node_user', 'node_system')
    whole, seconds = busy + grew('idle', 'iowait', 'stolen'), b['at'] - a['at']
    if not whole:
        return None
    shares = dict(computing=own - ran('peer|blocking'), sending=ran('peer'), tunnel=busy - own, disk=ran('blocking') + grew('iowait'),
                  host=grew('stolen'), idle=grew('idle'), of_which_recount=ran('recount'))
    return ({key: 100 * value / whole for key, value in shares.items()} | {key: grew(key) / seconds for key in ('in_mb', 'out_mb', 'written_mb', 'read_mb')}
            | dict(disk_busy=100 * grew('disk_busy') / seconds, queued_threads=ran('', 1) / seconds))


def show(shares):
    return '  '.join(f'{key} {value:.1f}' for key, value in shares.items())


def phase(title, since, finished, last=4):
    """finished has, for each shard or machine, when it ended and on which node."""
    order = sorted(finished, key=finished.get)
    half, most, all_ = (finished[order[math.ceil(share * len(order)) - 1]][0] - since for share in (0.5, 0.9, 1))
    print(f'{title}: of {len(order)}, half {half:.1f} s, 90% {most:.1f}, the last {all_:.1f}')
    each = list(filter(None, (cores(node, since, since + most) for node in nodes)))
    if each:
        print('  all:', show({key: sum(shares[key] for shares in each) / len(each) for key in each[0]}))
    for name in order[-last:]:
        at, node = finished[name]
        print(f'  {name} at {at - since:.1f} on node {node}:', show(cores(node, since, at) or {}))


def reached(name, enough):
    """When the first replica of each shard had enough of a figure."""
    found = {}
    for node, samples in nodes.items():
        for sample in samples:
            for shard, value in figures(sample, name).items():
                if enough(shard, value):
                    found[shard] = min(found.get(shard, (math.inf,)), (sample['at'], node))
    return found


totals = {}
for sample in (sample for samples in nodes.values() for sample in samples if sample['at'] < end + 12):
    for shard, value in figures(sample, 'shard_attempts_total').items():
        totals[shard] = max(totals.get(shard, 0), value)
phase('Confirm', begin, reached('shard_attempts_total', lambda shard, value: value >= totals[shard] - 100))
phase('Publish, after the load', end, reached('ledger_watermark_timestamp_seconds', lambda _, value: value >= end))
for file in folder.glob('*/seal.xz'):
    polls = [poll for poll in lines(file) if poll['period']]
    cut = datetime.datetime.fromisoformat(polls[-1]['period']['cut']).timestamp()
    running, waiting = {}, {}
    for poll in polls:
        for step in poll['period'].get('waiting_for', []):
            if found := re.match(r'the recount of (click-\d+) .*?node (\d+)', step):
                running[found[1]] = poll['at'], int(found[2])
                if 'archived only' in step:
                    waiting[found[1]] = running[found[1]]
    phase('Archive the last segment, after the cut', cut, waiting)
    phase('Recount, after the cut', cut, running, last=6)
    print('  recounts by node:', sorted((node, sum(each[1] == node for each in running.values())) for node in nodes if sum(each[1] == node for each in running.values()) != 1))
    print(f"{polls[-1]['period']['state']} {polls[-1]['at'] - cut:.1f} s after the cut, {polls[-1]['at'] - begin:.1f} after the first click:", polls[-1]['period'].get('recount'))
print('Median machine, timed part of the load:', show({key: median(cores(node, first['begin'], end)[key] for node in nodes if cores(node, first['begin'], end)) for key in cores(min(nodes), first['begin'], end)}))
