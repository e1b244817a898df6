#!/usr/bin/env python3
"""Checks a record of load.py against the promises, with its own reading of docs/counting.md. Exits 1 on any violation.

  python3 check.py run.pickle [-v] [--plant NAME]

It ties the senders' answers to the raw archive, judges the archive by the rules of counting, and compares every read with the result.
Rules are named after the promises that they check. --plant first changes the record, as plant.py describes.
"""
import bisect, csv, datetime, functools, gc, hashlib, io, itertools, json, os, pickle, re, sys, zoneinfo
from collections import Counter, defaultdict
from lib import MIN, HOUR, DAY, iso, ms as parse_ms

sys.path.append(os.path.dirname(os.path.abspath(__file__)) + '/..')
import budgets

gc.disable()
ms = functools.lru_cache(1 << 20)(parse_ms)
run = pickle.load(open(sys.argv[1], 'rb'))
if '--plant' in sys.argv:
    import plant
    plant.PLANTS[sys.argv[sys.argv.index('--plant') + 1]][1](run)
H, F, T0, REAL = run['history'], run['final'], run['t0'], run['args']['real']
bad, checked, HORIZON, NEVER = defaultdict(list), Counter(), DAY + 5 * MIN, 1e99
by_kind = defaultdict(list)
for e in H:
    by_kind[e[0]].append(e)
# An event is (kind, node, began, ended, path, what was asked, status, body, the latest cluster time at its end).


def ok(rule, holds, *evidence):
    checked[rule] += 1
    if not holds:
        bad[rule].append(evidence)
    return holds


def when(e):
    return 'node %s %.2f-%.2f %s' % (e[1], e[2] - T0, e[3] - T0, e[4][:200])


def good(kind):
    return [(e, json.loads(e[7])) for e in by_kind[kind] if e[6] in (200, 201)]


def monotonic(rule, reads):
    """reads: (key, event, low, high). A read that began after another had ended may not lie below it."""
    groups = defaultdict(list)
    for r in reads:
        groups[r[0]].append(r)
    for rs in groups.values():
        ended, k, top = sorted(rs, key=lambda r: r[1][3]), 0, None
        for r in sorted(rs, key=lambda r: r[1][2]):
            while k < len(ended) and ended[k][1][3] < r[1][2]:
                top = ended[k] if top is None or ended[k][2] > top[2] else top
                k += 1
            if top and not ok(rule, r[3] >= top[2]):
                bad[rule][-1] = (r[0], when(top[1]), top[2], 'then', when(r[1]), r[3])


def report():
    print('requests', sum(bool(e[1]) for e in H), 'statuses', dict(Counter(e[6] for e in H if e[1])), '\nfaults', dict(Counter(f[0] for f in run['faults'])))
    print('checked', dict(checked) if '-v' in sys.argv else f'{sum(checked.values())} facts by {len(checked)} rules')
    for rule, cases in bad.items():
        print('NOTE' if rule.startswith('note') else 'VIOLATED', rule, len(cases), 'of', checked[rule])
        for case in cases[:12 if '-v' in sys.argv else 3]:
            print('    ', str(case)[:3000 if '-v' in sys.argv else 800])
    broken = [rule for rule in bad if not rule.startswith('note')]
    print(f'{len(broken)} rules violated' if broken else 'the record keeps every promise that was checked')
    sys.stdout.flush()
    return 1 if broken else 0


def failed(*error):
    """A record that is wrong may also derail a later check."""
    sys.__excepthook__(*error)
    os._exit(report() or 2)


sys.excepthook = failed
plus = lambda a, b: (a[0] + b[0], a[1] + b[1], a[2] + b[2])
ZERO = (0, 0, 0)

# What the nodes said of themselves, and the kinds of answer.
for i, log in F['logs'].items():
    odd = Counter(re.sub(r'\d+', 'N', l[25:230]) for l in log.splitlines() if (' ERROR ' in l or 'Exception' in l or 'Error' in l) and not l.startswith('\tat'))
    ok('note: errors in a log', not odd, i, odd.most_common(5))
loaded = [int(n) for log in F['logs'].values() for n in re.findall(r'with (\d+) stripes loaded', log)]
print('tables:', len(loaded), 'made,', sum(loaded), 'stripes loaded; spoiled', dict(F.get('spoiled', {})))
ok('the upgrade is finished', not run['args'].get('old') or 'finished' in F)
trouble = [f for f in run['faults'] if f[0] in ('died', 'not-ready')]
ok('P14/P19 it recovers by itself', F.get('ready') and F.get('rules_settled') and F.get('sealed') and 'health' in F and not trouble, {k: F.get(k) for k in ('ready', 'rules_settled', 'sealed')}, trouble)
ok('P49 a refusal has Retry-After', not F['bare_refusals'], F['bare_refusals'][:2])
ALLOWED = {'clicks': {422}, 'verdicts': {422}, 'credits': {422}, 'credits-preview': {422}, 'backfill-preview': {422}, 'story': {404}, 'explain': {404}, 'invoice': {404, 409},
           'download': {409}, 'rule': {201, 409}, 'preview': {409}, 'token-create': {201}, 'token-use': {401}, 'admin': {409}, 'budgets': {422}}
FIGURES = {'page', 'pacing', 'spend', 'feed', 'running', 'story', 'explain', 'verdict-list', 'credit-list', 'after-seal', 'rules', 'preview', 'click-lookup', 'verdict-lookup'}
HELD = ('pause', 'pauseall', 'flap', 'stutter', 'stutterall')
for e in H:
    far_back = e[6] in (400, 404) and re.search(rb'searched back to|days back|days ahead|62 days', e[7])
    tie = e[0] in ('story', 'explain') and e[6] == 409 and e[5][1] is None and b'several clicks with this click_id' in e[7]
    ok('P55/P70 status codes', e[6] in {-1, 0, 200, 429, 503} | ALLOWED.get(e[0], set()) or far_back or tie, e[0], when(e), e[6], e[7][:300])
    write = e[0] in ('clicks', 'verdicts', 'credits', 'budgets')
    if write and e[1] and e[3] - e[2] > (16.5 if 'backfill' in e[4] else 5.5):
        ok('note: P56 a write is answered in time', any(f[2] - 1 < e[3] and f[3] + 1 > e[2] and f[0] in HELD and e[1] in f[1] for f in run['faults']), when(e), e[6])
    for kind, nodes, since, until in run['outages']:
        if since < e[2] and e[3] < until and e[1] in nodes and e[6] > 0 and (write or e[0] in FIGURES):
            ok('P16/P18/P212 no majority serves nothing', e[6] != 200 and not (write and re.search(rb'"(accepted|duplicate|pending)":[1-9]', e[7])), kind, nodes, when(e), e[7][:200])
if 'health' not in F:
    sys.exit(report())
ok('P30 no mends', not [m for m in F['health']['mends'] if m.get('kind') != 'damaged_file'], F['health']['mends'])
worded = any(f[0] == 'trust' for f in run['faults'])
ok(('note: ' if worded else '') + 'P132/P218 healthy in the end', not any(c['problems'] for c in F['health']['checks']), [c['problems'] for c in F['health']['checks']], F['set-aside'])
for step in F.get('verify', []):
    ok('P94/P96 export and verify pass', step[1] == 0, step)
for claim in F.get('claims', []):  # A story's own: (rule, whether it holds, evidence).
    ok(*claim)
BILLING, grace = F['status']['billing']['zone'], F['status']['billing']['grace_ms']
local = functools.lru_cache(None)(lambda minute, zone: datetime.datetime.fromtimestamp(minute * 60, zoneinfo.ZoneInfo(zone)))
day = functools.lru_cache(None)(lambda minute: local(minute, BILLING).date().isoformat())
period = lambda t: day(t // MIN)


@functools.lru_cache(None)
def step_start(step, t, zone):
    d = local(t // MIN, zone or BILLING)
    return t if step == 'minute' else t - d.minute * MIN if step == 'hour' else int(d.replace(hour=0, minute=0, day=d.day if step == 'day' else 1, fold=0).timestamp()) * 1000


moves = sorted((e[3], e[5]) for e in by_kind['clock'] if e[6] == 200)
earliest = lambda e: int(e[2] * 1000) - 2500 if REAL else moves[k - 1][1] if (k := bisect.bisect(moves, (e[2],))) else ms(run['args']['start'])
latest = lambda e: e[8] + (2500 if REAL else 10)


# The archive, judged by the rules of counting.
class Row:
    """It was stored between the wall times `sent` and `done`."""
    __slots__ = 'pos stamp kind item sent done outcome click void'.split()

    def __init__(self, pos, stamp, kind, item):
        self.pos, self.stamp, self.kind, self.item, self.sent, self.done, self.click, self.void = int(pos), int(stamp), kind, item, 0, NEVER, None, None

    def __repr__(self):
        return str((self.pos, self.stamp, self.item, self.outcome))


class Click:
    __slots__ = 'row item rows voids changes'.split()

    def void_at(self, pos):
        return [ch[0] for ch in self.changes if ch[5] <= pos][-1:] == ['void']


num = lambda x: None if x == '~' else int(x)
text = lambda x: None if x == '~' else x
rows_of, logs, stored = defaultdict(list), {}, defaultdict(list)
births = {int(str(h['child']).split('-')[-1]): h['position'] for s in F['seals'].values() for shard in json.loads(s[0])['click_shards'] for h in shard.get('hand_overs') or []}
for k in range(F['status']['click_shards']):
    table = lambda name: csv.reader(io.StringIO(F['archive'].get(f'{name}.{k}.csv', '')))
    rows = [Row(r[0], r[1], 'a', (r[2], int(r[3]), int(r[4]), int(r[5]), int(r[6]), text(r[7]), text(r[8]))) for r in table('attempts')]
    rows += [Row(r[0], r[1], 'v', (r[2], r[3], r[4], num(r[5]), num(r[6]), text(r[7]), r[8])) for r in table('verdicts')]
    logs[k] = rows = sorted(rows, key=lambda r: r.pos)
    ok('P13 each position once', [r.pos for r in rows] == list(range(births.get(k, 0), births.get(k, 0) + len(rows))), k)
    ok('P29 stamps never go back', all(a.stamp <= b.stamp for a, b in zip(rows, rows[1:])), k)
    for r in rows:
        rows_of[r.item[r.kind == 'v']].append(r)
        stored[r.item if r.kind == 'a' else r.item[5]].append(r)
changes, clicks_of, all_clicks = defaultdict(list), defaultdict(list), []
conflicts, unmatched, recount, rule_voids, sources = defaultdict(Counter), defaultdict(Counter), defaultdict(Counter), defaultdict(dict), defaultdict(Counter)
KIND = {'on_time': ('on_time', 1, 0), 'late': ('late', 1, 0), 'void': ('fraud', -1, 1), 'reinstate': ('reinstated', 1, -1)}


def change(c, kind, row):
    _, adv, ad, t, cost, source, _ = c.item
    ch = (kind, row.stamp, max(period(t), period(row.stamp - grace)), cost, c.item[0], row.pos)
    changes[adv, ad, t - t % MIN].append(ch)
    c.changes.append(ch)
    dv = KIND[kind][2]
    sources[ch[2]][source or '', period(t), 'voided_clicks' if dv else 'gross_clicks'] += dv or 1
    sources[ch[2]][source or '', period(t), 'voided_micros' if dv else 'gross_micros'] += (dv or 1) * cost


def attach(v, c, row):
    v['click'], v['waits'] = c, False
    v['states'].append((row.pos, 'standing')); v.setdefault('ended', row.stamp)
    c.voids += 1
    if c.voids == 1:
        change(c, 'void', row)


def named(clicks, t, adv, stamp, pos=NEVER):
    """The clicks that a void would name. Two are a tie."""
    able = [c for c in clicks if c.row.pos <= pos and c.item[3] >= stamp - 60 * DAY and adv in (None, c.item[1])]
    if t is None:
        return [c for c in able if any(r.pos <= pos and stamp - r.stamp <= HORIZON for r in c.rows)]
    far = {c: -1 if c.item[3] == t else min(abs(r.item[3] - t) for r in c.rows if r.pos <= pos) for c in able}
    return [c for c in able if far[c] == min(far.values()) <= HORIZON]


for cid, rows in rows_of.items():
    rows.sort(key=lambda r: r.pos)
    clicks, valid, void_keys, retract_keys, waiting, lonely = clicks_of[cid], [], {}, {}, [], []
    for row in rows:
        stamp, item = row.stamp, row.item
        if row.kind == 'a':
            t, backfilled = item[3], item[6] is not None
            if not stamp - (14 * DAY if backfilled else DAY) <= t <= stamp + 5 * MIN:
                row.outcome, counts = 'too_old' if t < stamp else 'in_future', recount[period(stamp - grace)]
                counts.update({'invalid': 1, 'too_old': t < stamp, 'too_old_cost_micros': item[4] * (t < stamp)})
                continue
            recent = [r for r in valid if backfilled or stamp - r.stamp <= HORIZON]
            same = not backfilled and [r for r in recent if r.item[6] is None] or [r for r in recent if abs(r.item[3] - t) <= HORIZON]
            if same:
                c, p, row.outcome = same[-1].click, max(period(t), period(stamp - grace)), 'duplicate'
                recount[p]['duplicates'] += 1
                if (item[1], item[2], item[4]) != (c.item[1], c.item[2], c.item[4]) and stamp - c.row.stamp <= 60 * DAY:
                    conflicts[p][cid, stamp, item[4], c.item[4]] += 1
            else:
                ok('P1/P6 an id and a time name one click', all(c.item[3] != t for c in clicks), rows)
                c, row.outcome = Click(), 'accepted'
                c.row, c.item, c.rows, c.voids, c.changes = row, item, [], 0, []
                clicks.append(c); all_clicks.append(c)
                change(c, 'late' if stamp > t - t % MIN + 2 * MIN else 'on_time', row)
            row.click = c
            c.rows.append(row); valid.append(row)
            for v in waiting:
                if (v['waits'] and (t - v['stamp'] <= HORIZON if backfilled else stamp - v['stamp'] <= DAY) and c.item[3] >= v['stamp'] - 60 * DAY
                        and v['adv'] in (None, c.item[1]) and (v['t'] is None or abs(v['t'] - t) <= HORIZON)):
                    attach(v, c, row)
            continue
        vid, _, action, t, adv, tag, author = item
        v, r = void_keys.get(vid), retract_keys.get(vid)
        v = v if v and stamp - v['held'] <= 62 * DAY else None
        r = r if r and stamp - r['held'] <= 62 * DAY else None
        if action == 'void':
            if r and stamp - r['stamp'] <= DAY:  # Any void with its key, also a rejected one.
                r['ended'] = stamp
            if v and (v['t'], v['adv']) != (t, adv):
                out = 'rejected'
            elif v:
                v['held'], out = stamp, 'duplicate'
            else:
                v = {'vid': vid, 't': t, 'adv': adv, 'stamp': stamp, 'held': stamp, 'click': None, 'waits': False, 'gone': r and row, 'row': row, 'states': [(row.pos, 'withdrawn' if r else 'waiting')]}
                found = named(clicks, t, adv, stamp)
                out = 'duplicate' if r else 'rejected' if len(found) > 1 else 'accepted' if found else 'pending'
                if out == 'accepted':
                    attach(v, found[0], row)
                elif out == 'pending':
                    v['waits'] = True
                    waiting.append(v)
                if out != 'rejected':
                    void_keys[vid] = row.void = v
                    if author.startswith('rule:'):
                        ok('P68 a rule voids a click once', rule_voids[int(author[5:])].setdefault((cid, t), v) is v, rows)
            if v['waits'] and out in ('pending', 'duplicate') and t is not None and stamp - t > 60 * DAY:
                out = 'rejected'
        elif r:
            r['held'], out = stamp, 'duplicate'
        else:
            r = retract_keys[vid] = {'vid': vid, 'held': stamp, 'stamp': stamp}
            out = 'accepted' if v and stamp - v['stamp'] <= 60 * DAY else 'pending'
            if out == 'pending':
                lonely.append(r)
            elif not v['gone']:
                v['gone'], v['waits'] = row, False
                v['states'].append((row.pos, 'withdrawn')); v.setdefault('ended', stamp)
                if v['click']:
                    v['click'].voids -= 1
                    if not v['click'].voids:
                        change(v['click'], 'reinstate', row)
        row.outcome = out
    for v in waiting + lonely:
        if v.get('ended', NEVER) - v['stamp'] > DAY:
            unmatched[period(v['stamp'] + DAY)][v['vid'], cid, v['stamp']] += 1
print('archive:', sum(map(len, logs.values())), 'rows,', len(all_clicks), 'clicks,', sum(c.item[6] is not None for c in all_clicks), 'backfilled;',
      dict(Counter(ch[0] for v in changes.values() for ch in v)), len(F['credits']), 'credits,', len(F['rules']), 'rules,', len(F['seals']), 'seals,', len(births), 'hand-overs')


# Writes against the archive.
def answers(e):
    """(item, status, code) for each item of a write."""
    answer = json.loads(e[7]) if e[6] > 0 else None
    results = {r['index']: r for r in answer['results']} if answer and 'results' in answer else None
    if results is None:
        return [(item, 'retry', 'unknown' if e[6] in (0, 500) else 'unavailable') for item in e[5]]
    kinds = Counter(r['status'] for r in results.values())
    retry = {r.get('code') for r in results.values() if r['status'] == 'retry'}
    ok('P54/P55 status and counts fit the items', e[6] == (429 if retry == {'overloaded'} else 503 if retry else 422 if kinds['rejected'] else 200)
       and answer['accepted'] == len(e[5]) - len(results) and all(answer[k] == n for k, n in kinds.items()), when(e))
    return [(item, r['status'], r.get('code')) for k, item in enumerate(e[5]) for r in [results.get(k, {'status': 'accepted'})]]


sendings = defaultdict(list)
accepted, confirmed, first_sent, doubts, missed = Counter(), Counter(), {}, Counter(), defaultdict(list)
for e in sorted(by_kind['clicks'] + by_kind['verdicts'], key=lambda e: e[3]):
    low, high = earliest(e), latest(e)
    for item, status, code in answers(e):
        key = item if e[0] == 'clicks' else item[5]
        rows = stored.get(key, [])
        if e[0] == 'verdicts' and item[2] == 'retract_if_found':
            missed[item[:2]].append((e, status, code))
        if status == 'retry' and code != 'unknown' or code in ('no_void', 'void_came_later', 'too_many_waiting', 'invalid'):
            checked['P17 only what was sent and not refused is stored'] += 1
            continue
        sendings[key].append(e)
        first_sent[key] = min(first_sent.get(key, NEVER), e[2])
        if e[0] == 'verdicts':
            ok('P17 a verdict is stored unchanged', all(r.item[:2] == item[:2] and item[2].startswith(r.item[2]) and (item[2] != 'void' or r.item[3:5] == item[3:5]) for r in rows), item, rows)
        if status == 'retry':
            continue
        if e[0] == 'clicks' and status == 'accepted':
            accepted[item[0]] += 1
            ok('P1 an id is accepted no more often than it has clicks', accepted[item[0]] <= len(clicks_of.get(item[0], [])), when(e), item, rows_of.get(item[0]))
        wanted = ({code} if status == 'rejected' else {'accepted', 'duplicate'}) if e[0] == 'clicks' else {status}
        fitting = [r for r in rows if r.outcome in wanted]
        confirmed[key, min(wanted)] += 1
        n = confirmed[key, min(wanted)]
        if ok('P1/P13/P26 a confirmed click is archived, and valid' if e[0] == 'clicks' else 'P13/P58-62 a verdict is archived, and its answer fits',
              len(fitting) >= n, when(e), item, status, code, rows_of.get(item[e[0] == 'verdicts'])):
            fitting[n - 1].done = e[3]
            ok('P26/P110/P113 a stamp lies within its request', any(low <= r.stamp <= high for r in fitting), when(e), low, high, fitting[:3])
            ok('P27 some attempt had that outcome', status == 'rejected' or any(r.outcome == status for r in fitting), when(e), item, status, fitting)
for key, rows in stored.items():
    if not (rows[0].kind == 'v' and rows[0].item[6].startswith('rule:')) and ok('P17 only what was sent and not refused is stored', key in first_sent, rows):
        rows[0].sent = first_sent[key]
        if all(e[1] for e in sendings[key]) and first_sent[key] > (F.get('finished', NEVER) + 5 if run['args'].get('old') else 0):
            ok("note: a node's repeat is not stored", len(rows) <= len(sendings[key]), [when(e) for e in sendings[key]], rows)
for rows in logs.values():
    for a, b in zip(rows, rows[1:]):
        b.sent = max(a.sent, b.sent)
    for a, b in zip(rows[-2::-1], rows[::-1]):
        a.done = min(a.done, b.done)
    ok('P13 the log keeps the order of real time', all(r.sent < r.done for r in rows), [r for r in rows if r.sent >= r.done][:2])
for (vid, cid), tries in missed.items():
    voids = [r for r in rows_of.get(cid, []) if r.void and r.item[0] == vid]
    for e, status, code in tries:
        if code == 'no_void':
            ok('P60 no_void is true', not any(r.done < e[2] and latest(e) - r.stamp < 60 * DAY for r in voids), when(e), voids)
        elif code == 'void_came_later':
            ok('P168 void_came_later follows a try that may have missed', any(o[2] < r.done or latest(o) - r.stamp > 60 * DAY for o, _, _ in tries for r in voids), when(e), voids)
        elif status == 'accepted':
            ok('P168 a repeat of a miss withdraws nothing', not any(c == 'no_void' and o[3] < e[2] and latest(e) - earliest(o) < 62 * DAY for o, _, c in tries), when(e), vid, rows_of[cid])


def moments(cid, e):
    """The positions up to which a read may have seen an id's rows."""
    rows = rows_of.get(cid, [])
    sure = max((n + 1 for n, r in enumerate(rows) if r.done < e[2]), default=0)
    return [rows[n - 1].pos if n else -1 for n in range(sure, len(rows) + 1) if not n or rows[n - 1].sent < e[3]]


for e in by_kind['backfill-preview']:
    seen = defaultdict(list)
    for item, status, code in answers(e):
        if status in ('accepted', 'duplicate'):
            near = lambda pos: any(r.click and r.pos <= pos and abs(r.item[3] - item[3]) <= HORIZON for r in rows_of.get(item[0], [])) or any(abs(t - item[3]) <= HORIZON for t in seen[item[0]])
            ok("P147 a backfill's preview", any(near(pos) == (status == 'duplicate') for pos in moments(item[0], e)), when(e), item, status, rows_of.get(item[0]))
            seen[item[0]].append(item[3])

# Credits.
book = {c['credit_id']: c for c in F['credits']}
content = lambda c: (c['credit_id'], int(c['advertiser_id']), c['amount_micros'], c['kind'], c['reason'], c['ad_id'] and int(c['ad_id']), c['service_period'])
ok('P135/P140 credits are numbered with no gap, each id once', [c['number'] for c in F['credits']] == list(range(1, len(book) + 1)))
ok("P138 credits' stamps never go back", all(ms(a['received_at']) <= ms(b['received_at']) for a, b in zip(F['credits'], F['credits'][1:])))
credit_sent, credit_done, credit_accepted, credited = {}, [], Counter(), defaultdict(lambda: defaultdict(list))
for e in by_kind['credits']:
    for item, status, code in answers(e):
        c = book.get(item[0])
        if status in ('accepted', 'duplicate') or code == 'unknown':
            credit_sent[item] = min(credit_sent.get(item, NEVER), e[2])
        if status in ('accepted', 'duplicate') or code == 'conflict':
            if ok("P135 a credit's answer fits the book", c and (content(c) == item) == (code != 'conflict'), when(e), item[:4], status, code, c and c['number']):
                credit_done.append((e[3], c['number']))
            if status == 'accepted' and c:
                credit_accepted[item[0]] += 1
                ok('P135/P138 a credit is accepted once, and stamped then', credit_accepted[item[0]] == 1 and earliest(e) <= ms(c['received_at']) <= latest(e), when(e), item[:4], c['received_at'])
        elif status == 'rejected':
            ok('P136 a rejected credit', code == 'in_future' and item[6] > period(earliest(e)), when(e), item[:4], item[6], code)
credit_done.sort()
credit_top = list(itertools.accumulate((n for _, n in credit_done), max))
credits_by = lambda e: credit_top[k - 1] if (k := bisect.bisect(credit_done, (e[2],))) else 0
for c in F['credits']:
    ok('P17/P136/P138 a credit was sent, and is billed by its stamp', content(c) in credit_sent and c['billing_period'] == period(ms(c['received_at']) - grace) and (c['service_period'] or '') <= period(ms(c['received_at'])), content(c)[:4], c['received_at'])
    credited[c['billing_period']][int(c['advertiser_id'])].append(c)
for e in by_kind['credits-preview']:
    ids = Counter(item[0] for item in e[5])
    for item, status, code in answers(e):
        c = book.get(item[0])
        if status != 'retry' and code != 'in_future' and ids[item[0]] == 1:
            ok("P141 a credit's preview", (not c or c['number'] > credits_by(e)) if status == 'accepted' else c and (content(c) == item) == (status == 'duplicate'), when(e), item[:4], status)
for e, page in good('credit-list'):
    m, got = e[5], page['credits']
    want = [book[m['credit_id']]] if m.get('credit_id') in book else [] if 'credit_id' in m else F['credits'][m['after']:m['after'] + 30] if 'after' in m else credited[m['period']].get(m['advertiser_id'], [])
    ok('P140 a list of credits has all that were confirmed', got == want[:len(got)] and (page['next_cursor'] or len(got) == len(want) or want[len(got)]['number'] > credits_by(e)), when(e), [c['number'] for c in got], credits_by(e))

# The feed, and the ledger against the model.
E, feeds = {}, defaultdict(list)
for e, page in good('feed'):
    feeds[e[5]].append((e, page))
for k, pages in feeds.items():
    given, last, caught = {}, {}, []
    for n, (e, page) in enumerate(pages):
        for x in page['entries']:
            key = x['entry_id'].rsplit('-', 1)[0]
            ok('P76 the feed gives each entry once, in order', x['revision'] == last.get(key, 0) + 1, e[:5], x)
            last[key], given[x['entry_id']] = x['revision'], n
            ok('P3/P32 an entry never changes', E.setdefault(x['entry_id'], x) == x, e[:5], x, E[x['entry_id']])
        if page['caught_up'] and page['watermark']:
            caught.append((n, ms(page['watermark']), e))
    feeds[k] = (given, caught)
for given, caught in feeds.values():
    ok('P76 the feed is whole', len(given) == len(E), len(given), len(E))
    lowest = defaultdict(lambda: (NEVER, None))
    for entry, n in given.items():
        lowest[n] = min(lowest[n], (ms(E[entry]['watermark']), entry))
    low, order = (NEVER, None), sorted(lowest)
    for n, wm, e in reversed(caught):
        while order and order[-1] > n:
            low = min(low, lowest[order.pop()])
        ok('P76 caught_up has all up to its watermark', low[0] >= wm, when(e), iso(wm), low[1] and E[low[1]])
publishes, table, shard_of = defaultdict(dict), defaultdict(list), {}
for (q, k, name), rows in F['tables'].items():
    for r in rows:
        if name == 'publishes':
            publishes[k][int(r[0])] = (int(r[1]), int(r[2]))
        else:
            table[int(r[1]), int(r[2]), int(r[3])].append((int(r[0]), q, r[4], int(r[5]), int(r[6]), int(r[7])))
            shard_of[int(r[1])] = k
windows, ledger_of = defaultdict(list), defaultdict(list)
for x in E.values():
    windows[int(x['advertiser_id']), int(x['ad_id']), ms(x['window_start'])].append(x)
for key in set(windows) | set(changes):
    xs, total, got, want = sorted(windows[key], key=lambda x: x['revision']), ZERO, {}, {}
    rows, pubs = sorted(table[key], key=lambda r: r[0]), publishes[shard_of.get(key[0])]
    ok("P34/P165 exported entries are the feed's", sorted(r[1:] for r in rows) == sorted((x['billing_period'], x['reason'], x['clicks_delta'], x['voided_delta'], x['cost_delta_micros']) for x in xs), key, rows, xs)
    stamps, entered, before = defaultdict(list), defaultdict(int), None
    for kind, stamp, q, cost, _, _ in changes[key]:
        reason, dc, dv = KIND[kind]
        want[q, reason] = plus(want.get((q, reason), ZERO), (dc, dv, dc * cost))
        stamps[reason].append(stamp)
    [s.sort() for s in stamps.values()]
    for n, (x, row) in enumerate(zip(xs, rows)):
        d = (x['clicks_delta'], x['voided_delta'], x['cost_delta_micros'])
        total = plus(total, d)
        ok('P33 revisions and totals', x['revision'] == n + 1 and total == (x['clicks'], x['voided'], x['cost_micros']) and min(total) >= 0, x)
        ok('P30 no recount entry', x['reason'] != 'recount', x)
        ok("P32 an entry has its publish's times", pubs[row[0]] == (ms(x['watermark']), ms(x['recorded_at'])), x, row)
        if row[0] != before and pubs.get(row[0] - 1, pubs[row[0]]) != pubs[row[0]]:  # Publishes with the same times may be shown together.
            wm = pubs[row[0] - 1][0]
            ok('P36 a watermark is true', all(entered[r] >= bisect.bisect_left(s, wm) for r, s in stamps.items()), x, wm, changes[key][:5])
        before = row[0]
        entered[x['reason']] += abs(d[0])
        got[x['billing_period'], x['reason']] = plus(got.get((x['billing_period'], x['reason']), ZERO), d)
        # The last field: some change with at most this stamp is missing until this entry is shown.
        s = stamps.get(x['reason'], [])[entered[x['reason']] - abs(d[0]):]
        ledger_of[key[0]].append((row[0], key[1], key[2], d, x, s[0] if s else NEVER))
    ok('P6/P30/P34/P43/P146 entries equal the model', got == want, key, got, want, [rows_of[ch[4]] for ch in changes[key][:2]])
for xs in ledger_of.values():
    xs.sort(key=lambda r: r[0])


def states(xs, pubs, value, add, zero):
    """The sums of some entries after each publish: (first publish, last publish, least watermark, greatest watermark, recorded at, sum)."""
    out, total, at, limit = [], zero, 0, NEVER
    for pub, group in itertools.groupby(xs, lambda r: r[0]):
        group = list(group)
        out.append([at, pub - 1, pubs[at][0] if at else 0, min(pubs[pub][0], min(r[5] for r in group)), pubs[at][1] if at else 0, total])
        total, at = functools.reduce(add, map(value, group), total), pub
    out.append([at, NEVER, pubs[at][0] if at else 0, NEVER, pubs[at][1] if at else 0, total])
    for s in reversed(out):
        s[3] = limit = min(limit, s[3])
    return out


# Dashboards: each answer must be the ledger as it stood after one publish.
reads, marks, seen_states = defaultdict(list), [], []
for kind in ('counts', 'ads', 'ledger'):
    for e, pages in good(kind):
        m, wm = e[5], ms(pages[0]['watermark'])
        if m['as_of'] is None:
            marks.append((m['adv'], e, wm or 0, wm or 0))
            ok('P36 a watermark is not ahead of the time', wm <= latest(e), when(e), wm)
        else:
            ok('P37 as_of has an earlier watermark', wm is None or wm <= m['as_of'], when(e), wm)
        if kind != 'ledger':
            reads[m['adv']].append(((wm or 0) if m['as_of'] is None else m['as_of'] + 0.5, e, pages))
            continue
        xs = [x for page in pages for x in page['entries']]
        fits = lambda x: m['ad'] in (None, int(x['ad_id'])) and m['from'] <= ms(x['window_start']) < m['to'] and m['period'] in (None, x['billing_period'])
        ok('P3/P32 an entry never changes', all(E.get(x['entry_id']) == x and fits(x) for x in xs) and len({x['entry_id'] for x in xs}) == len(xs), when(e))
        if m['whole']:
            missing = {r[4]['entry_id'] for r in ledger_of[m['adv']] if r[5] < wm and m['from'] <= r[2] < m['to'] and fits(r[4])} - {x['entry_id'] for x in xs}
            ok('P32 a read of the ledger is whole', not missing, when(e), list(missing)[:3])
monotonic('P4/P35 a watermark never goes back', marks + [('status', e, ms(s['watermark']), ms(s['watermark'])) for e, s in good('status') if s['watermark']]
          + [(e[5][0], e, ms(s['watermark']), ms(s['watermark'])) for e, s in good('after-seal')])
monotonic('P110 the time never goes back', [(0, e, ms(s['now']), ms(s['now']) + 2000 * REAL) for e, s in good('status') if s['now']])


def shows(m, kind, minutes, by_minute, sums, limit):
    chosen, total = minutes[bisect.bisect_left(minutes, m['from']):bisect.bisect_left(minutes, m['to'])], {}
    for t in chosen:
        start = m['step'] and step_start(m['step'], t, m['zone'])
        if kind == 'ads':
            for ad, w in by_minute[t].items():
                total[start, ad] = plus(total.get((start, ad), ZERO), w)
        elif w := by_minute[t].get(m['ad']) if m['ad'] else sums[t]:
            if len(total) > limit:
                break
            s = total.get(start, (0, 0, 0, 0, 0, False))
            total[start] = (s[0] + w[0], s[1] + w[1], s[2] + w[2], s[3] + w[3] * bool(m['ad']), max(s[4], w[4]), s[5] or w[5])
    if kind == 'ads':
        return sorted((k + s for k, s in total.items()), key=None if m['step'] else lambda r: (-r[4], r[1]))[:limit]
    return sorted((t,) + s for t, s in total.items())[:limit]


for adv, rs in reads.items():
    xs, pubs, k, at, minutes, by_minute, sums, groups = ledger_of[adv], publishes[shard_of.get(adv)], 0, 0, [], {}, {}, defaultdict(list)
    lacking = list(itertools.accumulate(reversed([r[5] for r in xs] + [NEVER]), min))[::-1]

    def apply_next():
        global k, at
        at = xs[k][0]
        while k < len(xs) and xs[k][0] == at:
            _, ad, t, d, x, _ = xs[k]; k += 1
            if t not in by_minute:
                bisect.insort(minutes, t); by_minute[t] = {}
            for target, key in ((by_minute[t], ad), (sums, t)):
                s = target.get(key, (0, 0, 0, 0, 0, False))
                target[key] = plus(s, d) + (s[3] + 1, pubs[at][0], s[5] or x['reason'] != 'on_time')
    for wm, e, pages in rs:
        got = ([(ms(a.get('start')), int(a['ad_id']), a['clicks'], a['voided'], a['cost_micros']) for page in pages for a in page['ads']] if e[0] == 'ads' else
               [(ms(w['start']), w['clicks'], w['voided'], w['cost_micros'], w.get('revision', 0), ms(w['watermark']), w['revised']) for page in pages for w in page['windows']])
        groups[wm].append((e, got, [], ms(pages[0]['watermark']) or 0))
    for wm in sorted(groups):
        while k < len(xs) and pubs[xs[k][0]][0] < wm:
            apply_next()
        last = {}
        while True:
            for e, got, matches, claimed in groups[wm]:
                want = shows(e[5], e[0], minutes, by_minute, sums, 10 ** 9 if e[5]['whole'] else len(got))
                if got == want and claimed <= lacking[k]:
                    matches.append((at, xs[k][0] - 1 if k < len(xs) else NEVER))
                else:
                    last[id(e)] = (len(got), len(want), [p for p in zip(got, want) if p[0] != p[1]][:2], lacking[k])
            if k == len(xs) or pubs[xs[k][0]][0] != wm:
                break
            apply_next()
        for e, got, matches, _ in groups[wm]:
            name = 'P37 as_of' if e[5]['as_of'] else 'P4/P36/P71/P164 ' + e[0]
            if ok(name + ' is the ledger after a publish', matches, when(e), wm, last.get(id(e))) and not e[5]['as_of']:
                seen_states.append((adv, e, matches[0][0], matches[-1][1]))
monotonic('P4/P35/P70 figures never go back', seen_states)

# Spend, running totals and changes after a seal.
of_shard = defaultdict(list)
for adv, xs in ledger_of.items():
    of_shard[shard_of.get(adv)] += [r + (adv,) for r in xs]
[xs.sort(key=lambda r: r[0]) for xs in of_shard.values()]
weigh = lambda adv, ad, d: hash((adv, ad)) * (d[2] + 1000003 ** 3 * d[0] + 999983 ** 5 * d[1])


@functools.lru_cache(None)
def spend_states(k, q):
    found = defaultdict(list)
    for s in states([r for r in of_shard[k] if period(r[2]) == q], publishes[k], lambda r: weigh(r[6], r[1], r[3]), int.__add__, 0):
        found[s[5]].append(s)
    return found


followers, spent = defaultdict(lambda: ({}, Counter())), []
for e, page in good('spend'):
    totals, digests = followers[e[5]]
    for a in page['ads']:
        key, d = (int(a['advertiser_id']), int(a['ad_id'])), (a['clicks'], a['voided'], a['cost_micros'])
        digests[shard_of.get(key[0])] += weigh(*key, d) - weigh(*key, totals.get(key, ZERO))
        totals[key] = d
    for k in list(of_shard) if page['caught_up'] else ():
        found = [s for s in spend_states(k, e[5][1]).get(digests[k], []) if ms(page['watermark']) <= s[3]]
        if ok("P152/P153 a follower's spend is the ledger's, up to its watermark", found, when(e), k, page['watermark']):
            spent.append((k, e, found[0][0], found[-1][1]))
monotonic('P153 spend never goes back', spent)
billed_states = functools.lru_cache(None)(lambda k, q, adv=None: states([r for r in (ledger_of[adv] if adv else of_shard[k]) if r[4]['billing_period'] == q], publishes[k], lambda r: r[3], plus, ZERO))
amounts = lambda a: (a['clicks'], a['voided'], a['cost_micros'])
for e, a in good('running'):
    wm, before = ms(a['watermark']), (datetime.date.fromisoformat(e[5]) - datetime.timedelta(1)).isoformat()
    possible = lambda k, q, adv=None: {s[5] for s in billed_states(k, q, adv) if wm <= s[3] and s[4] <= latest(e)}
    for q, figures, part in ((e[5], amounts(a), amounts), (before, amounts(a['day_before']), lambda r: amounts(r['day_before']))):
        halves = [{ZERO}, {figures}]
        for n, k in enumerate(list(of_shard)):
            if len(halves[n % 2]) < 3000:
                halves[n % 2] = {plus(s, (-d[0], -d[1], -d[2]) if n % 2 else d) for s in halves[n % 2] for d in possible(k, q)}
            else:
                break
        else:
            ok("P161 a running total is the ledger's", halves[0] & halves[1], when(e), q, figures)
        for r in a['rises'] + a['falls']:
            ok('P161 rises and falls', part(r) in possible(shard_of[int(r['advertiser_id'])], q, int(r['advertiser_id'])), when(e), r)
    cs = sorted((c['number'], c['amount_micros']) for cs in credited[e[5]].values() for c in cs)
    ok("P161 a running total's credits", a['credits_micros'] == sum(c[1] for c in cs[:a['credit_count']]) and all(c[0] > credits_by(e) for c in cs[a['credit_count']:]), when(e), a['credit_count'])
for e, a in good('after-seal'):
    (adv, q, ad), wm = e[5], ms(a['watermark'])
    xs = [r for r in ledger_of[adv] if ad in (None, r[1]) and period(r[2]) == q]
    got = {(c['billing_period'], c['reason']): (c['clicks_delta'], c['voided_delta'], c['cost_delta_micros']) for c in a['changes']}
    found = states([r for r in xs if r[4]['billing_period'] > q], publishes[shard_of.get(adv)], lambda r: weigh(r[4]['billing_period'], r[4]['reason'], r[3]), int.__add__, 0)
    own = functools.reduce(plus, (r[3] for r in xs if r[4]['billing_period'] <= q), ZERO)
    ok('P162 changes after a seal', amounts(a['invoiced']) == own and amounts(a['now']) == functools.reduce(plus, got.values(), own)
       and any(s[2] <= wm <= s[3] and s[5] == sum(weigh(*key, d) for key, d in got.items()) for s in found), when(e), a, own)

# Stories, lookups, explanations and raw clicks: each is the id's rows up to a position that it had during the read.
young = lambda rows, e: all(latest(e) - min(r.stamp, r.item[3] or NEVER) < 59 * DAY for r in rows)
few = lambda rows: sum(r.kind == 'v' for r in rows) < 95
told = lambda r: (r.stamp, r.outcome, r.item[3], r.item[4], r.item[6]) if r.kind == 'a' else (r.stamp, r.outcome, r.item[0], r.item[2])
timeless = lambda cid, t: ', with no time after a backfill' * (t is None and any(r.kind == 'a' and r.item[6] for r in rows_of.get(cid, [])))


def may_name(cid, t, e, pos):
    """The answers that a void could get at that position, at any time of the read."""
    stamps = {earliest(e), latest(e)} | {r.stamp + HORIZON for r in rows_of.get(cid, []) if earliest(e) <= r.stamp + HORIZON <= latest(e)}
    return [named(clicks_of.get(cid, []), t, None, stamp, pos) for stamp in stamps]


for e in by_kind['story'] + by_kind['explain']:
    cid, t = e[5]
    rows, at = rows_of.get(cid, []), moments(cid, e)
    if e[6] == 404 and young(rows, e):
        ok('P72/P78 a confirmed click has a story' + timeless(cid, t), any(len(found) != 1 for pos in at for found in may_name(cid, t, e, pos)), when(e), e[7], rows)
    if e[6] != 200:
        continue
    s = json.loads(e[7])
    if e[0] == 'explain':
        got = [(c['cause']['change'], ms(c['cause']['at']), c['billing_period']) for c in s['changes']]
        if young(rows, e) and few(rows):
            ok("P78 a click's changes", any(got == [ch[:3] for ch in c.changes if ch[5] <= pos] for c in clicks_of[cid] for pos in at)
               or not got and any(len(found) != 1 for pos in at for found in may_name(cid, t, e, pos)), when(e), got, at, rows)
        continue
    got = Counter((ms(a['received_at']), a['status'], ms(a['event_time']), a['cost_micros'], a['backfill']) for a in s['attempts']) + Counter((ms(v['received_at']), v['status'], v['verdict_id'], v['action']) for v in s['verdicts'])
    ok('P72 a story holds only archived rows', not got - Counter(told(r) for r in rows if r.pos <= max(at)), when(e), got - Counter(map(told, rows)), rows)
    if young(rows, e) and few(rows):
        def fits(pos):
            c = next((c for c in clicks_of[cid] if c.row.pos <= pos and c.item[3] == ms(s['event_time'])), None)
            options = may_name(cid, t, e, pos)
            if c is None:
                return s['event_time'] is None and any(len(found) != 1 for found in options)
            return ((t is None or any(len(found) != 1 or found == [c] for found in options)) and (s['void'], s['late'], s['billing_period']) == (c.void_at(pos), c.changes[0][0] == 'late', c.changes[0][2])
                    and not Counter(told(r) for r in rows if r.pos <= pos and (r.kind == 'v' or r.click is c)) - got)
        ok('P72 a story is whole, and of the right click' + timeless(cid, t), any(map(fits, at)), when(e), {k: s[k] for k in ('event_time', 'void', 'late')}, at, 'lacks', list(Counter(map(told, rows)) - got), rows)


def check_verdicts(e, cid, answer):
    rows = rows_of.get(cid, [])
    got = [(v['verdict_id'], v['action'], v['status'], v['status'] != 'duplicate' and ('waiting' if v['state'] == 'expired' else v['state'])) for v in answer['verdicts']]
    want = lambda pos: [(r.item[0], r.item[2], r.outcome, r.outcome != 'duplicate' and r.void and [state for p, state in r.void['states'] if p <= pos][-1]) for r in rows if r.kind == 'v' and r.pos <= pos]
    if young(rows, e) and few(rows) and ok("P170 an id's verdicts and their states", any(got == want(pos) for pos in moments(cid, e)), when(e), got, moments(cid, e), rows):
        n = Counter(v['state'] for v in answer['verdicts'])
        ok("P170 an id's counts of voids", (answer['standing_voids'], answer['waiting_voids']) == (n['standing'], n['waiting']), when(e), answer['standing_voids'], answer['waiting_voids'], n, rows)
        for v, r in zip(answer['verdicts'], [r for r in rows if r.kind == 'v']):
            ok('P149/P170 an expired void takes no click', v['state'] != 'expired' or not r.void['click'], when(e), v, rows)
            ok("P72 a void's click", v['state'] != 'standing' or ms(v['click_event_time']) == r.void['click'].item[3], when(e), v, rows)


for e, answer in good('verdict-list'):
    check_verdicts(e, e[5], answer)
for e, answer in good('verdict-lookup'):
    ok('P170 a lookup names every id', set(e[5]) == {l['click_id'] for l in answer['lists']} | set(answer['unread']), when(e))
    for one in answer['lists']:
        check_verdicts(e, one['click_id'], one)
for e, answer in good('click-lookup'):
    got = {c['index']: [(int(c['advertiser_id']), int(c['ad_id']), ms(c['event_time']), c['cost_micros'], c['billing_period'], c['void'])] for c in answer['clicks']}
    for n, (cid, t) in enumerate(e[5]):
        if n not in answer['unread'] and young(rows_of.get(cid, []), e):
            ok('P170/P173 a lookup finds the click that a void would' + timeless(cid, t), any(got.get(n, []) == [c.item[1:5] + (c.changes[0][2], c.void_at(pos)) for c in found] for pos in moments(cid, e) for found in may_name(cid, t, e, pos)),
               when(e), cid, t, got.get(n), earliest(e), latest(e), moments(cid, e), rows_of.get(cid))
cause_of = {}
for e, pages in good('causes'):
    x, causes = E[e[5]['entry']], [c for page in pages for c in page['causes']]
    key = int(x['advertiser_id']), int(x['ad_id']), ms(x['window_start'])
    got = Counter((c['change'], ms(c['at']), x['billing_period'], c['cost_micros'], c['click_id']) for c in causes)
    ok('P79 causes are complete', all(page['complete'] and page['entry'] == x for page in pages), when(e), x, pages[0]['salts'])
    ok('P79 causes are real changes', not got - Counter(ch[:5] for ch in changes[key]), when(e), got)
    if e[5]['whole']:
        ok('P79 causes add up', (sum(KIND[c['change']][1] for c in causes), sum(KIND[c['change']][1] * c['cost_micros'] for c in causes)) == (x['clicks_delta'], x['cost_delta_micros']), when(e), x, causes[:3])
        cause_of[x['entry_id']] = got
for e, s in good('explain'):
    for c in s['changes']:
        x = c['entry']
        ok('P78 a change leads to its entry', (x is not None) == c['published'] and (x is None or E.get(x['entry_id']) == x and (x['billing_period'], x['window_start'], x['reason']) == (c['billing_period'], s['window_start'], KIND[c['cause']['change']][0])
           and (x['entry_id'] not in cause_of or (c['cause']['change'], ms(c['cause']['at']), c['billing_period'], c['cause']['cost_micros'], s['click_id']) in cause_of[x['entry_id']])), when(e), c)
raw_rows = defaultdict(list)
for c in all_clicks:
    for r in c.rows:
        raw_rows[r.item[1], r.item[2]].append(r)
for e, pages in good('raw'):
    m = e[5]
    rows = [r for r in raw_rows[m['adv'], m['ad']] if m['from'] <= r.item[3] < m['to'] and m['source'] in (None, r.item[5])]
    line = lambda r: (r.item[3], r.stamp, r.item[0], r.item[4], r.item[5], 'click' if r.outcome == 'accepted' else 'duplicate')
    listed = [((ms(c['event_time']), ms(c['received_at']), c['click_id'], c['cost_micros'], c['source'], c['status']), c.get('void')) for page in pages for c in page['clicks']]
    got, row_of = Counter(l for l, _ in listed), {line(r): r for r in rows}
    if ok('P90 raw clicks are real', not got - Counter(map(line, rows)), when(e), list(got - Counter(map(line, rows)))[:3]):
        for l, void in listed:
            ok('P90 a raw click is void or not', l[5] != 'click' or any(row_of[l].click.void_at(pos) == void for pos in moments(l[2], e)), when(e), l, void, rows_of[l[2]])
    if m['whole'] and latest(e) - m['from'] < 60 * DAY:
        missing = Counter(line(r) for r in rows if r.done < e[2]) - got
        ok('P90 raw clicks are whole', not missing, when(e), list(missing)[:3])

# Budgets: the answers against the lists of changes, and those and the archive against the definition in budgets.py.
listed, budget_sent, overdelivery = F.get('budgets', {}), set(), defaultdict(dict)
terms = lambda c: (c['zone'], c['daily_micros'], c['lifetime_micros']) if 'zone' in c else int(c['campaign_id'])
for e in by_kind['budgets']:
    for (key, version, value), status, code in answers(e):
        same = [c for c in listed[key] if c['version'] == version]
        if status != 'retry' or code == 'unknown':
            budget_sent.add((key, version, value))
        if status == 'accepted':
            accepted[key, version] += 1
            ok('budgets: a change is accepted once, kept, and stamped then', accepted[key, version] == 1 and same and terms(same[0]) == value
               and earliest(e) <= ms(same[0]['received_at']) <= latest(e), when(e), key, version, value, same, earliest(e), latest(e))
        elif status != 'retry':
            ok("budgets: a repeat's answer fits", same and terms(same[0]) != value if status == 'rejected' else
               any(c['version'] > version or c['version'] == version and terms(c) == value for c in listed[key]), when(e), key, version, value, status, listed[key])
budget_logs, paced = defaultdict(list), {(int(r['advertiser_id']), int(r['campaign_id'])): r for _, page in good('pacing') for r in page['campaigns']}
unlimited = lambda micros: budgets.NONE if micros is None else micros
for key, cs in listed.items():
    ok('budgets: only what was sent is kept, in order', all((key, c['version'], terms(c)) in budget_sent for c in cs)
       and all(a['version'] > b['version'] and ms(a['received_at']) >= ms(b['received_at']) for a, b in zip(cs, cs[1:])), key, cs)
    budget_logs[key[0]] += [budgets.Change(ms(c['received_at']) / 1000, key[1:], c['version'], budgets.Limits(c['zone'], *map(unlimited, terms(c)[1:])) if 'zone' in c else terms(c)) for c in cs]
for adv, log in budget_logs.items():
    log.sort(key=lambda c: (c.stamp, c.version))
    own, before, days = [c for c in all_clicks if c.item[1] == adv], {}, {}
    touched = {ch[2] for c in own for ch in c.changes} | {period(round(c.stamp * 1000) - grace) for c in log}
    own = [budgets.Click(c.item[2], c.item[3] // 1000, c.row.stamp / 1000, c.item[4], [ch[1] / 1000 for ch in c.changes[1:]]) for c in own]
    for q in (q for q in F['periods'] if q['period'] in touched):
        days = {k: d for k, d in budgets.definition(own, log, ms(q['cut']) / 1000, ms(q['end']) / 1000).items() if k}
        excess = {k: d[0] - d[1] for k, d in days.items()}
        if moved := [n for k in {*excess, *before} if (n := excess.get(k, 0) - before.get(k, 0))]:
            overdelivery[q['period']][adv] = sum(moved)
        before = excess
    for campaign, c in {c.key[1]: c for c in log if c.key[0] == 'campaign'}.items():
        row, left = paced.get((adv, campaign)), max(0, c.value.lifetime - sum(d[1] for k, d in days.items() if k[0] == campaign))
        ok("budgets: a follower's pacing ends right", row and (row['version'], unlimited(row['lifetime_left_micros'])) == (c.version, left), adv, c, row, left)
if listed:
    print('budgets:', sum(map(len, listed.values())), 'changes,', sum(map(len, overdelivery.values())), 'invoices with overdelivery;',
          sum(e[1] == 0 and page['caught_up'] for e, page in good('spend')), 'reads of spend as columns')

# Seals and invoices.
lines, journal, running, asked, number, previous = defaultdict(dict), defaultdict(dict), Counter(), Counter(), 0, '0' * 64
for (adv, ad, t), chs in changes.items():
    for kind, _, q, cost, _, _ in chs:
        reason, dc, dv = KIND[kind]
        for sums, key in ((lines[q], (adv, ad, period(t))), (journal[q], (period(t), reason))):
            sums[key] = plus(sums.get(key, ZERO), (dc, dv, dc * cost))
final, invoice = {q['period']: q for q in F['periods']}, {}
ok('P6/P44 every change is in a sealed period', set(lines) | {q for q in credited if any(credited[q].values())} <= set(F['seals']), set(lines) - set(F['seals']))
for q in sorted(F['seals']):
    got, p = {(int(l['advertiser_id']), int(l['ad_id']), l['service_period']): amounts(l) for l in F['lines'][q][:-1]}, final[q]
    want = {k: s for k, s in lines[q].items() if s != ZERO or k in got}  # A void and its retraction need no line.
    ok('P39/P46 lines equal the model', got == want, q, [(k, got.get(k), want.get(k)) for k in set(got) | set(want) if got.get(k) != want.get(k)][:5])
    r, cs = p['recount'], [c for cs in credited[q].values() for c in cs]
    ok('P2/P39 a seal equals the model', (p['clicks'], p['cost_micros'], p['credit_count'], p['credits_micros']) == (sum(s[0] for s in want.values()), sum(s[2] for s in want.values()), len(cs), sum(c['amount_micros'] for c in cs)), p)
    figures = {k: recount[q][k] for k in ('duplicates', 'invalid', 'too_old', 'too_old_cost_micros', 'adjustments')} | {'conflicts': sum(conflicts[q].values()), 'unmatched_verdicts': sum(unmatched[q].values())}
    ok("P39/P63/P150/P163 a seal's reconciliation", all(r[k] == n for k, n in figures.items()) and r['clicks'] == r['attempts'] - r['invalid'] - r['duplicates'] - r['voided'] + r['prior_period_clicks'], q, r, figures)
    ok('P40/P41 hashes', len(set(F['seals'][q])) == 1 and hashlib.sha256(F['seals'][q][0]).hexdigest() == p['seal_hash'] and p['previous_seal_hash'] == previous, q)
    previous, cost = p['seal_hash'], Counter({adv: 0 for adv, cs in credited[q].items() if cs} | dict.fromkeys(overdelivery[q], 0))
    for (adv, _, _), s in want.items():
        cost[adv] += s[2]
    ok('P46/P138 one invoice each', sorted(int(i['advertiser_id']) for i in F['invoices'][q][:-1]) == sorted(cost), q)
    for i in F['invoices'][q][:-1]:
        adv, number = int(i['advertiser_id']), number + 1
        credit = sum(c['amount_micros'] for c in credited[q].get(adv, []))
        excess = overdelivery[q].get(adv, 0)
        ok('budgets: overdelivery equals the model', (i.get('overdelivery_micros') or 0) == excess, i, excess)
        running[adv] += cost[adv] - credit - excess
        whole, rest = divmod(running[adv], 10000)
        due = whole + (rest > 5000 or rest == 5000 and whole % 2) - asked[adv]
        asked[adv] += due
        invoice[q, adv] = i
        ok('P40/P45/P138 an invoice equals the model', (i['number'], i['cost_micros'], i.get('credits_micros', 0), i['amount_due']) == (number, cost[adv], credit, due) and due * 10000 == cost[adv] - credit - excess + i['rounding_micros'], i, due)
    sheet = lambda name: list(csv.DictReader(io.StringIO(F['downloads'][f'/v1/periods/{q}/{name}.csv'].decode())))
    ok('P160 the journal', {(r['service_period'], r['reason']): (int(r['clicks']), int(r['voided']), int(r['cost_micros'])) for r in sheet('journal') if r['type'] == 'clicks'} == journal[q]
       and sum(int(r['credits_micros']) for r in sheet('journal') if r['type'] == 'credits') == p['credits_micros'], q)
    got = {(r['source'], r['service_period'], k): int(r[k]) for r in sheet('sources') for k in ('gross_clicks', 'gross_micros', 'voided_clicks', 'voided_micros') if int(r[k])}
    ok('P157 sums by source', got == {k: n for k, n in sources[q].items() if n}, q, [(k, got.get(k, 0), sources[q][k]) for k in set(got) | set(sources[q]) if got.get(k, 0) != sources[q][k]][:6])
    if q in F['conflicts']:
        ok('P63 conflicts', Counter((c['click_id'], ms(c['received_at']), c['cost_micros'], c['click_cost_micros']) for c in F['conflicts'][q]) == conflicts[q], q)
        got = Counter((v['verdict_id'], v['click_id'], ms(v['received_at'])) for v in F['unmatched'][q])
        ok('P63 unmatched verdicts', got == unmatched[q], q, [(k, rows_of[k[1]]) for k in list(got - unmatched[q])[:1]], 'missing', [(k, rows_of[k[1]]) for k in list(unmatched[q] - got)[:1]])
same = lambda a, b: b and all(a[k] == b[k] for k in ('number', 'clicks', 'voided', 'cost_micros', 'amount_due', 'rounding_micros', 'series'))
for e, answer in good('periods'):
    ok('P40 a seal never changes', all(q == final[q['period']] for q in answer['periods'] if q['state'] == 'sealed'), when(e))
    ok('P42/P44 no seal before the cut', all(ms(q['cut']) <= latest(e) for q in answer['periods'] if q['state'] == 'sealed'), when(e))
monotonic('P40/P219 a seal stays', [(q['period'], e, q['state'] == 'sealed', q['state'] == 'sealed') for e, a in good('periods') for q in a['periods']])
for e in by_kind['invoice']:
    if e[6] in (200, 404, 409):
        i, a = invoice.get(e[5][:2]), json.loads(e[7])
        ok('P40/P73 reads of an invoice', same(a, i) and a['credits'] == credited[e[5][0]].get(e[5][1], [])[:len(a['credits']) if a['next_cursor'] else None]
           and all(lines[e[5][0]].get((e[5][1], int(l['ad_id']), l['service_period'])) == amounts(l) for l in a['lines']) if e[6] == 200 else not i if e[6] == 404 else e[5][2] != 'sealed', when(e), e[6], e[7][:200])
for e, answer in good('invoices'):
    ok("P40 an advertiser's invoices", all(same(i, invoice.get((i['period'], e[5][0]))) for i in answer['invoices']) and {q for q in e[5][1] if (q, e[5][0]) in invoice} <= {i['period'] for i in answer['invoices']}, when(e))
for e, a in good('statement'):
    adv, month, sealed = e[5]
    want = [invoice[q, adv] for q in sorted(F['seals']) if q[:7] == month and q <= (a['sealed_through'] or '') and (q, adv) in invoice]
    ok('P159 a statement', len(want) == len(a['invoices']) == a['invoice_count'] and all(map(same, a['invoices'], want)) and all(a[k] == sum(i[k] for i in want) for k in ('clicks', 'cost_micros', 'amount_due'))
       and all(q <= a['sealed_through'] for q in sealed if q[:7] == month), when(e), a)
for e in by_kind['download']:
    if e[6] in (200, 409):
        ok('P74 downloads are the same', F['downloads'][e[4]] == e[7] if e[6] == 200 else e[5] != 'sealed', when(e), e[7][:200])


# Rules.
def matching(terms, known=lambda c: True):
    t = lambda x: ms(x) if isinstance(x, str) else x
    a, b, adv, limit = t(terms['from']), t(terms['to']), int(terms.get('advertiser_id') or 0), terms.get('max_clicks_per_minute')
    cs = [c for c in all_clicks if adv in (0, c.item[1]) and terms.get('source') in (None, c.item[5]) and terms.get('backfill') in (None, c.item[6]) and known(c)]
    burst = lambda c: (c.item[5], c.item[1], c.item[2], c.item[3] // MIN)
    bursts = Counter(map(burst, cs))
    return [c for c in cs if a <= c.item[3] < b and (limit is None or bursts[burst(c)] > limit)]


seen_rules = [(e, r) for e, a in good('rules') for r in a['rules']] + good('rule')
ok('P66/P175 a repeat makes no second rule', len({r['reason'] for r in F['rules']}) == len(F['rules']))
for rule in F['rules']:
    n, want = rule['rule_id'], {(c.item[0], c.item[3]): c for c in matching(rule)}
    given = rule_voids[int(n)]
    ok('P67/P68/P151 a rule voids only its clicks', all(k in want and v['click'] is want[k] for k, v in given.items()), rule, [(k, rows_of[k[0]]) for k in given if k not in want][:2])
    singly = [k for k, v in given.items() if v['gone'] and not v['gone'].item[6].startswith('rule:') and k in want]
    ok("P68/P175 a rule's figures", (rule['voided_clicks'], rule['voided_cost_micros']) == (len(given), sum(want[k].item[4] for k in given if k in want))
       and (rule['withdrawn_clicks'], rule['withdrawn_cost_micros']) in ((None, None), (len(singly), sum(want[k].item[4] for k in singly))), rule, len(given), len(singly))
    if rule['state'] == 'retracted':
        ok('P69 a retracted rule leaves no void', all(v['gone'] for v in given.values()), rule, [k for k, v in given.items() if not v['gone']][:3])
    else:
        ok('P68/P148/P151 a rule voids all its clicks', rule['state'] != 'failed' and set(want) == set(given), len(set(want) - set(given)), [(want[k].row, round(want[k].row.sent - T0, 2), round(want[k].row.done - T0, 2)) for k in set(want) - set(given)][:2], rule)
    for e, r in [(e, r) for e, r in seen_rules if r['rule_id'] == n and r['checked_through']][::7]:
        if not rule['max_clicks_per_minute']:
            late = [c.row for k, c in want.items() if c.row.stamp < ms(r['checked_through']) and (k not in given or given[k]['row'].sent > e[3])]
            ok('P68 checked_through is true', not late, when(e), late[:3], r)
        ok('P69 "retracted" is true', r['state'] != 'retracted' or all(v['gone'] and v['gone'].sent < e[3] for v in given.values()), when(e), r)
ids = {r['rule_id']: r for r in F['rules']}
for e, r in seen_rules:
    ok('P68/P211 a rule survives', r['rule_id'] in ids and r['reason'] == ids[r['rule_id']]['reason'] and (not r['retracted_at'] or ids[r['rule_id']]['state'] == 'retracted'), when(e), r)
monotonic("P68 a rule's count never goes back", [(r['rule_id'], e, r['voided_clicks'], r['voided_clicks']) for e, r in seen_rules])
for e, a in good('preview'):
    sure, maybe = matching(e[5], lambda c: c.row.done < e[2]), matching(e[5], lambda c: c.row.sent < e[3])
    live = lambda cs, how: [c.item[4] for c in cs if how(not c.void_at(pos) for pos in moments(c.item[0], e))]
    low, high = live(sure, all), live(maybe, any)
    ok('P65 a preview', len(sure) <= a['clicks'] + a['already_void'] <= len(maybe) and len(low) <= a['clicks'] <= len(high) and sum(low) <= a['cost_micros'] <= sum(high), when(e), e[5], a, len(sure), len(maybe), len(low), len(high))

# Tokens.
made, revoked, revoking = {e[5]: (e, a) for e, a in good('token-create')}, {}, {}
for e in by_kind['token-revoke']:
    revoking.setdefault(e[5], e[2])
    if e[6] == 200:
        revoked.setdefault(e[5], (e, json.loads(e[7])))
for e in by_kind['token-use']:
    gone = revoked.get(e[5])
    if gone and gone[0][3] < e[2] and e[1] not in gone[1]['unreached_nodes']:
        ok('P123/P211 a revoked token is refused', e[6] != 200, when(e), when(gone[0]), gone[1])
    elif revoking.get(e[5], NEVER) > e[3] and e[1] not in made[e[5]][1]['unreached_nodes']:
        ok('P123 a new token holds', e[6] != 401, when(e), when(made[e[5]][0]), e[7])
sys.exit(report())
