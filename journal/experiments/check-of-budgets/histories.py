"""The histories of budgets.py on three real nodes, each as one advertiser.   histories.py SEED HISTORIES DAYS [stories]

Nodes are killed and paused throughout. A fraud rule is applied and retracted, the click shards grow from 3 to 5, and the cluster is
restored from a backup, after which the gap is sent again. Invoices, the pacing feed, the campaigns' days and all exports are compared with the model.
"""
from concurrent.futures import ThreadPoolExecutor
from collections import defaultdict
from datetime import date
from common import *
import budgets as m

seed, count, days, stories = *map(int, sys.argv[1:4]), 'stories' in sys.argv
rng = random.Random(seed)
first, zone, grace = (m.FIRST_DAYS[0] - 1, 'UTC', 22500) if stories else (rng.choice(m.FIRST_DAYS), rng.choice(m.ZONES), rng.choice([22500, 240]))
name = lambda day: date.fromordinal(day).isoformat()
limit = lambda micros: None if micros == m.NONE else micros


class Rigged(random.Random):
    """Its first choices are the cluster's."""

    def __init__(self, seed):
        super().__init__(seed)
        self.given = [first, days, zone, grace, 0]

    def choice(self, options):
        return self.given.pop(0) if self.given else super().choice(options)


def in_micros(h):
    usd = lambda v: v._replace(daily=v.daily * 10 ** 6, lifetime=v.lifetime * 10 ** 6) if isinstance(v, m.Limits) else v
    return h._replace(days=days, clicks=[k._replace(cost=k.cost * 10 ** 6) for k in h.clicks], sent=[s._replace(value=usd(s.value)) for s in h.sent],
                      credits=[(t, a * 10 ** 6) for t, a in h.credits])


histories = [m.history(Rigged(seed * 10000 + n)) for n in range(count)] + [in_micros(s[1]) for s in m.STORIES if stories]
histories = {1 + n: h._replace(faults=(), sent=[s._replace(clock_error=0) for s in h.sent]) for n, h in enumerate(histories)}
cut = lambda day: m.cut(histories[1], day)
end, rule_at, retract_at = cut(first + days - 1), cut(first + 3) + 777, cut(first + 5) - 777
events, ruled = defaultdict(lambda: defaultdict(list)), 0  # second -> (order, path) -> items
for a, h in histories.items():
    for s in sorted(h.sent):
        v = s.value
        events[s.arrives][0, '/v1/campaigns' if s.key[0] == 'campaign' else '/v1/campaign-ads'].append({'advertiser_id': a, 'version': s.version + 1} | (
            {'campaign_id': s.key[1], 'zone': v.zone, 'daily_micros': limit(v.daily), 'lifetime_micros': limit(v.lifetime)}
            if s.key[0] == 'campaign' else {'ad_id': s.key[1] + 1, 'campaign_id': v}))
    for n, (stamp, amount) in enumerate(h.credits):
        if amount:
            events[stamp][0, '/v1/credits'].append({'credit_id': f'{a}-{n}', 'advertiser_id': a, 'amount_micros': amount, 'kind': 'goodwill', 'reason': 'r'})
    for n, k in enumerate(h.clicks):
        click = {'click_id': f'{a}-{n}', 'advertiser_id': a, 'ad_id': k.ad + 1, 'event_time': k.time * 1000, 'cost_micros': k.cost}
        if a <= count and not k.flips and max(k.stamp, k.time) < rule_at and rng.random() < .3:
            click['source'], h.clicks[n], ruled = 'farm', k._replace(flips=(rule_at, retract_at)), ruled + 1
        events[k.stamp][1, '/v1/backfill?name=b' if k.stamp - k.time > m.DAY else '/v1/clicks'].append(click)
        for f, stamp in enumerate(k.flips):
            events[stamp][2 + f, '/v1/verdicts'].append(
                {'verdict_id': f'v{f // 2}', 'click_id': click['click_id'], 'action': 'retract' if f % 2 else 'void', 'event_time': k.time * 1000})
model = {a: m.run(h) for a, h in histories.items()}
grow_at, backup_at, restore_at = cut(first + 2) + 5, cut(first + 4) - 4000, cut(first + 4) + 4000
moments = sorted(t for t in {*events, rule_at, retract_at, grow_at, backup_at, restore_at, end} if t <= end)
say(zone, grace, name(first), len(histories), 'histories,', len(moments), 'moments')
feed, cursor, checked = {}, '', Counter()


def check_pacing(now):
    """One follower for the whole run. Nothing is stamped `now` yet."""
    global cursor
    deadline = time.time() + 200
    while True:
        page = c.get(f'/v1/spend/campaigns?limit={rng.choice([7, 100, 10000])}&cursor={cursor}', seconds=200)
        feed.update({(int(r['advertiser_id']), int(r['campaign_id'])): r for r in page['campaigns']})
        cursor = page['next_cursor']
        if page['caught_up'] and ms(page['watermark']) >= now * 1000:
            break
        if time.time() > deadline:
            return expect('the feed catches up', page, now)
        time.sleep(.05 * page['caught_up'])
    for a, h in histories.items():
        log = [x for x in model[a][1] if x.stamp < now]
        right = m.definition(h.clicks, log, now)
        for campaign, change in {x.key[1]: x for x in log if x.key[0] == 'campaign'}.items():
            v, row = change.value, feed.get((a, campaign))
            cost = right.get((campaign, m.local_day(v.zone, now)), [0])[0]
            billed = sum(day[1] for key, day in right.items() if key and key[0] == campaign)
            over = row and ms(row['day_ends_at']) <= now * 1000
            expect(f'pacing of {a}/{campaign} at {iso(now * 1000)}: {row}',
                   row and (row['version'], row['daily_micros' if over else 'daily_left_micros'], row['lifetime_left_micros']),
                   (change.version + 1, limit(max(0, v.daily - cost)), limit(max(0, v.lifetime - billed))))
            checked['rows of the feed'] += 1


def check_invoices(day):
    period = sealed(c, name(day))
    got = {int(i['advertiser_id']): i for i in c.pages(f'/v1/periods/{name(day)}/invoices', 'invoices')}
    due = lambda h, d: m.cents(m.total(m.definition(h.clicks, model[a][1], cut(d), m.start(zone, d + 1))) - sum(x for t, x in h.credits if t < cut(d)))
    for a, h in histories.items():
        s, invoice = model[a][2][day - first], got.get(a, {})
        expect(f'invoice {name(day)}/{a}', (invoice.get('amount_due', 0), invoice.get('overdelivery_micros') or 0), (due(h, day) - due(h, day - 1), s.overdelivery))
        lines = {(r.campaign, name(r.day)): m.line(r) for r in s.rows if m.line(r)}
        if invoice:
            whole = c.get(f'/v1/periods/{name(day)}/invoices/{a}')
            expect(f'lines {name(day)}/{a}', {(int(l['campaign_id']), l['day']): l['amount_micros'] for l in whole.get('overdelivery') or []}, lines)
        else:
            expect(f'lines with no invoice {name(day)}/{a}', {}, lines)
        checked.update({'invoices': bool(invoice), 'lines of overdelivery': len(lines)})


def check_days(a):
    h, log = histories[a], model[a][1]
    right = m.definition(h.clicks, log, end)
    for campaign in {x.key[1] for x in log if x.key[0] == 'campaign'}:
        got = c.get(f'/v1/advertisers/{a}/campaigns/{campaign}/days?from={name(first)}')['days']
        expect(f'days of {a}/{campaign}', {d['day']: [d['cost_micros'], d['billed_micros']] for d in got if d['cost_micros'] and d['day'] < name(first + 30)},
               {name(key[1]): d[:2] for key, d in right.items() if key and key[0] == campaign and d[0] and key[1] < first + 30})


def changes_by_period():
    rows = defaultdict(Counter)
    for a, h in histories.items():
        for n, k in enumerate(h.clicks):
            period = lambda stamp: max(m.day_of(zone, k.time), m.day_of(zone, stamp - grace))
            row = lambda change: (f'{a}-{n}', a, k.ad + 1, k.time * 1000, k.cost, change, k.stamp * 1000)
            rows[period(k.stamp)][row('billed')] += 1
            for p in set(map(period, k.flips)):
                was, now = (sum(period(f) < q for f in k.flips) % 2 for q in (p, p + 1))
                if was != now:
                    rows[p][row('voided' if now else 'reinstated')] += 1
    return rows


def restore():
    global cursor
    for i in c.ids:
        c.kill(i)
    warnings(c)
    c.dir, c.procs, cursor = c.tmp + '/restored', {}, ''
    feed.clear()
    run(c, 'restore', '--from', c.tmp + '/backup', '--port', c.port)
    run(c, 'local', 'up')
    c.token = open(c.dir + '/admin.token').read().strip()
    run(c, 'gap', '--accept', re.search(r'confirmed from (\S+) on', run(c, 'gap'))[1])


with Cluster(clock=(cut(first - 1) + 1) * 1000, settings={'billing.zone': zone, 'billing.grace': f'{grace}s'}, release=LAUNCHER, keep='KEEP' in os.environ) as c:
    attacker, pool, at, restored = Attacker(c, seed, (5, 20)), ThreadPoolExecutor(3), 0, False
    attacker.start()
    while at < len(moments):
        now = moments[at]
        move(c, now * 1000)
        if rng.random() < 40 / len(moments):
            check_pacing(now)
        if now == grow_at:
            growth = pool.submit(run, c, 'nodes', 'shards', 5)
        if now == backup_at and not restored:
            growth.result()
            say(run(c, 'backup', '--out', c.tmp + '/backup').strip())
        if now == restore_at and not restored:
            check_invoices(first + 4)
            with attacker.calm:
                restore()
            at, restored = moments.index(backup_at), True
            continue
        if now == rule_at:
            c.must('POST', '/v1/rules', {'source': 'farm', 'from': iso(cut(first - 1) * 1000), 'to': iso(now * 1000), 'reason': 'farm'})
            expect('the rule', wait(lambda: (r := c.get('/v1/rules/1'))['state'] != 'applying' and [r['voided_clicks']], 200), [ruled])
        if now == retract_at:
            c.must('POST', '/v1/rules/1/retract', {})
            expect('the retraction', wait(lambda: c.get('/v1/rules/1')['state'] == 'retracted', 200), True)
        for (_, path), items in sorted(events[now].items()) if now < end else []:
            store(c, path, items)
        if at % 300 == 0:
            say('moment', at, iso(now * 1000), dict(attacker.faults), dict(checked))
        at += 1
    check_pacing(end)
    for day in range(first, first + days):
        check_invoices(day)
    list(map(check_days, histories))
    attacker.stop()
    say('invoices done', len(findings), 'findings', dict(checked))
    rows = changes_by_period()
    exported = range(first, first + min(days, 12))
    for day in exported:
        run(c, 'export', '--period', name(day), '--into', c.tmp + '/audit')
    verified = pool.submit(verify, c)
    later = rng.sample(sorted(d for d in rows if exported[-1] < d < first + days), 12) if days > 100 else []
    checked['exported rows'] = sum(pool.map(lambda day: check_clicks(c, name(day), rows[day]), [*exported, *later]))
    verified.result()
    for day in later:
        run(c, 'export', '--period', name(day), '--out', f'{c.tmp}/{day}')
        expect(f'verify {name(day)}', c.cli('verify', f'{c.tmp}/{day}', '--scratch', c.tmp).returncode, 0)
    expect('mends', c.get('/v1/health')['mends'], [])
    warnings(c)
    say(len(findings), 'findings', dict(attacker.faults), dict(checked))
sys.exit(bool(findings))
