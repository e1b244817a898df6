#!/usr/bin/env python3
"""Strikes three unchanged nodes with TLS and real clocks, whose one click shard has enough ids to save its table.

  PORT=7400 python3 full_size.py [IDS]      # in a built checkout; it needs libfaketime and about 5 GB of disk

Senders keep sending new marked clicks and old ones of any age. No id may be accepted twice, or after it was confirmed, and the
marks' invoices must hold each once. It exits with 1 otherwise.
"""
import collections, contextlib, glob, http.client, json, os, random, re, shutil, ssl, subprocess, sys, tempfile, threading, time, uuid
from pathlib import Path
from lib import CLI, iso, wait

PORT, IDS, NODES = int(os.environ.get('PORT', 7400)), int(sys.argv[1]) if sys.argv[1:] else 32_000_000, (1, 2, 3)
HOUR, DAY, ADVERTISER, RATE = 3600, 86400, 1 << 49, 200_000
top, t0, shift_s, running = Path(tempfile.mkdtemp(prefix='clickledger-')), time.time(), 0, {}
folder, live, sending = top / 'first', threading.Event(), []
confirmed, answers, accepted, wrong = [], collections.Counter(), collections.Counter(), []
say = lambda *words: print('%6.1f' % (time.time() - t0), *words, flush=True)
now = lambda: int(1000 * (time.time() + shift_s))
tables = lambda node: sorted(glob.glob(f'{folder}/data-{node}/click-0/files/ids-table-*.cache'))


def environment():
    faked = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': f'+{shift_s}',
             'FAKETIME_DONT_FAKE_MONOTONIC': '1', 'FAKETIME_FORCE_MONOTONIC_FIX': '0'}
    return os.environ | {'CLICKLEDGER_RUN_DIR': str(top / 'run')} | (faked if shift_s else {})


def command(*words):
    done = subprocess.run([CLI, *map(str, words)], env=environment(), text=True, capture_output=True)
    assert not done.returncode, f'{words}: {done.stdout}{done.stderr}'
    return done.stdout


def operator(*words):
    return command(*words, '--dir', folder / 'admin')


def start(*nodes):
    for node in nodes:
        with open(top / f'node-{node}.log', 'a') as log:
            running[node] = subprocess.Popen([CLI, 'node', '--config', folder / f'node-{node}'], env=environment(), stdout=log, stderr=log)


def kill(*nodes):
    [running[node].kill() for node in nodes]
    [running[node].wait() for node in nodes]


def ask(method, path, body=None, node=None):
    tls = ssl.create_default_context(cafile=folder / 'admin/ca.pem')
    tls.verify_flags |= 0x200000  # X509_V_FLAG_NO_CHECK_TIME, since a restore makes certificates in the future
    headers = {'Authorization': 'Bearer ' + (folder / 'admin/admin.token').read_text().strip(), 'Content-Type': 'application/json'}
    try:
        with contextlib.closing(http.client.HTTPSConnection('127.0.0.1', PORT + (node or random.choice(NODES)), timeout=9, context=tls)) as connection:
            connection.request(method, path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read())
    except (OSError, http.client.HTTPException, ValueError):
        return 0, {}


def until(what, condition, seconds=300):
    result = wait(condition, seconds, 0.5)
    assert result, f'not within {seconds} s: {what}'
    return result


def send(clicks, are_old):
    while clicks:
        answer = ask('POST', '/v1/clicks', clicks)[1]
        results, left = {r['index']: r['status'] for r in answer.get('results', [])}, []
        for place, click in enumerate(clicks):
            status = results.get(place, 'accepted') if 'results' in answer else 'retry'
            answers['old' if are_old else 'new', status] += 1
            accepted[click['click_id']] += status == 'accepted'
            if status == 'rejected' or status == 'accepted' and (are_old or accepted[click['click_id']] > 1):
                wrong.append((status, click)); say('WRONG', status, click)
            if status == 'retry':
                left.append(click)
            elif not are_old:
                confirmed.append(click)
        clicks = left
        time.sleep(0.3 * bool(left))


def sender():
    while live.wait():
        sending.append(1)
        send([{'click_id': str(uuid.uuid4()), 'advertiser_id': ADVERTISER, 'ad_id': 1, 'cost_micros': random.randint(1, 10 ** 6), 'event_time': now()} for _ in range(50)], False)
        send(random.sample(confirmed, 50), True)
        sending.pop()
        time.sleep(0.3)


def leader():
    return until('a leader', lambda: (ask('GET', '/v1/health')[1].get('click_shards') or [{}])[0].get('leader'))


def settle(what):
    """Sends enough old marks to meet every stripe several times."""
    until('all are ready', lambda: all(answer[0] == 200 or 'avoided' in str(answer[1]) for answer in (ask('GET', '/health/ready', node=node) for node in NODES)))
    for _ in range(4):
        send(random.sample(confirmed, 500), True)
    loaded = [re.findall(r'click-0 has its table .* with (\d+) stripes', (top / f'node-{node}.log').read_text())[-1:] for node in NODES]
    say(what, '| leader', leader(), 'saved', [len(tables(node)) for node in NODES], 'last loaded', loaded, dict(answers))


def spoil(node, stale):
    paths = tables(node)
    for path in random.sample(paths, len(paths) // 2):
        own, older = Path(path).read_bytes(), stale / os.path.basename(path)
        at, older = random.randrange(len(own)), older.read_bytes() if older.exists() else b''
        Path(path).write_bytes(random.choice([older, older, own[:at], own[:at] + older[at:], own[:at] + bytes([own[at] ^ 4]) + own[at + 1:], Path(random.choice(paths)).read_bytes()]))


def create(*options):
    command('init', '--out', folder, '--node', ','.join(f'127.0.0.1:{PORT + node}@zone-{node}' for node in NODES),
            '--set', 'memory.heap=1g', '--set', 'memory.ids=1g', '--set', 'log.keep=1m', '--set', 'recount.threads=2', *options)
    for node in NODES:
        file = folder / f'node-{node}/node.properties'
        file.write_text(file.read_text().replace('/var/lib/clickledger/data', str(folder / f'data-{node}')).replace('0.0.0.0', '127.0.0.1'))


def fill(ids, seed):
    out = operator('bench', '--check', 50, '--seed', seed, '--ids', 'sequential', '--rate', RATE, '--duration', f'{ids // RATE}s', '--viral', 0.9, '--scale', 0.01,
                   '--late', 0, '--voided', 0, '--retries', 0, '--reads', 0, '--request-size', 1000, '--buffer', 1024)
    result = json.loads(out.strip().splitlines()[-1])
    say('filled', {key: value for key, value in result.items() if key in ('exact', 'confirmed', 'attempts', 'confirmed_per_second')})


def keep_tables(name):
    (top / name).mkdir()
    for path in tables(leader()):
        shutil.copy(path, top / name)
    return top / name


def stop_for(hours):
    global shift_s
    kill(*NODES)
    shift_s += hours * HOUR


def strike():
    fill(IDS * 13 // 16, 1)
    stale = keep_tables('stale')
    fill(IDS * 3 // 16, 2)
    wait(lambda: len(tables(leader())) == 256, 60, 2)
    settle('filled')
    stop_for(5)
    [spoil(node, stale) for node in NODES]
    start(*NODES)
    settle('a stop of 5 h, with half of all tables spoiled')
    kill(*NODES); start(*NODES)
    settle('all killed while they saved again')
    source = leader()
    emptied = source % 3 + 1
    copied = lambda: len(glob.glob(f'{folder}/data-{emptied}/click-0/**/*.parquet*', recursive=True))
    kill(emptied); shutil.rmtree(folder / f'data-{emptied}'); start(emptied)
    for victim in source, emptied:
        had = copied()
        wait(lambda: copied() > had + 1, 60, 0.02)
        say('killing', victim, 'with', copied(), 'archive files copied')
        kill(victim); start(victim)
    settle(f'node {emptied} emptied, and its copy broken twice')
    for _ in range(2):
        node = leader()
        kill(node); send(random.sample(confirmed, 1000), True); start(node)
        settle(f'leader {node} killed')
    version = until('the nodes', lambda: (answer := ask('GET', '/v1/nodes'))[0] == 200 and answer[1])['version']
    say('growth', ask('POST', '/v1/shards', {'version': version, 'click_shards': 2})[0])
    wait(lambda: glob.glob(f'{folder}/data-*/click-1/files/*'), 60)
    stop_for(6); start(*NODES)
    until('two shards', lambda: ask('GET', '/v1/status')[1].get('click_shards') == 2)
    settle('a stop of 6 h amid a growth')
    time.sleep(15)
    kill(*NODES); start(*NODES)
    settle('all killed after the growth')


def restore():
    global folder
    live.clear()
    until('the senders are through', lambda: not sending)
    operator('backup', '--out', top / 'backup')
    kept = keep_tables('kept')
    kill(*NODES); shutil.rmtree(folder)
    folder = top / 'second'
    create('--from-backup', top / 'backup')
    for node in NODES:
        command('restore', '--from', top / 'backup', '--config', folder / f'node-{node}')
    shutil.rmtree(top / 'backup')
    start(*NODES); operator('found')
    live.set()
    settle('restored')
    kill(*NODES)
    for node in NODES:
        shutil.copytree(kept, folder / f'data-{node}/click-0/files', dirs_exist_ok=True)
    start(*NODES)
    settle("restored, with the old cluster's tables")
    operator('gap', '--accept', re.search(r'from (\S+Z) on', operator('gap'))[1])


def seal():
    live.clear()
    until('the senders are through', lambda: not sending)
    for at in range(0, len(confirmed), 1000):
        send(confirmed[at:at + 1000], True)
    stop_for(26); start(*NODES)
    until('the time is confirmed', lambda: ask('POST', '/v1/clock/confirm', {'now': now()})[0] == 200)
    billed = collections.Counter()
    for day in sorted({iso(click['event_time'])[:10] for click in confirmed}):
        period = until(f'{day} is sealed', lambda: (answer := ask('GET', f'/v1/periods/{day}')[1]).get('state') == 'sealed' and answer, 600)
        invoice = until('the invoice', lambda: (answer := ask('GET', f'/v1/periods/{day}/invoices/{ADVERTISER}'))[0] == 200 and answer[1])
        billed.update(clicks=invoice['clicks'], cost=invoice['cost_micros'])
        say(day, period['clicks'], period['recount'])
        assert not period['recount']['adjustments']
        operator('export', '--period', day, '--into', top / 'export')
    health = until('health', lambda: (answer := ask('GET', '/v1/health'))[0] == 200 and answer[1])
    kill(*NODES)
    say(command('verify', top / 'export')[-300:])
    expected = collections.Counter(clicks=len(confirmed), cost=sum(click['cost_micros'] for click in confirmed))
    say('marks', dict(expected), 'billed', dict(billed), 'answers', dict(answers), 'mends', health['mends'])
    assert billed == expected and not wrong and not health['mends'], wrong[:3]


try:
    create('--set', 'purpose=test', '--set', 'shards=1', '--set', 'ledger.shards=1', '--set', 'billing.grace=10m')
    start(*NODES); operator('found'); operator('status', '--wait')
    live.set()
    [threading.Thread(target=sender, daemon=True).start() for _ in range(2)]
    strike(); restore(); seal()
    say('OK')
finally:
    kill(*running)
    for log in top.glob('*.log'):
        shutil.copy(log, tempfile.gettempdir())
    shutil.rmtree(top)
