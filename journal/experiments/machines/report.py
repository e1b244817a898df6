#!/usr/bin/env python3
"""report.py FOLDER [PATTERN [each]]: sums up the runs in FOLDER, which has each machine's results in a folder of its own."""
import collections, json, re, sys
from pathlib import Path
from statistics import mean, median


def spread(values, form='.2f'):
    values = list(values)
    return f'{median(values):{form}} ({max(values):{form}})' if values else 'none'


def tail(times):
    times = sorted(times)
    return f'{times[len(times) // 2]:.1f} / {times[len(times) * 99 // 100]:.1f}' if times else 'none'


def print_machines(title, machines):
    rates = '  '.join(f"{key} {spread((mean(second[key] for second in m['seconds']) for m in machines), '.2f' if key in ('busy', 'stolen') else '.0f')}"
                      for key in machines[0]['seconds'][0])
    print(f"  {title}: process {spread(sum(kind[0] for kind in m['threads'].values()) for m in machines)}  {rates}")
    print(f"    round trip {tail(t for m in machines for t in m['round_trips'])}  sync {tail(t for m in machines for t in m['syncs'])}")
    kinds = {kind: [mean(m['threads'].get(kind, (0, 0, 0))[place] for m in machines) for place in range(3)]
             for kind in {kind for m in machines for kind in m['threads']}}
    busiest = sorted(kinds.items(), key=lambda entry: -entry[1][0])[:8]
    print('    cores+queued/turns: ' + '  '.join(f'{kind} {ran:.2f}+{waited:.2f}/{turns:.0f}' for kind, (ran, waited, turns) in busiest if ran >= 0.01))


def print_loads(loads, expected):
    phases = [load['phases'][-1] for load in loads]
    times = {key: spread((phase['confirmation'][key + '_ms'] for phase in phases), '.0f') for key in ('p50', 'p99', 'max')}
    print(f"  {len(loads)} of {expected} generators: {sum(phase['confirmed'] / phase['seconds'] for phase in phases):,.0f}/s  "
          + '  '.join(f'{key} {value}' for key, value in times.items())
          + f"  gap {spread((phase['longest_gap_ms'] for phase in phases), '.0f')}  refused {sum(phase['refused_attempts'] for phase in phases)}"
          + f"  resent {sum(phase['resent_requests'] for phase in phases)}")
    for load, phase in zip(loads, phases):
        if load.get('check'):
            p99 = {key: round((phase.get(key) or {}).get('p99_ms', -1)) for key in ('reads', 'freshness', 'verdict_confirmation')}
            print(f"  p99 of {p99}  reads' p50 {(phase['reads'] or {}).get('p50_ms')}  failed reads {phase['failed_reads']}  check {json.dumps(load['check'])[:260]}")


def total(figures, pattern):
    return sum(value for name, value in figures.items() if re.search(pattern, name))


def print_each(servers):
    for m in sorted(servers, key=lambda m: m['me']):
        busy, stolen = (mean(second[key] for second in m['seconds']) for key in ('busy', 'stolen'))
        requests, seconds, quick = (total(m['counted'], 'duration_seconds_' + part) for part in ('count.*/v1/clicks"', 'sum.*/v1/clicks"', 'bucket(?=.*/v1/clicks").*le="0.05"'))
        print(f"    {m['me']:2} busy {busy:.2f} stolen {stolen:.2f} leads {total(m['gauges'], 'replica_leading.*click'):.0f}"
              f" computes {total(m['gauges'], 'replica_computing.*click'):.0f}+{total(m['gauges'], 'replica_computing.*ledger'):.0f}"
              f" requests {requests / len(m['seconds']):.0f} took {1000 * seconds / max(1, requests):.0f}, {1 - quick / max(1, requests):.1%} over 50"
              f" round trip {tail(m['round_trips'])} sync {tail(m['syncs'])}")


runs = collections.defaultdict(list)
for file in Path(sys.argv[1]).glob('*/*.machine'):
    if re.search(sys.argv[2] if len(sys.argv) > 2 else '', file.stem):
        runs[file.stem].append(json.loads(file.read_text()) | dict(file=file))
print('The median machine or generator, with the worst in brackets; a second; times in ms, as p50 / p99.')
for name, machines in sorted(runs.items(), key=lambda run: run[1][0]['begin']):
    print(name, machines[0]['begin'], *(machines[0]['run'][key] for key in ('rate', 'way', 'fault', 'options')))
    generators = [m for m in machines if not m['server']]
    print_loads([json.loads(text[text.index('{'):]) for text in (m['file'].with_suffix('.load').read_text() for m in generators) if '{' in text], len(generators))
    print_machines('servers', [m for m in machines if m['server']])
    print_machines('generators', generators)
    if len(sys.argv) > 3:
        print_each([m for m in machines if m['server']])
