"""Days that are large enough for the quick recount, on three real nodes.   days.py SEED DAYS CLICKS_AN_HOUR calm|faults

Traffic has late clicks, retries, conflicts, reused ids, backfills, voids of every kind and age, and retractions. The click shards grow on the second day.
With faults, nodes are killed and paused all day and at each cut, notes are damaged and deleted, and each `export --clicks` is first killed twice.
"""
import glob, subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from common import *

seed, days, rate, faults = *map(int, sys.argv[1:4]), sys.argv[4] == 'faults'
HOUR, DAY, START, GRACE = 3_600_000, 86_400_000, ms('2027-01-05T00:00:00Z'), 22_500_000
rng, clicks, fresh, standing, retried, early = random.Random(seed), [], [], [], set(), []
voids, flips, serial = Counter(), defaultdict(list), iter(range(10 ** 9))  # by click: (id, advertiser, ad, time, cost, stamp)
name = lambda day: iso(START + day * DAY)[:10]
period = lambda k, stamp: max(k[3] - START, stamp - GRACE - START) // DAY
body = lambda k, more=0: {'click_id': k[0], 'advertiser_id': k[1], 'ad_id': k[2], 'event_time': k[3], 'cost_micros': k[4] + more} | (
    {'source': f'pub-{k[2] % 300}é'} if k[4] % 3 else {})


def new(now, age, click_id=None):
    ad = 7 if rng.random() < .4 else int(rng.paretovariate(.4)) % 50_000 + 1
    click_id = click_id or f'{rng.getrandbits(64):x}' + rng.choice(['', '', '', '', ' "\',\\', 'x' * 110])
    return click_id, 1 + ad % 4000, ad, now - age, rng.choice([0, 10 ** 12, *[rng.randrange(10 ** 6)] * 200]), now


def void(k, now, timed=True):
    verdict = {'verdict_id': f'v{next(serial)}', 'click_id': k[0], 'action': 'void'} | ({'event_time': k[3] + (timed == 'near')} if timed else {})
    standing.append((k, verdict))
    voids[k] += 1
    if voids[k] == 1:
        flips[k].append(max(now, k[5]))
    return verdict


def send(path, items, allowed=()):
    list(pool.map(lambda at: store(c, path, items[at:at + 2000], allowed), range(0, len(items), 2000)))


def hour(now):
    some = lambda rows, share: rng.sample(rows, min(len(rows), int(rate * share)))
    batch = [new(now, rng.choice([-300_000, rng.randrange(DAY), *[rng.randrange(60_000)] * 18])) for _ in range(rate)] + early
    reused = [k for k in some(clicks, .004) if k[5] < now - 2.3 * DAY and k[0] not in retried]
    retried.update(k[0] for k in reused)
    batch += [new(now, 0, k[0]) for k in reused]
    backfilled = [new(now, rng.randrange(DAY, 13 * DAY)) for _ in range(rate // 500)]
    send('/v1/clicks', [body(k) for k in batch])
    send('/v1/backfill?name=b', [body(k) for k in backfilled * 2])
    clicks.extend(batch + backfilled)
    fresh[:] = [k for k in fresh + batch[:rate] if k[5] > now - 23 * HOUR]
    again = some(fresh, .05)
    retried.update(k[0] for k in again)
    send('/v1/clicks', [body(k, k[4] < 10 ** 12 and rng.random() < .05) for k in again + again[:5] * 40], ['too_old'])
    verdicts = [void(k, now) for k in some(clicks, .01) + [k for k, _ in some(standing, .001) if k[5] <= now]]
    verdicts += [void(k, now, rng.choice([False, 'near'])) for k in some(fresh, .005)]
    early[:] = [new(now + HOUR, 0) for _ in range(rate // 1000)]
    send('/v1/verdicts', verdicts + verdicts[::9] + [void(k, now) for k in early] + [{'verdict_id': 'v', 'click_id': f'none-{now}', 'action': 'void'}])
    retractions = []
    for _ in range(rate // 300):
        at = rng.randrange(len(standing))
        if standing[at][0][5] <= now:
            k, verdict = standing.pop(at)
            retractions.append(verdict | {'action': 'retract'})
            voids[k] -= 1
            if not voids[k]:
                flips[k].append(now)
    send('/v1/verdicts', retractions)


def spoil_note():
    notes = [p for p in glob.glob(c.dir + '/node-*/data/recount/notes/**', recursive=True) if os.path.isfile(p)]
    for path in rng.sample(notes, min(3, len(notes))):
        kind = rng.choice(['delete', 'flip', 'shorten', 'swap'])
        try:
            data = bytearray(open(rng.choice(notes) if kind == 'swap' else path, 'rb').read())
            if kind == 'flip' and data:
                data[rng.randrange(len(data))] ^= 4
            os.remove(path) if kind == 'delete' else open(path, 'wb').write(data[:len(data) // 2] if kind == 'shorten' else data)
            attacker.faults['note: ' + kind] += 1
        except FileNotFoundError:
            pass


def rows_of(day):
    rows = Counter((*k[:5], 'billed', k[5]) for k in clicks if period(k, k[5]) == day)
    for k, stamps in flips.items():
        was, now = (sum(period(k, s) < d for s in stamps) % 2 for d in (day, day + 1))
        if was != now:
            rows[*k[:5], 'voided' if now else 'reinstated', k[5]] += 1
    return rows


def check(day, seal, rows):
    sign = lambda row: -1 if row[5] == 'voided' else 1
    expect(f'the seal of {name(day)}', (seal['clicks'], seal['cost_micros']), (sum(map(sign, rows)), sum(sign(r) * r[4] for r in rows)))
    say(name(day), seal['clicks'], seal['recount'], len(glob.glob(c.dir + '/node-*/data/recount/notes/*/*')), 'notes')
    for _ in range(2 * faults):
        export = subprocess.Popen([LAUNCHER, 'export', '--clicks', '--period', name(day), '--out', c.tmp + '/clicks', '--dir', c.dir],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        before = set(glob.glob(c.tmp + '/clicks/**', recursive=True, include_hidden=True))
        wait(lambda: export.poll() is not None or set(glob.glob(c.tmp + '/clicks/**', recursive=True, include_hidden=True)) != before, 60, .05)
        time.sleep(random.uniform(0, 5))
        attacker.faults['export'] += export.poll() is None
        export.kill()
        export.wait()
        folders = {os.path.dirname(p) for p in glob.glob(c.tmp + '/clicks/*/*.parquet', include_hidden=True)}
        expect("what the guide's pattern finds after a kill", [f for f in folders if not os.path.exists(f + '/_SHA256SUMS')], [])
    say(name(day), check_clicks(c, name(day), rows), 'rows exported')
    run(c, 'export', '--period', name(day), '--into', c.tmp + '/audit')


with Cluster(clock=START + GRACE, settings={'segment.rows': 6000, 'memory.heap': '768m'}, release=LAUNCHER, keep='KEEP' in os.environ) as c:
    attacker, pool, beside, checks = Attacker(c, seed, (8, 25) if faults else (10 ** 6, 10 ** 6)), ThreadPoolExecutor(3), ThreadPoolExecutor(1), []
    attacker.start()
    for step in range(days * 24 + 1):
        now, is_cut = START + GRACE + step * HOUR, step and step % 24 == 0
        if is_cut:
            move(c, now - 1)
            with attacker.calm:
                move(c, now)
                if faults:
                    time.sleep(rng.uniform(0, 1.5))
                    attacker.strike(rng.choice(c.ids), rng.choice(['kill', 'pause']))
            began = time.time()
            seal = sealed(c, name(step // 24 - 1))
            say(f'sealed after {time.time() - began:.1f} s')
            checks.append(beside.submit(check, step // 24 - 1, seal, rows_of(step // 24 - 1)))
        move(c, now)
        if step == 42:
            checks.append(ThreadPoolExecutor(1).submit(run, c, 'nodes', 'shards', 4))
        if faults and rng.random() < .15:
            spoil_note()
        hour(now)
        time.sleep(.5 + 3 * (step % 24 > 15))  # Time for the followers' slices.
    attacker.stop()
    [done.result() for done in checks]
    verify(c)
    run(c, 'export', '--open', '--out', c.tmp + '/open')
    expect('mends', c.get('/v1/health')['mends'], [])
    if not faults:
        expect('warnings of the recount', [line for i in c.ids for line in c.log(i).splitlines() if 'WARN' in line and 'recount of' in line], [])
    warnings(c)
    say(len(findings), 'findings', dict(attacker.faults), os.listdir(c.tmp + '/clicks'))
sys.exit(bool(findings))
