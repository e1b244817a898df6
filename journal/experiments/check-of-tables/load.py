#!/usr/bin/env python3
"""Puts a cluster under uneven load and faults, records every request and answer, and writes the record for check.py.

  PORT=7400 python3 load.py --out run.pickle --nodes 5 --seconds 120 --seed 1 [--real] [--light pause,...] [--heavy kill,...]
  python3 check.py run.pickle

Light faults (signals, network, slow disks) and heavy ones (stops, reboots, old disks) come from two threads, so they overlap. All stay
within the promises but `imageall`, which puts all machines back at once. That loses confirmed writes, and the checker must say so.
"""
import argparse, collections, contextlib, glob, hashlib, json, os, pickle, random, re, shutil, signal, subprocess, threading, time, traceback, uuid
from lib import *

LIGHT = 'pause,pauseall,stutter,stutterall,flap,isolate,deaf,mute,link,oneway,stall,reset,delay,split,inbound,outbound'  # More: diskhang, diskslow, leader, and with --regions region, border, thin, relay.
HEAVY = 'kill,term,killall,killmost,reboot,rebootall,wipe,newmachine,olddata,image,unmount,oldall,fork,bare,crashloop'  # More: killleader, killrelay, tables, trust, grow, drain, imageall.
p = argparse.ArgumentParser()
p.add_argument('--out', required=True); p.add_argument('--nodes', type=int, default=3)
p.add_argument('--seconds', type=int, default=120); p.add_argument('--seed', type=int, default=1)
p.add_argument('--rate', type=int, default=800); p.add_argument('--real', action='store_true', help='a real clock, with a cut half-way; needs libfaketime')
p.add_argument('--light', default=LIGHT, help='or none'); p.add_argument('--heavy', default=HEAVY, help='or none')
p.add_argument('--days', type=float, default=4, help='that the manual clock passes')
p.add_argument('--start', default='2027-03-29T20:00:00Z'); p.add_argument('--set', action='append', default=[])
p.add_argument('--calm', type=float, default=6, help='longest pause between faults'); p.add_argument('--keep', action='store_true')
p.add_argument('--pace', type=float, default=1, help="a factor on the readers' pauses")
p.add_argument('--ids', type=int, help='draw all click ids from so many, which tangles clicks, backfills and verdicts')
p.add_argument('--verify', type=int, default=2, help='how many periods to export and verify at the end')
p.add_argument('--old', help="an older release's launcher. The cluster begins on it, and is rolled forward, back, and forward for good")
p.add_argument('--spoil', default='keep,keep,stale,node,node,shard,shard,stripe,cut,flip,zeros,spliced,longer,gone', help='what the fault `tables` does to each saved file')
p.add_argument('--caches', default='ids-table', help='which files the fault `tables` spoils; or histories-index')
p.add_argument('--regions', help='such as aabbc: a zone for each node, with round trips of 10, 60 and 70 ms')
p.add_argument('--java', action='store_true', help='the Java client also sends and reads, as node 0')
p.add_argument('--long', type=float, default=1, help='a factor on the length of light faults')
p.add_argument('--one-back', action='store_true', help='with --old: only one node goes back')
p.add_argument('--story', help='FILE:NAME, a function that takes the place of the heavy faults. The load ends with it')
A = p.parse_args()
settings = {'segment.rows': 3000, 'log.keep': '1m', **dict(s.split('=', 1) for s in A.set)}
if A.real:
    settings['billing.grace'] = '%ds' % ((time.time() + 25 + A.seconds * 0.4) % 86400)
C = Cluster(A.nodes, None if A.real else ms(A.start), settings, proxy=True, keep=A.keep, disks='disk' in A.light, release=A.old or CLI, regions=A.regions)
J = JavaClient(C) if A.java else None
H, faults, outages, stop, t0 = [], [], [], threading.Event(), time.time()
clock = [ms(A.start)]
now = (lambda: int(time.time() * 1000)) if A.real else (lambda: clock[0])
pool, voids, rules, known, credits, too_old, rule_voids, sealed_days = [], [], [], [], [], [], [], []
future, lost, again, seen_wm, entries = collections.deque(), collections.deque(), collections.deque(), {}, collections.deque(maxlen=5000)
under_way, refused = {i: [] for i in C.ids}, {}
say = lambda *a: print('%6.1f' % (time.time() - t0), *a, flush=True)
nap = lambda s: time.sleep(s * A.pace)
EVERYWHERE = int(settings.get('replicas', A.nodes - (A.nodes % 2 == 0))) == A.nodes
MOST = (int(settings.get('replicas', A.nodes)) - 1) // 2


def ask(R, kind, method, path, body=None, meta=None, node=None, timeout=9, **more):
    if hasattr(R, 'java') and kind != 'credits':
        a = time.time()
        status, data = J.raw(path, body)
        H.append((kind, 0, a, time.time(), path, meta, status, b'' if kind == 'page' and status == 200 else data, now()))
        return status, json.loads(data)
    node = node or R.choice([i for i in C.ids if len(under_way[i]) < 10 and time.time() > refused.get(i, 0) + 0.2] or C.ids)  # A paused node must not hold all threads.
    under_way[node].append(1)
    a = time.time()
    status, data = C.raw(node, method, path, body, timeout=timeout, **{'token': getattr(R, 'token', None), **more})
    under_way[node].pop()
    if status == -1:
        refused[node] = a
    H.append((kind, node, a, time.time(), path, meta, status, b'' if kind == 'page' and status == 200 else data, now()))
    if status in (-1, 0, 429, 503):
        time.sleep(0.05)
    try:
        return status, json.loads(data)
    except ValueError:
        return status, None


# Writers.
def advertiser(R):
    x = R.random()
    return 1 if x < 0.4 else 2 if x < 0.6 else 3 + int(R.paretovariate(0.7)) % 150


def new_click(R, cid=None, old=False):
    adv = advertiser(R)
    ad = 7 if adv == 1 and R.random() < 0.97 else 1 + R.randrange(3000) if adv == 2 else 1 + R.randrange(4)
    x = R.random()
    age = (R.randrange(3000) if x < 0.80 else R.randrange(3 * MIN) if x < 0.86 else R.randrange(6 * HOUR) if x < 0.95 else R.randrange(25 * HOUR) if x < 0.985
           else R.choice([DAY, DAY + 1, DAY - 1, -5 * MIN, -5 * MIN - 1]) if x < 0.992 else -R.randrange(6 * MIN))
    if old and x > 0.05:
        age = R.randrange(3 * DAY) if x < 0.5 else R.randrange(15 * DAY) if x < 0.8 else now() % DAY + R.randrange(4) * DAY - R.randrange(3 * MIN) if x < 0.98 else 14 * DAY + R.randint(-1, 1)
    cid = cid or A.ids and 'id%d' % R.randrange(R.choice([A.ids // 50, A.ids, A.ids, A.ids])) or (str(uuid.UUID(int=R.getrandbits(128), version=4)) if R.random() < 0.7 else 'c%x' % R.getrandbits(R.choice([60, 200])))
    return (cid, adv, ad, now() - age, R.choice([0, 1, 5000, 10 ** 12]) if R.random() < 0.01 else R.randrange(2_000_000), None if R.random() < 0.05 else 'pub-%d' % R.randrange(60))


def old(R):
    return pool[-1 - R.randrange(min(len(pool), R.choice([50, 3000, 10 ** 9])))] if R.random() < 0.8 else pool[R.randrange(min(len(pool), 600))]


KEYS = {'clicks': ('click_id', 'advertiser_id', 'ad_id', 'event_time', 'cost_micros', 'source'),
        'verdicts': ('verdict_id', 'click_id', 'action', 'event_time', 'advertiser_id', 'reason'),
        'credits': ('credit_id', 'advertiser_id', 'amount_micros', 'kind', 'reason', 'ad_id', 'service_period')}


def send(R, kind, items, name=None):
    """Each try of a verdict has a reason of its own, by which the checker finds it in the archive. Clicks with a name are a backfill."""
    if kind == 'verdicts':
        items = [v[:5] + ('t%x' % R.getrandbits(60),) for v in items]
    elif kind == 'clicks':
        items = [c[:6] + (name,) for c in items]
    status, answer = ask(R, kind, 'POST', '/v1/backfill?name=' + name if name else '/v1/' + kind, [dict(zip(KEYS[kind], i)) for i in items], items, timeout=20 if name else 9)
    results = answer['results'] if answer and 'results' in answer else None
    left = items if results is None else [items[r['index']] for r in results if r['status'] == 'retry']
    too_old.extend(items[r['index']] for r in results or () if kind == 'clicks' and not name and r.get('code') == 'too_old')
    if left and R.random() < 0.85 and len(again) < 300:
        again.append((kind, left, name))


def writer(R):
    began, items = time.time(), []
    if again and R.random() < 0.6:
        try:
            return send(R, *again.popleft())
        except IndexError:
            pass
    for _ in range(1 + R.randrange(R.choice([5, 40, 200]) * max(1, A.rate // 2000))):
        x = R.random()
        if x < 0.88 or not pool:
            c = future.popleft() if R.random() < 0.01 and len(future) > WRITERS else new_click(R)
        elif x < 0.96:
            c = old(R)
        elif x < 0.97 and items:
            c = R.choice(items)
        elif x < 0.98:
            c = old(R); c = c[:4] + (c[4] // 2,) + c[5:]
        else:
            c = new_click(R, old(R)[0])
        items.append(c)
        if x < 0.88 or x > 0.99:
            pool.append(c)
    send(R, 'clicks', items)
    time.sleep(max(0, len(items) * WRITERS / A.rate - (time.time() - began)))


def bulk(R):
    """So many sound clicks at once that a node passes the Java client's blocks on as they are."""
    stop.wait(R.uniform(0, 4))
    items = [c[:3] + (now() - R.randrange(HOUR),) + c[4:] for c in (new_click(R) for _ in range(800))]
    pool.extend(items)
    for _ in range(R.randint(1, 2)):
        send(R, 'clicks', R.sample(items, 700))


def repeater(R):
    """Sends clicks of any age again, so that a table that lacks some ids is found out."""
    time.sleep(0.1)
    if pool:
        send(R, 'clicks', [c for c in (R.choice(pool) for _ in range(60)) if c[3] > now() - DAY] or pool[-1:])


def backfiller(R):
    stop.wait(R.choice([0.2, 0.2, 0.2, 0.5, 0.5, 4]))
    if not pool:
        return
    items, name = [], 'b%d' % R.randrange(5)
    for _ in range(1 + R.randrange(R.choice([5, 100]))):
        x = R.random()
        c = (lost.popleft() if x < 0.04 and len(lost) > 2 else R.choice(too_old)[:6] if x < 0.1 and too_old else R.choice(items) if x < 0.13 and items
             else new_click(R, R.choice(items)[0], True) if x < 0.17 and items else old(R) if x < 0.35 else new_click(R, old(R)[0], True) if x < 0.5 else new_click(R, None, True))
        items.append(c)
        pool.append(c)
    if R.random() < 0.3 and not hasattr(R, 'java'):
        ask(R, 'backfill-preview', 'POST', '/v1/backfill/preview?name=preview', [dict(zip(KEYS['clicks'], i)) for i in items], items, timeout=20)
    send(R, 'clicks', items, name)


def judge(R):
    nap(0.15)
    if not pool:
        return
    items = []
    for _ in range(1 + R.randrange(40 if A.ids else 12)):
        x, c, vid = R.random(), old(R), 'v%d' % R.randrange(R.choice([3, 10 ** 6]))
        if x < 0.06:
            c = new_click(R); future.append(c)
        elif x < 0.1:
            c = new_click(R, None, True); lost.append(c)
        if x < 0.6 or not voids:
            v = (vid, c[0], 'void', R.choice([c[3], c[3], c[3], None, c[3] + R.randrange(-5000, 5000), c[3] + R.randrange(-26 * HOUR, 26 * HOUR)]),
                 R.choice([None, None, c[1], c[1], advertiser(R)]))
            voids.append(v)
        elif x < 0.63 and rule_voids:
            v = R.choice(rule_voids[-20:]) + (R.choice(['retract', 'retract_if_found']), None, None)
        else:
            v = voids[-1 - R.randrange(min(len(voids), R.choice([10, 10 ** 9])))]
            v = (v if x < 0.69 else v[:3] + (None, 1) if x < 0.71 else v[:2] + ('retract', None, None) if x < 0.87 else v[:2] + ('retract_if_found', None, None) if x < 0.94
                 else (vid,) + v[1:] if x < 0.97 else (vid, c[0], R.choice(['retract', 'retract_if_found']), None, None))
        items.append(v)
    send(R, 'verdicts', items)


def accountant(R):
    nap(0.2)
    items, x = [], R.random()
    for _ in range(1 + R.randrange(R.choice([3, 30]))):
        y = R.random()
        if y < 0.75 or not credits:  # Long reasons fill volumes, so that the control shard writes and merges files.
            c = ('k%x' % R.getrandbits(60), R.choice([advertiser(R), 900 + R.randrange(9)]), R.choice([1, -1, 1]) * (1 + R.randrange(R.choice([10 ** 4, 10 ** 8, 10 ** 15]))),
                 R.choice(['goodwill', 'pricing', 'overdelivery', 'fraud']), 'r' * R.choice([5, 1000, 1000]), R.choice([None, 1, 7]), R.choice([None, iso(now() - R.randrange(-DAY // 4, 4 * DAY))[:10]]))
            credits.append(c)
        else:
            c = R.choice(credits[-R.choice([30, 10 ** 9]):])
            c = c if y < 0.93 else c[:2] + (1 + R.randrange(10 ** 9),) + c[3:]
        items.append(c)
    if x < 0.15:
        ask(R, 'credits-preview', 'POST', '/v1/credits/preview', [dict(zip(KEYS['credits'], i)) for i in items], items)
    else:
        send(R, 'credits', items)
    m = R.choice([{'credit_id': items[0][0]}, {'after': max(0, int(len(credits) * R.uniform(0.5, 0.9)))}, {'advertiser_id': R.choice(credits)[1], 'period': iso(now() - R.randrange(2 * DAY))[:10]}])
    ask(R, 'credit-list', 'GET', '/v1/credits?limit=20&' + '&'.join(f'{k}={v}' for k, v in m.items()), meta=m)


def analyst(R):
    nap(0.5)
    x = R.random()
    if x < 0.15:
        a = now() - R.choice([5 * MIN, 3 * HOUR, 2 * DAY, 10 * DAY])
        terms = {'from': a, 'to': max(a + MIN, now() + R.choice([-30 * HOUR, -MIN, 30_000, 2 * HOUR, DAY, 5 * DAY])), 'reason': 'r%d' % R.getrandbits(30)}
        y = R.random()
        terms.update({'source': 'pub-%d' % R.randrange(60)} if y < 0.35 else {'advertiser_id': 5 + R.randrange(20)} if y < 0.5 else {'backfill': 'b%d' % R.randrange(5)} if y < 0.62
                     else {'max_clicks_per_minute': R.choice([1, 3, 8]), 'source': 'pub-%d' % R.randrange(60)} if y < 0.8 else {'max_clicks_per_minute': R.choice([1, 2, 5]), 'advertiser_id': 4 + R.randrange(6)})
        ask(R, 'preview', 'POST', '/v1/rules/preview', terms, terms, timeout=20)
        for _ in range(3):
            status, rule = ask(R, 'rule', 'POST', '/v1/rules', terms, terms, headers={'Idempotency-Key': terms['reason']})
            if status in (200, 201):
                rules.append(rule['rule_id'])
                break
    elif x < 0.20 and rules:
        ask(R, 'rule', 'POST', f'/v1/rules/{R.choice(rules)}/retract', b'')
    else:
        ask(R, 'rules', 'GET', '/v1/rules')


def ticker(R):
    time.sleep(R.choice([0.05, 0.3, 0.3, 1.5]))
    due = ms(A.start) + A.days * DAY * (time.time() - t0) / A.seconds
    step = int(R.uniform(0.5, 1.5) * (due - clock[0])) if due > clock[0] and R.random() < 0.25 else R.choice([1, 999, 15000, MIN, R.randrange(1, MIN)])
    clock[0] += max(step, 1)
    ask(R, 'clock', 'POST', '/v1/clock', {'now': clock[0]}, clock[0])


def tokens(R):
    nap(1)
    name = 't%x' % R.getrandbits(50)
    status, made = ask(R, 'token-create', 'POST', '/v1/tokens', {'name': name, 'role': 'finance'}, name)
    if status in (200, 201):
        known.append((name, made['token']))
        for i in C.ids:
            ask(R, 'token-use', 'GET', '/v1/whoami', meta=name, node=i, token=made['token'], timeout=2)
    if known:
        name, secret = R.choice(known)
        if R.random() < 0.5:
            ask(R, 'token-revoke', 'DELETE', '/v1/tokens/' + name, meta=name)
        for i in C.ids:
            ask(R, 'token-use', 'GET', '/v1/whoami', meta=name, node=i, token=secret, timeout=2)


# Readers.
def span(R):
    to = now() + R.choice([10 * MIN, DAY, -R.randrange(HOUR), -R.randrange(DAY)])
    start = to - R.choice([20 * MIN, 3 * HOUR, 26 * HOUR, 3 * DAY, R.randrange(1, 2 * DAY), 200 * DAY])
    unit = R.choice([1, MIN, HOUR])
    start, to = start - start % unit, to - to % unit
    return start, max(to, start + unit)


def paged(R, kind, path, meta, limit, most, node=None, timeout=9):
    """All pages of one list, each from any node. The record gets them as one event, beside the single requests."""
    pages, cursor, a = [], '', time.time()
    for _ in range(most):
        status, page = ask(R, 'page', 'GET', f'{path}&limit={limit}&cursor={cursor}', meta=kind, node=node, timeout=timeout)
        if status == 200:
            pages.append(page); cursor = page['next_cursor']
            if cursor is None:
                break
        elif status not in (-1, 0, 429, 503) or not pages:
            break
    if pages:
        H.append((kind, 0, a, time.time(), path, {**meta, 'limit': limit, 'whole': cursor is None}, 200, json.dumps(pages).encode(), now()))
        return pages[0]


def dashboards(R):
    nap(0.06)
    adv, (a, b), x = advertiser(R), span(R), R.random()
    ad = 7 if adv == 1 else old(R)[2] if pool and adv == 2 else 1 + R.randrange(4)
    m = {'adv': adv, 'from': a, 'to': b, 'ad': None, 'as_of': None, 'zone': R.choice([None, None, 'Asia/Kathmandu', 'Europe/Berlin']), 'step': None}
    q, zone = f'from={a}&to={b}', f"&zone={m['zone']}" if m['zone'] else ''
    if adv in seen_wm and R.random() < 0.3 and x < 0.85:
        m['as_of'] = min(R.choice(seen_wm[adv]) - R.choice([0, 0, 1, R.randrange(HOUR)]), max(seen_wm[adv]) - 1)
        q += f"&as_of={m['as_of']}"
    most = 4 if m['as_of'] or 0.65 <= x else 1
    if x < 0.55:
        m['step'], m['ad'] = R.choice(['minute', 'minute', 'hour', 'day', 'month']), ad if R.random() < 0.5 else None
        first = paged(R, 'counts', f"/v1/advertisers/{adv}{'/ads/%d' % ad if m['ad'] else ''}/counts?{q}&step={m['step']}{zone}", m, R.choice([2, 50, 300]), most)
    elif x < 0.85:
        m['step'] = R.choice(['hour', 'day', 'month']) if x < 0.65 else None
        first = paged(R, 'ads', f'/v1/advertisers/{adv}/ads?{q}' + (f"&step={m['step']}{zone}" if m['step'] else ''), m, R.choice([2, 50, 300]), most)
    else:
        m['ad'] = ad if R.random() < 0.6 else None
        m['period'] = iso(now() - R.randrange(2 * DAY))[:10] if R.random() < 0.3 else None
        q += (f'&ad_id={ad}' if m['ad'] else '') + (f"&period={m['period']}" if m['period'] else '')
        first = paged(R, 'ledger', f'/v1/advertisers/{adv}/ledger?{q}', m, R.choice([7, 100]), 5)
    if first and not m['as_of'] and first.get('watermark'):
        seen_wm.setdefault(adv, []).append(ms(first['watermark']))


def watcher(R, node):
    """Stays with one node, so that each node is asked in the first moments after a start, a pause or a cut."""
    nap(0.08)
    m = {'adv': R.choice([1, 4, 5, 6]), 'from': now() - 20 * MIN, 'to': now() + DAY, 'ad': None, 'as_of': None, 'zone': None, 'step': 'hour'}
    if node and known and R.random() < 0.3:
        name, secret = R.choice(known[-8:])
        ask(R, 'token-use', 'GET', '/v1/whoami', meta=name, node=node, token=secret, timeout=2)
    paged(R, 'counts', f"/v1/advertisers/{m['adv']}/counts?from={m['from']}&to={m['to']}&step=hour", m, 50, 1, node, R.choice([0.5, 12]))


def explainer(R):
    nap(0.05)
    x = R.random()
    if not pool:
        return
    c = old(R)
    name = lambda: old(R)[0:4:3] if R.random() < 0.5 or not voids else R.choice(voids[-R.choice([20, 10 ** 9]):])[1:4:2]
    cid, t = name()
    t = t if R.random() < 0.7 else None
    q = f'click_id={cid}' + (f'&event_time={t}' if t else '')
    if x < 0.2:
        ask(R, 'story', 'GET', '/v1/clicks?' + q, meta=(cid, t))
    elif x < 0.3:
        ask(R, 'verdict-list', 'GET', '/v1/verdicts?click_id=' + cid, meta=cid)
    elif x < 0.35:
        ids = [name()[0] for _ in range(20)]
        status, found = ask(R, 'verdict-lookup', 'POST', '/v1/verdicts/lookup', {'click_ids': ids}, ids)
        if status == 200:
            rule_voids.extend((v['verdict_id'], l['click_id']) for l in found['lists'] for v in l['verdicts'] if v['author'].startswith('rule:') and v['state'] == 'standing')
    elif x < 0.4:
        names = [name() for _ in range(20)]
        ask(R, 'click-lookup', 'POST', '/v1/clicks/lookup', {'clicks': [{'click_id': i, 'event_time': t and iso(t)} for i, t in names]}, names)
    elif x < 0.6:
        ask(R, 'explain', 'GET', '/v1/explain?' + q, meta=(cid, t))
    elif x < 0.85 and entries:
        e = R.choice(entries)
        paged(R, 'causes', f"/v1/advertisers/{e.split('-')[0]}/ledger/{e}?", {'entry': e}, R.choice([3, 200]), 6)
    elif x < 0.92:
        a = c[3] - R.choice([0, 1000, 5 * MIN]); b = c[3] + R.choice([1, 1000, 5 * MIN]); source = c[5] if R.random() < 0.5 else None
        paged(R, 'raw', f'/v1/advertisers/{c[1]}/ads/{c[2]}/clicks?from={a}&to={b}' + (f'&source={source}' if source else ''),
              {'adv': c[1], 'ad': c[2], 'from': a, 'to': b, 'source': source}, R.choice([3, 200]), 8)
    else:
        ask(R, 'status', 'GET', '/v1/status')


def finance(R):
    nap(0.25)
    status, periods = ask(R, 'periods', 'GET', '/v1/periods?from=' + iso(max(ms(A.start) * (not A.real), now() - 12 * DAY))[:10])
    if status == 200 and periods['periods']:
        period, adv, x = R.choice(periods['periods'][-4:]), advertiser(R), R.random()
        sealed_days[:] = sealed = [q['period'] for q in periods['periods'] if q['state'] == 'sealed']
        name = period['period']
        ask(R, 'invoice', 'GET', f'/v1/periods/{name}/invoices/{adv}?limit=20', meta=(name, adv, period['state']))
        ask(R, 'running', 'GET', f'/v1/periods/{name}/running?top=5', meta=name)
        if x < 0.3:
            ask(R, 'invoices', 'GET', f'/v1/advertisers/{adv}/invoices', meta=(adv, sealed))
        elif x < 0.5:
            ask(R, 'statement', 'GET', f'/v1/advertisers/{adv}/statements/{name[:7]}', meta=(adv, name[:7], sealed))
        elif x < 0.8:
            ask(R, 'download', 'GET', f"/v1/periods/{name}/{R.choice(['invoices.csv', 'journal.csv', 'sources.csv'])}", meta=period['state'])
        elif x < 0.9:
            ask(R, 'health', 'GET', '/v1/health')
        if sealed:
            day, ad = R.choice(sealed), R.choice([None, 7 if adv == 1 else 1])
            ask(R, 'after-seal', 'GET', f'/v1/advertisers/{adv}/periods/{day}/changes' + (f'?ad_id={ad}' if ad else ''), meta=(adv, day, ad))


cursors, spenders = {0: '', 1: ''}, {}


def feed(R, k=0, limit=None):
    status, page = ask(R, 'feed', 'GET', f'/v1/feed?limit={limit or R.choice([[1, 300, 3000], [10000]][k])}&cursor={cursors[k]}', meta=k)
    if status == 200:
        cursors[k] = page['next_cursor']
        entries.extend(e['entry_id'] for e in page['entries'] if e['reason'] in ('fraud', 'reinstated') and R.random() < 0.3 or R.random() < 0.03)
        if page['caught_up']:
            nap(0.3)
            return True


def spend(R, k):
    """A follower is (a name, its day, its cursor). Now and then it begins anew, with another day."""
    if k not in spenders or R.random() < 0.01:
        spenders[k] = [R.getrandbits(40), iso(now() - R.choice([0, 0, DAY, 3 * DAY]))[:10], '']
    name, day, cursor = spenders[k]
    status, page = ask(R, 'spend', 'GET', f'/v1/spend?day={day}&limit={R.choice([[7, 60, 1000], [10000]][k % 2])}&cursor={cursor}', meta=(name, day))
    if status == 200:
        if R.random() < 0.95:  # Otherwise the page is applied, and asked for again.
            spenders[k][2] = page['next_cursor']
        if page['caught_up']:
            nap(0.3)


# Faults.
def leader(R):
    status, body = C.call(R.choice(C.ids), 'GET', '/v1/status', timeout=2)
    return status == 200 and R.choice(body['shards'])['leader'] or R.choice(C.ids)


def light(R):
    stop.wait(R.uniform(0.5, A.calm))
    if A.light == 'none' or stop.is_set():
        return
    kind, some = R.choice(A.light.split(',')), R.sample(C.ids, R.randint(1, MOST))
    rest, a, b = [i for i in C.ids if i not in some], *R.sample(C.ids, 2)
    long, began = R.choice([0.3, 0.7, 1.5, 3, 6]) * A.long, time.time()
    region = lambda name: [i for i in C.ids if A.regions[i - 1] == name]
    if kind in ('region', 'border', 'thin', 'relay'):
        here, there = map(region, R.sample(sorted(set(A.regions)), 2))
        some, rest = here, [i for i in C.ids if i not in here]
        kind, border = 'isolate' if kind == 'region' else kind, [[i, j] for i in here for j in there]
        border += [[j, i] for i, j in border] * (R.random() < 0.7)
    elif kind == 'leader':
        kind, some = R.choice(['pause', 'isolate', 'deaf', 'mute']), [leader(R)]
        rest = [i for i in C.ids if i not in some]
    what = (a, b) if kind in ('link', 'oneway', 'reset', 'stall') else C.ids if kind.endswith('all') or kind == 'flap' else some
    if kind in ('pause', 'pauseall'):
        for i in what:
            C.signal(i, signal.SIGSTOP)
    elif kind in ('isolate', 'deaf', 'mute'):
        C.net(cut=[[i, j] for i in some for j in rest if kind != 'deaf'] + [[j, i] for i in some for j in rest if kind != 'mute'])
    elif kind in ('link', 'oneway'):
        C.net(cut=[[a, b]] + [[b, a]] * (kind == 'link'))
    elif kind in ('inbound', 'outbound'):
        C.net(block=[[j, i] if kind == 'inbound' else [i, j] for i in some for j in rest])
    elif kind in ('diskhang', 'diskslow'):
        for i in some:
            C.disk(i, R.choice('wra'), 0 if kind == 'diskhang' else R.choice([10, 100, 400]))
    elif kind in ('border', 'relay'):
        C.net(cut=(what := border))
    elif kind == 'thin':
        C.net(thin=(what := [[i, j, R.choice([5, 30, 200])] for i, j in border]))
    elif kind == 'split':
        what = [[i, j] for i in C.ids for j in C.ids if i != j and R.random() < 0.4]
        C.net(cut=what)
    elif kind == 'stall':
        what = [a, b, R.randint(1, 3)]
        C.net(stall=what)
    elif kind == 'delay':
        C.net(delay=[[i, j, R.choice([0, 20, 100, 250])] for i in C.ids for j in C.ids])
    say('light', kind, what, long)
    since = time.time()
    while time.time() < began + long and not stop.is_set():
        if kind == 'reset':
            C.net(reset=R.sample(C.ids, 2))
        elif kind == 'relay':  # A node that may carry the detours stands still, or loses its connections.
            time.sleep(1.5)
            relay = R.choice([i for i in C.ids if i not in here + there])
            C.signal(relay, signal.SIGSTOP); time.sleep(R.choice([0, 0.5, 2])); C.signal(relay, signal.SIGCONT)
            C.net(reset=[R.choice(here + there), relay])
        elif kind in ('flap', 'stutter', 'stutterall'):
            group = R.sample(what, 1 if kind == 'flap' else R.randint(1, len(what)))
            [C.signal(i, signal.SIGSTOP) for i in group]
            time.sleep(R.uniform(0.3, 0.8) if kind == 'flap' else R.uniform(0.05, 0.3))
            [C.signal(i, signal.SIGCONT) for i in group]
        time.sleep(0.05)
    if kind in ('isolate', 'deaf', 'mute') and EVERYWHERE:
        outages.append((kind, some, since, time.time()))
    C.net(heal=True)
    for i in C.ids:
        C.signal(i, signal.SIGCONT); C.disk(i)
    faults.append((kind, what, began, time.time()))


def down(nodes, sig=signal.SIGKILL):
    [C.signal(i, sig) for i in nodes]
    [C.kill(i, 0) for i in nodes]
    [C.kill(i) for i in nodes]


def up(nodes):
    [C.start(i) for i in nodes]


def nothing_served(kind, nodes, seconds):
    since = time.time()
    wait(lambda: all(C.raw(i, 'GET', '/health/live', timeout=1)[0] > 0 for i in nodes), 20)
    time.sleep(seconds)
    if EVERYWHERE:
        outages.append((kind, nodes, since, time.time()))


copies = collections.defaultdict(list)


def take_copy(R, i):
    """Mostly of a paused node. Otherwise the files are from different moments."""
    name = R.choice('ab')
    if R.random() < 0.7:
        C.signal(i, signal.SIGSTOP)
    C.copy(i, name)
    C.signal(i, signal.SIGCONT)
    copies[i] = [n for n in copies[i] if n != name] + [name]
    return name


stripes = collections.defaultdict(list)


def collector(R):
    """Keeps versions of the saved tables' files, of all nodes and shards."""
    stop.wait(1)
    for path in glob.glob(f'{C.dir}/node-*/data/*/files/{A.caches}-*.cache'):
        with contextlib.suppress(OSError):
            data = open(path, 'rb').read()
            if data not in stripes[path]:
                stripes[path].append(data)


def spoil_tables(R, i):
    for folder in glob.glob(f'{C.dir}/node-{i}/data/click-*/files'):
        shard = folder.split('/')[-2]
        names = sorted({os.path.basename(path) for path in list(stripes)})
        for name in {*R.sample(names, min(len(names), 256 if A.caches == 'ids-table' else 40)), *glob.glob(f'{A.caches}-*.cache', root_dir=folder)}:
            path = f'{folder}/{name}'
            versions = lambda wanted: [v for other, vs in list(stripes.items()) if wanted(other.split('/')[-3] == shard, other.endswith(name)) for v in vs[-3:]] or [b'']
            own = open(path, 'rb').read() if os.path.exists(path) else b'x'
            at, how = R.randrange(len(own) or 1), R.choice(A.spoil.split(','))
            data = {'stale': R.choice(stripes[path] or [own]), 'node': R.choice(versions(lambda s, n: s and n)), 'shard': R.choice(versions(lambda s, n: n and not s)),
                    'stripe': R.choice(versions(lambda s, n: s and not n)), 'cut': own[:R.choice([0, 3, at, len(own) - 1])], 'longer': own + own, 'zeros': own[:at] + bytes(len(own) - at),
                    'flip': own[:at] + bytes(b ^ 1 << R.randrange(8) for b in own[at:at + 1]) + own[at + 1:], 'spliced': own[:at] + R.choice(stripes[path] or [own])[at:]}.get(how)
            if data is not None:
                open(path, 'wb').write(data)
            elif how == 'gone' and os.path.exists(path):
                os.remove(path)
            F.setdefault('spoiled', collections.Counter())[how] += 1


rolls = [(release, i) for release in (CLI, A.old, CLI) for i in C.ids] if A.old else []
if A.one_back:
    rolls = rolls[:A.nodes] + [(A.old, 2), (CLI, 2)]


def roll(R):
    """One node changes its release, mostly by a kill. After the last, the upgrade is finished, and a node is killed at once."""
    release, i = rolls.pop(0)
    say('ROLL', i, 'back' if release == A.old else 'forward')
    down([i], R.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
    C.release[i], began = release, time.time()
    up([i])
    faults.append(('roll' if C.ready(90) else 'not-ready', [i], began, time.time()))
    if not rolls:
        C.launcher = CLI
        for _ in range(20):
            done = C.cli('upgrade', 'finish', '--dir', C.dir)
            say('FINISH', done.returncode, (done.stdout + done.stderr)[:200])
            if not done.returncode:
                down([i]); up([i])
                F['finished'] = time.time()
                break


def heavy(R):
    stop.wait(R.uniform(2, 2 * A.calm))
    if A.heavy == 'none' or stop.is_set():
        return
    for i in C.ids:
        if not C.pid(i):
            say('NODE DIED BY ITSELF', i, C.procs[i].returncode); faults.append(('died', i, time.time(), time.time())); C.start(i)
    if rolls and R.random() < 0.7:
        return roll(R)
    kind, order = R.choice(A.heavy.split(',')), R.sample(C.ids, A.nodes)
    some, long, began = order[:R.randint(1, MOST)], R.choice([0, 0, 0.7, 3, 8]), time.time()
    some = R.choice([some, C.ids]) if kind == 'tables' else C.ids if kind in ('killall', 'rebootall', 'oldall', 'imageall') else order[:MOST + 1] if kind == 'killmost' else order[:1] if kind in ('image', 'fork', 'bare', 'trust', 'drain') else some
    if kind == 'killleader':
        kind, some = 'kill', [leader(R)]
    elif kind == 'killrelay':  # The last relay that a log names.
        named = sorted(m for i in C.ids for m in re.findall(r'^(\S+) .*now reaches it through\D*(\d+)', C.log(i), re.M))
        kind, some = 'kill', [int(named[-1][1]) if named else order[0]]
    for i in ([i for i in C.ids if not copies[i]] + order[-1:]) * bool(re.search('old|image|fork', A.heavy)):
        take_copy(R, i)
    say('HEAVY', kind, some, long)
    data = lambda i: f'{C.dir}/node-{i}/data'
    if kind == 'fork':  # A minority is away, one of the rest goes back to an image, and those that know better are cut off.
        name, away, knowing = take_copy(R, some[0]), order[1:1 + MOST], order[1 + MOST:]
        C.net(apart=away); time.sleep(3)
        down(some); C.put_back(some[0], name); C.reboot(some[0])
        C.net(apart=knowing); up(some)
        nothing_served(kind, some + away, 3)
        C.net(apart=[])
    elif kind in ('bare', 'trust'):  # A reboot beside a bare majority.
        down(order[1:1 + MOST]); time.sleep(2)
        down(some); C.reboot(some[0]); up(some)
        nothing_served(kind, some + order[1 + MOST:], 3)
        if kind == 'trust':
            ask(R, 'trust', 'POST', f'/v1/nodes/{some[0]}/trust', b'', node=some[0], timeout=30); time.sleep(3)
    elif kind in ('unmount', 'oldall'):  # A start with no data or old data, and then the intact disks return.
        down(some)
        for i in some:
            os.rename(data(i), data(i) + '.intact')
            if kind == 'oldall' and R.random() < 0.7:
                C.put_back(i, copies[i][0], ['data'])
        up(some)
        time.sleep(R.uniform(2, 8))
        down(some)
        for i in some:
            shutil.rmtree(data(i), ignore_errors=True); os.rename(data(i) + '.intact', data(i))
    elif kind in ('grow', 'drain'):
        for body in [{'duty': 'drained'}, {'duty': 'active'}] if kind == 'drain' else [None]:
            for _ in range(40):
                status, nodes = ask(R, 'admin', 'GET', '/v1/nodes')
                if status == 200 and ask(R, 'admin', 'POST', f'/v1/nodes/{some[0]}/duty' if body else '/v1/shards',
                                         {'version': nodes['version'], **(body or {'click_shards': min(nodes['wanted_click_shards'] + 1, A.nodes + 4)})})[0] == 200:
                    break
                time.sleep(0.5)
            time.sleep(3 if body else 0)
    else:
        down(some, signal.SIGTERM if kind == 'term' else signal.SIGKILL)
        for i in some:
            if kind == 'tables':
                spoil_tables(R, i)
            if kind in ('wipe', 'newmachine'):
                shutil.rmtree(data(i))
            if kind == 'newmachine':
                [os.remove(f) for name in ('progress.marks', 'peers.marks', 'first.disks', 'clock') for f in glob.glob(f'{C.dir}/node-{i}/config/{name}')]
            if kind in ('olddata', 'image', 'imageall'):
                C.put_back(i, R.choice(copies[i]), ['data'] + ['config'] * (kind != 'olddata'))
            if kind in ('reboot', 'rebootall', 'image', 'imageall', 'newmachine') or kind in ('wipe', 'olddata') and R.random() < 0.5:
                C.reboot(i)
        stop.wait(long)
        for _ in range(R.randint(2, 3) if kind == 'crashloop' else R.random() < 0.3):  # Killed again while it recovers.
            up(some); time.sleep(R.uniform(1.5, 5)); down(R.choice([some, some, order[-1:], C.ids]))
    up(C.ids)
    faults.append((kind, some, began, time.time()))
    if kind not in ('kill', 'term', 'grow') or R.random() < 0.5:
        ended = time.time()
        if not C.ready(90):
            say('NOT READY 90 s after', kind, {i: p.returncode for i, p in C.procs.items()}, [C.raw(i, 'GET', '/health/ready')[1] for i in C.ids]); faults.append(('not-ready', some, began, time.time()))
            stop.wait(A.seconds)
        say('ready after %.1f s' % (time.time() - ended))


def by_java(job):
    def run(R):
        R.java = True
        job(R)
    return run


def loop(job, seed):
    R = random.Random(f'{A.seed}-{seed}')
    while not stop.is_set():
        try:
            job(R)
        except Exception:
            traceback.print_exc(); time.sleep(1)


DUMP = '''void main(String[] a) throws Exception { try (var c = java.sql.DriverManager.getConnection("jdbc:duckdb:"); var s = c.createStatement()) { for (String q : a) s.execute(q); } }'''


def archive(seals):
    """Downloads the archive, checks its hashes, and reads it with stock DuckDB."""
    folder, queries, shards = C.tmp + '/archive', ['SET threads = 2'], set()
    os.makedirs(folder)
    for period, seal in seals.items():
        for k in range(len(json.loads(seal[0])['click_shards'])):
            shards.add(k)
            for f in C.pages(f'/v1/periods/{period}/archive/click-{k}', 'files'):
                if f['name'].startswith(('attempts-', 'verdicts-')) and 'carried' not in f['name'] and not os.path.exists(f"{folder}/{f['name']}"):
                    data = C.get(f"/v1/archive/click-{k}/{f['name']}?copy={random.randrange(2 * MOST + 1)}", parse=False)
                    assert hashlib.sha256(data).hexdigest() == f['sha256'], f
                    open(f"{folder}/{f['name']}", 'wb').write(data)
    for k in shards:
        for kind, cols in (('attempts', 'click_id, advertiser_id, ad_id, event_time_ms, cost_micros, source, backfill'), ('verdicts', 'verdict_id, click_id, action, event_time_ms, advertiser_id, reason, author')):
            if glob.glob(f'{folder}/{kind}-click-{k}-*'):
                queries.append(f"COPY (SELECT position, stamp_ms, {cols} FROM (FROM read_parquet('{folder}/{kind}-click-{k}-*.parquet', union_by_name = true)"
                               f" UNION ALL BY NAME SELECT NULL::VARCHAR AS backfill WHERE false)) TO '{folder}/{kind}.{k}.csv' (HEADER false, NULLSTR '~')")
    open(folder + '/Dump.java', 'w').write(DUMP)
    java = C.cli('--java-home').stdout.strip() + '/bin/java'
    subprocess.run([java, '--enable-native-access=ALL-UNNAMED', '-cp', os.path.abspath('release/target/native') + '/*', folder + '/Dump.java', *queries], check=True)
    return {os.path.basename(f): open(f).read() for f in glob.glob(folder + '/*.csv')}


WRITERS = 8
F, more_jobs = {}, []
try:
    if A.story:
        exec(compile(open(file := A.story.split(':')[0]).read(), file, 'exec'))
    jobs = ([light, heavy, collector, repeater] + [writer] * WRITERS + [judge, backfiller, accountant, dashboards, explainer, finance] * 2 + [dashboards, feed, lambda R: feed(R, 1), analyst, tokens]
            + [lambda R, k=k: spend(R, k) for k in range(3)] + [lambda R, i=i: watcher(R, i) for i in C.ids] + [ticker] * (not A.real))
    jobs += [by_java(job) for job in [writer] * 6 + [bulk, repeater, judge, backfiller, dashboards, dashboards, lambda R: watcher(R, None)]] * A.java
    threads = [threading.Thread(target=loop, args=(job, k), daemon=True) for k, job in enumerate(jobs + more_jobs)]
    t0 = time.time()
    [t.start() for t in threads]
    stop.wait(A.seconds)
    if A.old and not A.story:
        wait(lambda: time.time() > F.get('finished', 1e99) + 25, 900)
    stop.set()
    [t.join() for t in threads]
    R = random.Random(0)
    F['ready'] = C.ready(120); say('ready', F['ready'])
    end = time.time() + 60
    while again and time.time() < end:
        send(R, *again.popleft())
    if not A.real:
        clock[0] += 10; C.must('POST', '/v1/clock', {'now': clock[0]})
    mark = now()
    settled = lambda: all(r['state'] in ('done', 'retracted', 'failed') or r['state'] == 'watching' and ms(r['checked_through']) >= mark for r in C.pages('/v1/rules', 'rules'))
    if not A.real:  # Some rules wait until ten minutes after the last backfill.
        clock[0] += 11 * MIN; C.must('POST', '/v1/clock', {'now': clock[0]})
    F['rules_settled'] = wait(settled, 15 if A.real else 90) or A.real; say('rules settled', F['rules_settled'])
    if A.real:  # The last days are sealed by a restart with clocks three days on.
        down(C.ids)
        C.env = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': '+3d', 'DONT_FAKE_MONOTONIC': '1', 'FAKETIME_FORCE_MONOTONIC_FIX': '0'}
        up(C.ids); C.ready()
        C.must('POST', '/v1/clock/confirm', {'now': now() + 3 * DAY})
        F['rules_settled'] = wait(settled, 60)
        down(C.ids); C.env['FAKETIME'] = '+6d'; up(C.ids); C.ready()
        target = now() + 6 * DAY
        C.must('POST', '/v1/clock/confirm', {'now': target})
    else:
        target = clock[0] + 3 * DAY
        C.must('POST', '/v1/clock', {'now': target})
    F['sealed'] = wait(lambda: (lambda qs: ms(qs[-1]['cut']) > target and all(q['state'] == 'sealed' or ms(q['cut']) > target for q in qs))(C.pages('/v1/periods', 'periods')), 120 + 2 * A.days, 1); say('sealed', F['sealed'])
    F['status'], F['periods'], F['rules'] = C.get('/v1/status'), C.pages('/v1/periods', 'periods'), C.pages('/v1/rules', 'rules')
    if not F['sealed']:
        say([q for q in F['periods'] if q['state'] != 'sealed'][0])
    names = [q['period'] for q in F['periods'] if q['state'] == 'sealed']
    for k in (0, 1):
        end = time.time() + 90
        while not feed(R, k, 10000) and time.time() < end:
            pass
    rows = lambda path: [json.loads(l) for l in C.get(path, parse=False).splitlines() if l]
    F['credits'] = C.pages('/v1/credits', 'credits')
    for key in ('lines', 'invoices'):
        F[key] = {q: rows(f'/v1/periods/{q}/{key}.ndjson') for q in names}
    F['downloads'] = {path: C.get(path, parse=False) for q in names for path in (f'/v1/periods/{q}/{f}.csv' for f in ('invoices', 'journal', 'sources'))}
    F['seals'] = {q: [C.get(f'/v1/periods/{q}/seal', nodes=[i], parse=False) for i in C.ids] for q in names}
    F['tables'] = {(q, k, t): C.pages(f'/v1/periods/{q}/ledger/ledger-{k}/{t}', 'rows') for q in names for k in range(F['status']['ledger_shards']) for t in ('entries', 'publishes')}
    busy = [q['period'] for q in F['periods'] if q['state'] == 'sealed' and q['recount']['attempts']]
    F['conflicts'] = {q: C.pages(f'/v1/periods/{q}/conflicts', 'conflicts', 97) for q in busy[-2:]}
    F['unmatched'] = {q: C.pages(f'/v1/periods/{q}/unmatched', 'verdicts', 97) for q in busy[-2:]}
    F['archive'] = archive(F['seals'])
    if A.verify:
        chosen = names[max(0, names.index(busy[-1]) + 1 - A.verify):names.index(busy[-1]) + 1]
        done = [C.cli('export', '--dir', C.dir, '--period', q, '--into', C.tmp + '/export') for q in chosen] + [C.cli('verify', *[f'{C.tmp}/export/{q}' for q in chosen])]
        F['verify'] = [(d.args[1], d.returncode, (d.stdout + d.stderr)[-600:]) for d in done]
    wait(lambda: not problems(C, 1), 30, 1)
    F['health'], F['set-aside'] = C.get('/v1/health'), C.get('/v1/set-aside')
    if A.story:
        epilogue()
except Exception:
    traceback.print_exc()
finally:
    stop.set()
    F['logs'], F['bare_refusals'] = {i: C.log(i) for i in C.ids}, C.bare_refusals
    pickle.dump({'args': vars(A), 't0': t0, 'history': H, 'faults': faults, 'outages': outages, 'final': F}, open(A.out, 'wb'))
    J and J.process.kill()
    C.close()
    say('recorded', len(H), 'requests,', len(faults), 'faults', C.tmp if A.keep else '')
