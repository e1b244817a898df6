#!/usr/bin/env python3
"""Three unchanged nodes with real clocks fail at 250,000 attempts a second and in floods. Peak.java sends and reads. See run.sh.

Then the day is sealed, each invoice is compared with the senders' record, and an export is verified. It must not run over midnight in UTC.
"""
import queue
from pathlib import Path
import os, sys
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / 'check-of-tables'))
from lib import *
from power import Power

PEAK, FLOOD, t0, broken, lines = 250_000, 2_000_000, time.time(), [], queue.SimpleQueue()
say = lambda *words: print(*words, '(at %.0f s)' % (time.time() - t0), flush=True)


def require(holds, rule, *evidence):
    if not holds:
        broken.append(rule); say('VIOLATED', rule, str(evidence)[:600])


def listen():
    for line in senders.stdout:
        if line.startswith(('SINCE', 'TOTALS')):
            lines.put(line.split(' ', 1)[1])
        else:
            broken.extend([line] * line.startswith('VIOLATED')); print(line, end='', flush=True)
    lines.put('the senders have ended')


def offer(rate, pause_ms):
    print(rate, pause_ms, file=senders.stdin, flush=True)
    return map(int, lines.get(timeout=90).split())


def phase(title, rate, seconds, fault=lambda: None, undo=lambda: None, pause_ms=60):
    offer(rate, pause_ms)
    began = time.time()
    fault(); time.sleep(seconds); undo()
    require(c.ready(150), 'it recovers by itself', title)
    attempts, slowest = offer(min(rate, PEAK), pause_ms)
    say(f'PEAK {title}: {attempts / (time.time() - began):,.0f} attempts/s confirmed of {rate:,} for {time.time() - began:.0f} s; the slowest modest write took {slowest} ms')


def strike():
    leader = lambda: c.leaders()['click-0']
    start_all = lambda: [c.start(i) for i in c.ids]
    phase('warming', PEAK // 2, 10)
    phase('calm', PEAK, 12)
    phase('a flood', FLOOD, 6)
    phase('slow disks on two nodes', PEAK, 6, lambda: [c.disk(i, 'w', 60) for i in (1, 2)], lambda: [c.disk(i) for i in (1, 2)])
    i = leader()
    phase('a leader pauses in a flood', FLOOD, 3, lambda: c.signal(i, signal.SIGSTOP), lambda: c.signal(i, signal.SIGCONT))
    i = leader()
    phase('a link is cut', PEAK, 8, lambda: c.net(cut=[[i, i % 3 + 1], [i % 3 + 1, i]]), lambda: c.net(heal=True))
    phase('calm', PEAK, 5)
    phase('the beat begins and ends: the queues drain', 0, 3, pause_ms=700)
    phase('the beat begins and ends: bursts of 40 writes', 0, 5, pause_ms=700)
    i = leader()
    phase('a leader is killed', PEAK, 2, lambda: c.kill(i), start_all)
    i = leader()
    phase('a leader loses its power', PEAK, 0, lambda: power.cut([i]), start_all)
    phase('a flood', FLOOD, 3)
    phase('all lose their power', PEAK, 0, lambda: power.cut(c.ids), start_all)
    phase('calm', PEAK, 8)


def seal(totals):
    day = iso(int(t0 * 1000))[:10]
    [c.kill(i) for i in c.ids]
    c.env = {'LD_PRELOAD': glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], 'FAKETIME': '+2d', 'DONT_FAKE_MONOTONIC': '1', 'FAKETIME_FORCE_MONOTONIC_FIX': '0'}
    [c.start(i) for i in c.ids]; c.ready()
    c.must('POST', '/v1/clock/confirm', {'now': int(time.time() * 1000) + 2 * DAY})
    period = wait(lambda: (p := c.get(f'/v1/periods/{day}'))['state'] == 'sealed' and p, 400, 1)
    require(period, 'the day is sealed')
    say('PEAK sealed', period['clicks'], period['recount'])
    got = {int(i['advertiser_id']): [i['clicks'], i['voided'], i['cost_micros']] for i in c.pages(f'/v1/periods/{day}/invoices', 'invoices')}
    wrong = [(a, billed, t) for a, t in enumerate(totals) if (billed := got.pop(a, [0, 0, 0])) != t]
    require(not wrong and not got, "each invoice equals the senders' record", wrong[:3], got)
    require(not period['recount']['adjustments'] and not c.get('/v1/health')['mends'], 'no adjustment and no mend', c.get('/v1/health')['mends'])
    require(wait(lambda: not problems(c, 1), 30, 1), 'healthy in the end', problems(c, 1))
    require(power.unsynced_lost == power.cuts, 'a power cut drops what is not synced')
    done = [c.cli('export', '--dir', c.dir, '--period', day, '--out', c.tmp + '/export')]
    say('PEAK on disk:', subprocess.getoutput(f'du -shx {c.tmp}').split()[0])
    [c.kill(i) for i in c.ids]
    done.append(c.cli('verify', c.tmp + '/export', '--scratch', c.tmp))
    require(not any(d.returncode for d in done), 'export and verify pass', [(d.stdout + d.stderr)[-300:] for d in done])


with Cluster(3, settings={'memory.heap': '1500m', 'memory.ids': '512m', 'log.keep': '64m', 'disk.reserve': '100m', 'ledger.shards': 3}, proxy=True, disks=True) as c:
    power = Power(c, '4G')
    c.ready()
    tokens = {name: c.must('POST', '/v1/tokens', {'name': name.lower(), 'role': role})['token'] for name, role in (('FLOOD', 'ingest'), ('MODEST', 'operator'))}
    senders = subprocess.Popen([c.cli('--java-home').stdout.strip() + '/bin/java', '-Xmx1g', '-XX:+UseParallelGC', '-Dseed=' + os.environ.get('SEED', '1'), '-cp', open('release/target/classpath').read().strip(),
                                HERE / 'Peak.java', *[f'http://127.0.0.1:{c.port + i - 1}' for i in c.ids]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, **tokens, 'ADMIN': c.token})
    threading.Thread(target=listen, daemon=True).start()
    try:
        strike()
        senders.stdin.close()
        seal(json.loads(lines.get(timeout=300)))
    finally:
        senders.kill()
        for i in c.ids:
            shutil.copy(f'{c.tmp}/node-{i}.log', f'{sys.argv[1]}/peak-node-{i}.log')
say(f'{len(broken)} rules violated' if broken else 'the record keeps every promise that was checked')
sys.exit(bool(broken))
