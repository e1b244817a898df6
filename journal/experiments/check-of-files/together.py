#!/usr/bin/env python3
"""Sends files with near repeats through `import` and `backfill` while nodes are killed, and holds the ledger against the files' first rows.
Then it compares `feed`, `clicks`, `export` and `journal.csv` with an older command's, with and without a kill.

  python3 together.py OLD_READER/clickledger [RELEASE_0.4.1/clickledger]     With the second, the cluster begins on it and is rolled forward.
It needs duckdb and pyarrow.
"""
import collections, csv, hashlib, io, random
import duckdb, pyarrow as pa, pyarrow.parquet as pq
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../check-of-tables')
from lib import *

READER, OLD = sys.argv[1], sys.argv[2] if len(sys.argv) > 2 else None
NOW, R, t0, failed = ms('2027-03-29T20:00:00Z'), random.Random(int(os.environ.get('SEED', 1))), time.time(), []
COLUMNS, first = ('click_id', 'advertiser_id', 'ad_id', 'event_time', 'cost_micros', 'source'), {}
say = lambda *a: print('%6.1f' % (time.time() - t0), *a, flush=True)


def expect(what, holds, detail=''):
    say('ok' if holds else 'FAILED', what, '' if holds else detail)
    failed.extend([what] * (not holds))


def make(name, count, age):
    """A fifth of the rows repeat an id from 1 to 30,000 rows above, each with another cost."""
    rows = []
    for k in range(count):
        if rows and R.random() < 0.2:
            row = rows[-1 - R.randrange(min(len(rows), R.choice([2, 50, 3000, 9000, 30000])))]
            rows.append(row[:4] + (R.randrange(2_000_000),) + row[5:])
        else:
            rows.append((f'{name}-{k}', *((1, 7) if R.random() < 0.4 else (2 + R.randrange(300), 1 + R.randrange(5))), NOW - age - R.randrange(6 * HOUR), R.randrange(2_000_000), R.choice([None, 'pub-1', 'pü "b", 2', '=1+1'])
                         if k % 1000 < 3 else 'pub-%d' % R.randrange(9)))
            first[rows[-1][0]] = rows[-1]
    path = f'{C.tmp}/{name}'
    if name.endswith('.parquet'):
        pq.write_table(pa.table(dict(zip(COLUMNS, zip(*rows)))), path, row_group_size=7000)
    elif name.endswith('.csv'):
        csv.writer(open(path, 'w', newline='')).writerows([COLUMNS] + rows)
    else:
        open(path, 'w').writelines(json.dumps(dict(zip(COLUMNS, row))) + '\n' for row in rows)
    return path


def fault(kind):
    i = R.choice([leader for shard, leader in C.leaders().items() if leader and shard.startswith(('click', 'ledger'))] or C.ids)
    say(kind, i)
    if kind == 'pause':
        C.signal(i, signal.SIGSTOP); time.sleep(R.choice([2, 8])); C.signal(i, signal.SIGCONT)
    else:
        C.kill(i); time.sleep(1); C.start(i)
    C.ready()


def roll(i):
    say('roll', i)
    C.kill(i); C.release[i] = CLI; C.start(i); C.ready()


def run(launcher, *args, amid=None, pipe=None):
    """`amid` begins with the command's first output, such as its progress. A `pipe` is written in uneven pieces, which end within lines."""
    def write(to, data=None):
        data, at = open(pipe, 'rb').read(), 0
        while at < len(data):
            size = R.choice([1, 70, 9000, 300_000])
            to.write(data[at:at + size]); to.flush(); at += size
            time.sleep(0.15)
        to.close()

    def disturb():
        wait(lambda: process.poll() is not None or os.fstat(out.fileno()).st_size + os.fstat(err.fileno()).st_size, 60, 0.01)
        say(args[0], 'is under way' if process.poll() is None else 'had ended')
        amid()
    with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as err:
        process = subprocess.Popen([launcher, *map(str, args), '--dir', C.dir], stdin=subprocess.PIPE, stdout=out, stderr=err)
        threads = [threading.Thread(target=write, args=(process.stdin,))] * bool(pipe) + [threading.Thread(target=disturb)] * bool(amid)
        [t.start() for t in threads]
        process.wait(300)
        [t.join() for t in threads]
        out.seek(0); err.seek(0)
        return process.returncode, out.read().decode(), err.read().decode()[-400:]


def send(*args, **how):
    for _ in range(3):
        code, out, err = run(CLI, *args, **how)
        say(args[0], os.path.basename(args[1]), code, out.split('\n')[0], err if code else '')
        how.pop('amid', None)
        if not code:
            return out
    expect('sending', False)


def read_all(launcher, name, amid=None):
    """What the readers give, each as a sorted list. A command that fails is run again, as its manual says."""
    def until_done(*args):
        code, out, err = run(launcher, *args, amid=amid)
        if code:
            say('  again after', args[0], code, err)
            code, out, err = run(launcher, *args)
        assert not code, err
        return out
    got, to = {}, f'{C.tmp}/{name}'
    until_done('feed', to + '.ndjson')
    got['feed'] = sorted(open(to + '.ndjson'))
    got['clicks'] = sorted(until_done('clicks', 1, 7, '--from', iso(NOW - 5 * DAY), '--to', iso(NOW + MIN)).splitlines())
    until_done('export', '--period', '2027-03-29', '--out', to)
    for folder in {os.path.dirname(path) for path in glob.glob(to + '/**/*.parquet', recursive=True)}:
        for table in {os.path.basename(path).split('.')[0] if 'archive' not in folder else '' for path in glob.glob(folder + '/*.parquet')}:
            got[f'export{folder[len(to):]}/{table}'] = duckdb.sql(f"SELECT columns(*)::VARCHAR FROM read_parquet('{folder}/{table}*.parquet', union_by_name = true) ORDER BY ALL").fetchall()
    return got


with Cluster(3, NOW, {'segment.rows': 2000}, release=OLD or CLI) as C:
    send('import', make('a.csv', 60_000, 0), amid=None if OLD else lambda: fault('kill'))
    send('import', '-', pipe=make('b.json', 40_000, 0), amid=lambda: roll(1) if OLD else fault('pause'))
    old = make('c.parquet', 50_000, 30 * HOUR)
    preview = send('backfill', old, '--name', 'c', amid=lambda: roll(2) if OLD else fault('kill'))
    new = [row for row in first.values() if row[0].startswith('c.')]
    expect('the preview', f'{len(new):,} new' in preview and f'{sum(row[4] for row in new) // 10 ** 6:,}' in preview, preview)
    send('backfill', old, '--name', 'c', '--apply', amid=lambda: roll(3) if OLD else fault('pause'))
    send('backfill', '-', '--name', 'd', '--apply', pipe=make('d.csv', 40_000, 10 * HOUR), amid=lambda: fault('kill'))
    again = send('backfill', C.tmp + '/a.csv', old, '--name', 'e', '--apply', amid=lambda: fault('kill'))
    expect('repeats are duplicates', ' 0 accepted' in again, again)
    say(len(glob.glob(C.dir + '/node-*/data/*/files/*.map')), 'files of maps')
    voided = R.sample(sorted(first), 3000)
    pq.write_table(pa.table({'click_id': voided, 'event_time': pa.array([first[i][3] for i in voided], pa.timestamp('ms', 'UTC'))}), C.tmp + '/v.parquet')
    send('void', C.tmp + '/v.parquet', '--reason', 'test')
    C.must('POST', '/v1/clock', {'now': NOW + 2 * DAY})
    expect('sealed', wait(lambda: C.get('/v1/periods/2027-03-29').get('state') == 'sealed', 120, 1))
    journal = C.get('/v1/periods/2027-03-29/journal.csv', parse=False)
    if OLD:
        say(run(CLI, 'upgrade', 'finish')); time.sleep(4)
    before = read_all(READER, 'old')
    for name, amid in (('new', None), ('killed', lambda: fault('kill'))):
        after = read_all(CLI, name, amid)
        expect(f'{name}: the same {sum(map(len, before.values()))} rows in {len(before)} lists', before == after, [key for key in {*before, *after} if before.get(key) != after.get(key)])
    want, got, sums = collections.Counter(), collections.Counter(), collections.Counter()
    for row in (first[i] for i in first.keys() - set(voided)):
        want[row[1], row[2], row[3] // MIN] += row[4]
    for entry in map(json.loads, after['feed']):
        got[int(entry['advertiser_id']), int(entry['ad_id']), ms(entry['window_start']) // MIN] += entry['cost_delta_micros']
        sums[entry['window_start'][:10], entry['reason']] += entry['cost_delta_micros'] * (entry['billing_period'] == '2027-03-29')
    expect(f'the first row won for {len(first)} ids', +want == +got, [(key, want[key], got[key]) for key in {*want, *got} if want[key] != got[key]][:9])
    listed = {(row['service_period'], row['reason']): int(row['cost_micros']) for row in csv.DictReader(io.StringIO(journal.decode())) if row['type'] == 'clicks'}
    expect('journal.csv sums the feed', listed == {key: micros for key, micros in sums.items() if micros}, (listed, sums))
    expect('journal.csv is the same everywhere', all(C.get('/v1/periods/2027-03-29/journal.csv', parse=False, nodes=[i]) == journal for i in C.ids))
    done = C.cli('verify', C.tmp + '/killed') if not OLD else subprocess.run([CLI, 'verify', C.tmp + '/killed'], capture_output=True, text=True)
    expect('verify', not done.returncode, done.stdout + done.stderr)
    say('errors', [line[:200] for i in C.ids for line in C.log(i).splitlines() if 'ERROR' in line][:8])
sys.exit(bool(failed))
