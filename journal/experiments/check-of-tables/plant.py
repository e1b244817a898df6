#!/usr/bin/env python3
"""Shows that check.py catches errors: plants one at a time in a record, and expects more violations of a certain rule than without it.

  python3 plant.py run.pickle [PATTERN]       # A short record is quickest. Exits 1 if an error goes unseen. Those of budgets and columns need a record that has them.
"""
import concurrent.futures, json, os, re, subprocess, sys


def answer(kind, edit, statuses=(200,), late=False):
    """Edits the first answer of a kind, from the middle of the record on, for which `edit` returns something."""
    def plant(run):
        H = run['history']
        for n in [*range(len(H) // 2, len(H)), *range(len(H) // 2)]:
            if H[n][0] == kind and H[n][6] in statuses and edit(body := json.loads(H[n][7]), H[n]):
                H[n] = H[n][:7] + (json.dumps(body).encode(),) + H[n][8:]
                return
        sys.exit('NO PLACE')
    return plant


def bump(row, key, by=1):
    row[key] = not row[key] if isinstance(row[key], bool) else row[key] + by
    return True


def stale(kind, wanted=lambda body, e: True):
    """An early answer is given again at the end."""
    def plant(run):
        H = run['history']
        e = next(e for e in H if e[0] == kind and e[6] == 200 and wanted(json.loads(e[7]), e))
        H.append(e[:2] + (H[-1][3] + 1, H[-1][3] + 2) + e[4:8] + (H[-1][8],))
    return plant


def archive(name, edit):
    def plant(run):
        rows = [l.split(',') for l in run['final']['archive'][name].splitlines()]
        edit(rows)
        run['final']['archive'][name] = '\n'.join(map(','.join, rows))
    return plant


def lose(rows, column, wanted=lambda r: True):
    for r in [r for r in rows if wanted(r)][:40]:
        r[column] = 'x' + r[column]


def refuse(run):
    H = run['history']
    n = next(n for n, e in enumerate(H) if e[0] == 'clicks' and e[6] == 200 and len(e[5]) > 30 and n > len(H) // 2)
    H[n] = H[n][:6] + (429, b'{"code":"overloaded"}') + H[n][8:]


def revive(run):
    H = run['history']
    e = next(e for e in H if e[0] == 'token-revoke' and e[6] == 200 and 1 not in json.loads(e[7])['unreached_nodes'])
    H.append(('token-use', 1, e[3] + 1, e[3] + 2, '/v1/whoami', e[5], 200, b'{}', e[8]))


def download(name):
    def plant(run):
        files = run['final']['downloads']
        path = max((p for p in files if p.endswith(name)), key=lambda p: len(files[p]))
        lines = files[path].splitlines(True)
        files[path] = b''.join(lines[:1] + lines[2:])
    return plant


def accept_again(body, e):
    again = next((r for r in body['results'] if r['status'] == 'duplicate'), None)
    return again and not body['results'].remove(again) and bump(body, 'accepted') and bump(body, 'duplicate', -1)


busiest = lambda run, key: max(run['final'][key].values(), key=len)
current = lambda e: not e[5]['as_of']
PLANTS = {
    'a confirmed click is not in the archive': ('P1/P13/P26', archive('attempts.0.csv', lambda rows: lose(rows, 2))),
    'a position is archived twice': ('P13 each position', archive('attempts.1.csv', lambda rows: rows.append(rows[50]))),
    'a confirmed verdict is not in the archive': ('P13/P58-62', archive('verdicts.0.csv', lambda rows: lose(rows, 7, lambda r: r[8] == 'admin'))),
    "a rule's voids are missing": ("P68/P175 a rule's figures", archive('verdicts.0.csv', lambda rows: lose(rows, 8, lambda r: r[8] != 'admin' and r[4] == 'void'))),
    'an id is accepted twice': ('P1 an id is accepted', answer('clicks', accept_again)),
    'refused clicks are stored': ('P17 only what', refuse),
    'a dashboard counts a click twice': ('P4/P36/P71/P164 counts', answer('counts', lambda b, e: current(e) and b[0]['windows'] and bump(b[0]['windows'][0], 'clicks'))),
    'a dashboard loses a window': ('P4/P36/P71/P164 counts', answer('counts', lambda b, e: current(e) and len(b[0]['windows']) > 2 and b[0]['windows'].pop(1))),
    'a dashboard goes back': ('P4/P35/P70', stale('counts', lambda b, e: current(e) and e[5]['adv'] == 1)),
    'as_of is wrong': ('P37 as_of is', answer('counts', lambda b, e: not current(e) and b[0]['windows'] and bump(b[0]['windows'][0], 'cost_micros'))),
    'top ads are wrong': ('P4/P36/P71/P164 ads', answer('ads', lambda b, e: current(e) and b[0]['ads'] and bump(b[0]['ads'][0], 'voided'))),
    'an entry changes': ('P3/P32', answer('ledger', lambda b, e: b[0]['entries'] and bump(b[0]['entries'][0], 'cost_delta_micros'))),
    'the feed skips an entry': ('P76 the feed is whole', answer('feed', lambda b, e: b['entries'] and b['entries'].pop())),
    'the feed repeats an entry': ('P76 the feed gives', answer('feed', lambda b, e: b['entries'] and not b['entries'].append(b['entries'][-1]))),
    'spend misses a change': ('P152', answer('spend', lambda b, e: b['caught_up'] and len(b['ads']) > 1 and bump(b['ads'][-1], 'cost_micros', -1))),
    'spend as columns has a wrong row': ('P152', answer('spend', lambda b, e: not e[1] and b['caught_up'] and b['ads'] and bump(b['ads'][0], 'voided'))),
    'a confirmed budget is lost': ('budgets: a change is accepted', lambda run: [cs.pop(0) for cs in run['final']['budgets'].values() if cs]),
    'overdelivery is a micro off': ('budgets: overdelivery', lambda run: bump(next(i for i in busiest(run, 'invoices') if i.get('overdelivery_micros')), 'overdelivery_micros')),
    'a running total is wrong': ('P161 a running total is', answer('running', lambda b, e: b['clicks'] and bump(b, 'cost_micros'))),
    'changes after a seal lack a row': ('P162', answer('after-seal', lambda b, e: b['changes'] and b['changes'].pop())),
    'a story has the wrong state': ('P72 a story is whole', answer('story', lambda b, e: b['event_time'] and bump(b, 'late'))),
    'a list of verdicts lacks one': ("P170 an id's verdicts", answer('verdict-list', lambda b, e: len(b['verdicts']) > 1 and b['verdicts'].pop(0))),
    'a lookup has the wrong cost': ('P170/P173', answer('click-lookup', lambda b, e: b['clicks'] and bump(b['clicks'][0], 'cost_micros'))),
    'an explanation lacks a cause': ('P79 causes add up', answer('causes', lambda b, e: e[5]['whole'] and b[0]['causes'] and b[0]['causes'].pop())),
    'a preview counts too much': ('P65', answer('preview', lambda b, e: bump(b, 'clicks', 10 ** 5))),
    'a confirmed credit is lost': ("P135 a credit's answer", lambda run: [c.update(credit_id='x' + c['credit_id']) for c in run['final']['credits'][:30]]),
    'an invoice is a cent too high': ('P40/P45/P138', lambda run: bump(busiest(run, 'invoices')[0], 'amount_due')),
    'an invoice line is wrong': ('P39/P46', lambda run: bump(busiest(run, 'lines')[0], 'clicks')),
    'a sealed total is wrong': ('P2/P39', lambda run: bump(run['final']['periods'][0], 'cost_micros')),
    'a seal differs on one node': ('P40/P41', lambda run: busiest(run, 'seals').append(b'{}')),
    'a seal is withdrawn': ('P40/P219', stale('periods')),
    'sums by source lack a row': ('P157', download('sources.csv')),
    'the journal lacks a row': ('P160', download('journal.csv')),
    'a revoked token works': ('P123/P211', revive),
    'a node serves with no majority': ('P16/P18', lambda run: run['outages'].append(('planted', [1], run['t0'], run['t0'] + 20))),
}

if __name__ == '__main__':
    def violations(*more):
        out = subprocess.run([sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), 'check.py'), sys.argv[1], *more], capture_output=True, text=True)
        return {rule: int(n) for rule, n in re.findall(r'^VIOLATED (.*) (\d+) of \d+$', out.stdout, re.M)}

    PLANTS = {name: plant for name, plant in PLANTS.items() if re.search(''.join(sys.argv[2:]), name)}
    before, unseen = violations(), 0
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        for (name, (wanted, _)), after in zip(PLANTS.items(), pool.map(lambda name: violations('--plant', name), PLANTS)):
            caught = [rule for rule, n in after.items() if rule.startswith(wanted) and n > before.get(rule, 0)]
            unseen += not caught
            print(f'caught: {name}, by {caught[0]}' if caught else f'UNSEEN: {name}', flush=True)
    print(f'{len(PLANTS) - unseen} of {len(PLANTS)} planted errors were caught')
    sys.exit(1 if unseen else 0)
