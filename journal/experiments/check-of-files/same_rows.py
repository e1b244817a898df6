#!/usr/bin/env python3
"""Gives rough files to `import`, to its `--dry-run` and to an older release's `import`, and compares the stored rows and the bad ones.

  python3 same_rows.py RELEASE_0.4.1/clickledger [FILES]
Footers such as `Total` are left out, since 0.5.0 refuses them on purpose.
"""
import collections, gzip, os, random, re, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../check-of-tables')
from lib import *

OLD, NOW, failed = sys.argv[1], ms('2027-03-29T20:00:00Z'), 0
ODD = {'click_id': ['', 'NULL', "'NULL", '1.8E+17', '123.0', '{id}', "b'x'", ' pad ', '\u00a0nb', 'é', 'x' * 129, 'x' * 128, '=1+1', "'=2", 'a b', '%7Bgclid%7D', '#REF!', 'undefined', '\ufeffbom', 'a\x1fb', 'n/a', '00123', '-5', '1e5'],
       'advertiser_id': ['', '1.0', '+1', '01', ' 1', '١', '1e0', '-1', '9223372036854775808', '1\u2003'],
       'cost_micros': ['', '250.000', '1.250.000', '1 250', '-0', '-5', '(5)', '5-', '1e3', '1000000000001', '9' * 19, '9' * 30, '007', '5.0', '5.5', 'NULL', '0x10', '+7'],
       'event_time': ['', str(NOW // 1000), str(NOW - 5), str(NOW) + '000', f'{NOW - 9}.0', iso(NOW - 2 * DAY), iso(NOW + HOUR)] + ['2027-03-29' + rest for rest in (
           'T19:00:60Z', 'T19:60:00Z', 't19:00:00z', ' 19:00:00Z', 'T19:00Z', 'T19:00:00.Z', 'T19:00:00.1Z', 'T19:00:00.9999999999Z', 'T19:00:00.999999999Z', 'T20:00:00+01:00', 'T20:00:00+01', 'T20:00:00+0100', 'T19:00:00-00:00',
           'T13:30:00-05:30', 'T19:00:00', ' 19:00:00 UTC', 'T19:00:00+19:00', 'T19:00:0xZ', 'T19:00:00ZZ', 'T19-00-00Z')] + ['2027-03-28T24:00:00Z', '2027-02-57T19:00:00Z', '2027-3-29T19:00:00Z', '2027/03/29 19:00:00Z', '2027-03-28T23:59:60Z'],
       'source': ['', 'NULL', '\\N', 'C:\\temp', 'o\\\'n', 'ü😀', 'x' * 129, '😀' * 128, '"a""b"', '"two\nlines"', 'stray"quote', '\t', 'a\x00b', "'=x", 'y' * 70_000, '\u2028', 'nan'],
       'currency': ['USD', 'usd', 'EUR', '$', 'NULL']}


def rough(R, ad):
    is_json, separator, end, rate = R.random() < 0.25, R.choice(',,;\t|'), R.choice(['\n', '\r\n']), R.choice([0.003, 0.03])
    names = R.sample([*ODD, 'ad_id', 'extra'], 8)
    lines = [] if is_json else [separator.join(names)]
    for k in range(9000):
        row = {'click_id': f'f{ad}-{R.randrange(40_000)}', 'advertiser_id': '1', 'ad_id': str(ad), 'event_time': iso(NOW - R.randrange(HOUR)), 'cost_micros': str(R.randrange(10 ** 6)), 'source': 'p', 'currency': '', 'extra': 'e'}
        if R.random() < rate:
            name = R.choice([*ODD, 'event_time', 'click_id'])
            row[name] = R.choice(ODD[name])
        line = json.dumps({name: row[name] or None for name in names}, ensure_ascii=False) if is_json else separator.join(row[name] for name in names)
        if R.random() < rate / 6:
            line = R.choice(['', ' ', separator * 7, line + separator, line + separator * 2 + 'x', line[:len(line) // 2], line + '\r', line + line, '\ufeff' + line, '\r' + line, '\x1a', line + '\x00'])
        lines.append(line)
        if not is_json and R.random() < 0.0003:
            R.shuffle(names)
            lines.append(separator.join(names))
    data, path = (end.join(lines) + end).encode(R.choice(['utf-8', 'utf-8', 'utf-8-sig', 'utf-16'])), f'{C.tmp}/{ad}.{"json" if is_json else "csv"}' + R.choice(['', '', '.gz'])
    open(path, 'wb').write(gzip.compress(data) if path.endswith('.gz') else data)
    return path


def run(launcher, *args):
    done = subprocess.run([launcher, *map(str, args), '--dir', C.dir], capture_output=True, timeout=200)
    return done.returncode, done.stdout.decode().split('\n')[:-1], {line for line in done.stderr.decode().split('\n') if re.match(r'/\S+:\d+: |clickledger: ', line)}


key = lambda c: (c['click_id'], ms(c['event_time']), c['cost_micros'], c.get('source'))
with Cluster(1, NOW) as C:
    for ad in range(1, int(sys.argv[2]) + 1 if len(sys.argv) > 2 else 11):
        path = rough(random.Random(ad), ad)
        new, dry = run(CLI, 'import', path), run(CLI, 'import', '--dry-run', path)
        stored = [json.loads(line) for line in run(CLI, 'clicks', 1, ad, '--json', '--from', iso(NOW - DAY), '--to', iso(NOW + DAY))[1]]
        old, old_dry = run(OLD, 'import', path), run(OLD, 'import', '--dry-run', path)
        understood, have = (collections.Counter(map(key, rows)) for rows in (map(json.loads, dry[1]), stored))
        by_node = sum(line.startswith('/') for line in new[2] - dry[2])
        wrong = {'bad rows differ from the old': new[2] ^ old[2], 'dry runs differ': set(dry[1]) ^ set(old_dry[1]), 'bad only in the dry run': {line for line in dry[2] - new[2] if line.startswith('/')},
                 'stored but not understood': set(have - understood), 'understood, not stored, not named': set(understood - have) if (understood - have).total() > by_node else set()}
        print(os.path.basename(path), new[1][:1], len(stored), 'stored', flush=True)
        for what, cases in wrong.items():
            if cases:
                failed = 1
                print('  FAILED', what, len(cases), [str(case).replace(C.tmp, '')[:230] for case in sorted(cases, key=str)[:4]], flush=True)
sys.exit(failed)
