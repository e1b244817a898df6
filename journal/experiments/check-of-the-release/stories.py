"""The stories `regions` and `disks`, for ../check-of-tables/load.py, which runs this file among its own names. See run.sh.

Both add budgets, a second token, and followers of spend that read columns.
"""
import itertools
sys.path.append(os.path.dirname(os.path.abspath(file)))
STORY, usual_heavy, usual_ticker, claims = A.story.split(':')[1], heavy, ticker, F.setdefault('claims', [])
BUDGETED = [(a, kind, n) for a in range(4, 16) for kind, ids in (('campaign', range(3)), ('ad', range(1, 5))) for n in ids]
ZONES, versions, budgets_sent, places = ['UTC', 'Asia/Kathmandu', 'America/St_Johns'], collections.Counter(), [], {'pacing': ''}
edge = C.must('POST', '/v1/tokens', {'name': 'edge', 'role': 'ingest'})['token']


def planner(R):
    """Sends new changes, repeats, and other content under a used version."""
    nap(0.3)
    kind, items = R.choice(['campaign', 'ad']), []
    for key in R.sample([k for k in BUDGETED if k[1] == kind], R.randint(1, 3)):
        value = R.randrange(3) if kind == 'ad' else (ZONES[key[2]], R.choice([None, 0, R.randrange(10 ** 7), R.randrange(10 ** 8)]), R.choice([None, R.randrange(10 ** 9)]))
        versions[key] += R.random() < 0.85 or not versions[key]
        items.append((key, versions[key], value))
    budgets_sent.append(items)
    items = R.choice(budgets_sent[-6:]) if R.random() < 0.25 else items
    body = [{'advertiser_id': a, 'version': version} | ({'ad_id': n, 'campaign_id': v} if kind == 'ad' else {'campaign_id': n, 'zone': v[0], 'daily_micros': v[1], 'lifetime_micros': v[2]})
            for (a, kind, n), version, v in items]
    ask(R, 'budgets', 'POST', '/v1/campaign-ads' if 'ad_id' in body[0] else '/v1/campaigns', body, items)


def pacer(R):
    status, page = ask(R, 'pacing', 'GET', f"/v1/spend/campaigns?limit={R.choice([5, 1000])}&cursor={places['pacing']}")
    if status == 200:
        places['pacing'] = page['next_cursor']
        nap(0.5 * page['caught_up'])
        return page['caught_up']


def spend_as_columns(R):
    if 'spend' not in places or R.random() < 0.03:
        places['spend'] = (R.getrandbits(40), iso(now() - R.choice([0, 0, DAY]))[:10])
    ask(R, 'spend', 'GET', 'spend/%d/%s' % places['spend'], meta=places['spend'])
    nap(0.3)


def modest(R):
    R.token = edge
    time.sleep(0.1)
    send(R, 'clicks', [R.choice(pool[-200:]) if pool and R.random() < 0.5 else new_click(R) for _ in range(6)])


more_jobs += [planner, pacer, by_java(spend_as_columns), modest, modest]


def until(title, what, seconds=90):
    began = time.time()
    claims.append(('the story goes on: ' + title, happened := bool(wait(what, seconds, 0.5))))
    say(title, 'after %.0f s' % (time.time() - began) if happened else 'DID NOT HAPPEN')


def epilogue():
    R = random.Random(0)
    until('the pacing feed catches up', lambda: pacer(R))
    F['budgets'] = {(a, kind, n): C.pages(f"/v1/advertisers/{a}/{'campaign-ads' if kind == 'ad' else 'campaigns'}/{n}/changes", 'changes') for a, kind, n in BUDGETED}
    links_report() if STORY == 'regions' else disks_report()


# Regions: links and regions are cut at random. Leaders and relays are killed in the second half.
def links_report():
    """Times are told, not asserted."""
    stops = [f for f in faults if f[0] == 'kill']
    for kind, what, began, ended in faults:
        if kind in ('border', 'link', 'oneway', 'isolate') and ended - began > 6 and not any(f[2] < ended and f[3] + 15 > began for f in stops):
            connected = [i for i in C.ids if kind != 'isolate' or i not in what]
            gap = lambda times: max(b - a for a, b in itertools.pairwise([began, *sorted(t for t in times if began < t < ended), ended]))
            confirms = max(gap(e[3] for e in H if e[0] == 'clicks' and e[1] == i and e[6] in (200, 422)) for i in connected)
            marks = {}
            for e in H:
                if e[0] == 'counts' and e[5]['adv'] == 1 and not e[5]['as_of']:
                    marks.setdefault(json.loads(e[7])[0]['watermark'], e[3])
            say('CUT', kind, what, '%.0f s: confirmations paused at most %.1f s at any connected node, and counts %.1f s' % (ended - began, confirms, gap(marks.values())))
    say('DETOURS', detours := sum(C.log(i).count('now reaches it through') for i in C.ids))
    claims.append(('the story goes on: detours were taken', detours))


def regions(R):
    stop.wait(t0 + A.seconds * 0.55 - time.time())
    usual_heavy(R)


# Disks: power cuts, spoiled tables, a lost node and a failing bucket, while old days are offloaded and backups taken.
if STORY == 'disks':
    from power import Power
    power, day_s, ticked = Power(C, '4G'), [8], [0]
    C.ready()

    def ticker(R):
        time.sleep(0.3)
        clock[0] += 1 + int((time.time() - max(ticked[0], t0)) * DAY / day_s[0])
        ticked[0] = time.time()
        ask(R, 'clock', 'POST', '/v1/clock', {'now': clock[0]}, clock[0])


def power_cut(nodes):
    began = time.time()
    say('POWER', nodes)
    power.cut(nodes); up(nodes)
    faults.append(('power' if C.ready(120) else 'not-ready', nodes, began, time.time()))


def usual(R, kind):
    A.heavy = kind
    usual_heavy(R)


def lose_a_node(R):
    """It loses its power and stays away until healing has moved its replicas. Another loses its power meanwhile."""
    (i, other), began = R.sample(C.ids, 2), time.time()
    roster = lambda: C.get('/v1/nodes', nodes=[k for k in C.ids if k != i])
    duty = lambda: next(n['duty'] for n in roster()['nodes'] if n['id'] == i)
    power.cut([i])
    until('a node is lost', lambda: duty() == 'lost')
    until('its replicas have moved', lambda: not any(i in s['voters'] for s in roster()['shards']), 120)
    power.cut([other]); up(C.ids); C.ready(120)
    faults.append(('lost', [i], began, time.time()))

    def resumed():
        """That takes 30 s in which it answers and the control shard keeps its leader, so the light faults rest."""
        usual_light, A.light = A.light, 'none'
        until('it is resumed', lambda: duty() == 'active', 60)
        A.light = usual_light
    return resumed


def disks(R):
    try:
        time.sleep(12)
        usual(R, 'tables')
        power_cut(C.ids)
        time.sleep(4)
        rate, A.rate, day_s[0], far = A.rate, 150, 0.3, ms(A.start) + 66 * DAY
        wait(lambda: clock[0] > far, 60)
        A.rate, day_s[0] = rate, 100
        power_cut([leader(R)])
        resumed = lose_a_node(R)
        minio, began = int(os.environ['MINIO_PID']), time.time()
        os.kill(minio, signal.SIGSTOP)
        try:
            usual(R, 'tables')
        finally:
            os.kill(minio, signal.SIGCONT)
        faults.append(('bucket', [], began, time.time()))
        resumed()
        power_cut(C.ids)
        usual(R, 'wipe')
    except Exception as e:
        claims.append(('the story goes on', False, repr(e)))
        raise
    finally:
        stop.set()


def disks_report():
    """Then all nodes are lost, and a cluster is restored from the buckets."""
    say('POWER CUTS', power.cuts, 'OFFLOAD', F['health'].get('offload'))
    claims.append(('a power cut drops what is not synced', power.unsynced_lost == power.cuts, power.unsynced_lost, power.cuts))
    claims.append(('the story goes on: busy days are offloaded', len(glob.glob(os.environ['MINIO_DIR'] + '/first/*/archive/attempts-*')) > 3))
    for _ in range(2):  # The second snapshot began after the last seal.
        clock[0] = ms(C.get('/v1/status')['now']) + 1000
        C.must('POST', '/v1/clock', {'now': clock[0]})
        until('a backup is taken', lambda: (ms(C.get('/v1/health')['backup']['complete_through']) or 0) >= clock[0] - 1)
    down(C.ids); C.proxy.kill(); C.proxy.wait()
    first, C.dir = C.dir, C.tmp + '/restored'
    try:
        C.cli('restore', '--from', settings['backup.url'], '--dir', C.dir, '--port', C.port, *[w for k in ('offload.url', 'offload.mirror') for w in ('--set', f'{k}={settings[k]}')], check=True)
        C.procs, C.token = {}, open(C.dir + '/admin.token').read().strip()
        C.cli('local', 'up', '--dir', C.dir, check=True)
        sealed = lambda periods: [q for q in periods if q['state'] == 'sealed']
        day = sealed(F['periods'])[0]['period']
        done = [C.cli('export', '--dir', C.dir, '--period', day, '--out', C.tmp + '/oldest'), C.cli('verify', C.tmp + '/oldest')]
        claims.append(('a restore has the same seals and credits', sealed(C.pages('/v1/periods', 'periods')) == sealed(F['periods']) and C.pages('/v1/credits', 'credits') == F['credits']))
        claims.append(('an offloaded day is exported and verified after a restore', not any(d.returncode for d in done), [(d.stdout + d.stderr)[-400:] for d in done]))
    except RuntimeError as e:
        claims.append(('a restore succeeds', False, repr(e)))
    finally:
        [C.kill(i) for i in C.ids]
        C.dir = first


heavy = globals()[STORY]
