"""A local cluster that a thread attacks, and the checks of a sealed day's exports. Needs duckdb. $CLICKLEDGER is the launcher."""
import json, os, random, re, signal, sys, threading, time
from collections import Counter
import duckdb

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [HERE + '/..', HERE + '/../check-of-tables']
from lib import CLI, Cluster, iso, ms, wait

LAUNCHER, findings = os.environ.get('CLICKLEDGER', CLI), []


def say(*words):
    print(time.strftime('%H:%M:%S'), *words, flush=True)


def expect(what, got, right):
    if got != right:
        findings.append(what)
        say('WRONG', what, 'got', str(got)[:600], 'right', str(right)[:600])


def store(c, path, items, allowed=(), nodes=None):
    """Repeats the whole request until each item is confirmed."""
    end = time.time() + 300
    while items:
        status, body = c.call(random.choice(nodes or c.ids), 'POST', path, items, timeout=20)
        if status == 200 or status == 422 and all(r.get('code') in allowed for r in body['results'] if r['status'] == 'rejected'):
            return body
        if status not in (-1, 0, 429, 503) or time.time() > end:
            raise RuntimeError(f'{path}: {status} {str(body)[:600]}')
        time.sleep(.1)


def move(c, now_ms):
    c.must('POST', '/v1/clock', {'now': iso(now_ms)}, seconds=300)


def sealed(c, day):
    period = wait(lambda: (p := c.get(f'/v1/periods/{day}', seconds=300))['state'] == 'sealed' and p, 400, .1)
    if not period:
        raise RuntimeError(f'not sealed: {c.get(f"/v1/periods/{day}")}')
    return period


class Attacker(threading.Thread):
    """Kills or pauses one node at a time. Hold `calm` to keep it away."""

    def __init__(self, c, seed, gap):
        super().__init__(daemon=True)
        self.c, self.rng, self.gap, self.calm, self.done, self.faults = c, random.Random(seed), gap, threading.Lock(), threading.Event(), Counter()

    def run(self):
        while not self.done.wait(self.rng.uniform(*self.gap)):
            with self.calm:
                self.strike(self.rng.choice(self.c.ids), self.rng.choice(['kill', 'kill', 'pause']))

    def strike(self, node, kind, meanwhile=lambda: None):
        self.faults[kind] += 1
        self.c.kill(node) if kind == 'kill' else self.c.signal(node, signal.SIGSTOP)
        meanwhile()
        time.sleep(self.rng.uniform(1, 6))
        self.c.start(node) if kind == 'kill' else self.c.signal(node, signal.SIGCONT)
        self.c.ready()

    def stop(self):
        self.done.set()
        self.join()


def run(c, *words):
    done = c.cli(*words, '--dir', c.dir)
    expect(f'the exit code of {words}: {(done.stdout + done.stderr)[-600:]}', done.returncode, 0)
    return done.stdout


def check_clicks(c, day, right):
    """`right` counts (click_id, advertiser_id, ad_id, event time, cost, change, received_at)."""
    run(c, 'export', '--clicks', '--period', day, '--out', c.tmp + '/clicks')
    rows = duckdb.connect().sql(f"""SELECT click_id, advertiser_id, ad_id, epoch_ms(event_time), cost_micros, change, epoch_ms(received_at),
        clicks_delta, cost_delta_micros, verdict_id FROM '{c.tmp}/clicks/billing_period={day}/*.parquet'""").fetchall()
    got = Counter(row[:7] for row in rows)
    expect(f'rows of {day}, extra and missing', (got - right, right - got), (Counter(), Counter()))
    expect(f'deltas of {day}', [r for r in rows if (r[7], r[8], r[9] is None) != ((s := -1 if r[5] == 'voided' else 1), s * r[4], r[5] == 'billed')], [])
    return len(rows)


def verify(c):
    done = c.cli('verify', c.tmp + '/audit', '--scratch', c.tmp)
    expect('verify: ' + (done.stdout + done.stderr)[-900:], done.returncode, 0)


def warnings(c):
    lines = Counter(re.sub(r'\d+', 'N', line[24:170]) for i in c.ids for line in c.log(i).splitlines() if re.search('WARN|ERROR', line))
    for line, count in lines.most_common(30):
        print(f'{count:6} {line}')
