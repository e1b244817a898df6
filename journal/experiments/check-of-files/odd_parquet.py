#!/usr/bin/env python3
"""Gives `import --dry-run` cut, damaged and odd Parquet files, and counts the rows that differ from those written. It needs pyarrow, and no cluster."""
import datetime, decimal, json, os, random, subprocess, tempfile
import pyarrow as pa, pyarrow.parquet as pq

R, N, T = random.Random(5), 12_000, 1_799_150_400_000
rows = [(f'c{R.getrandbits(90):x}', 1 + R.randrange(900), 1 + R.randrange(9000), T + k, R.randrange(2_000_000)) for k in range(N)]
table = pa.table(dict(zip(('click_id', 'advertiser_id', 'ad_id', 'event_time', 'cost_micros'), zip(*rows))))


def read(path, *more):
    done = subprocess.run(['./clickledger', 'import', '--dry-run', path, *more], capture_output=True, text=True, timeout=60)
    return done.returncode, [json.loads(l) for l in done.stdout.splitlines()], done.stderr.replace(os.path.dirname(path), '').strip()


def compare(what, path, data):
    open(path, 'wb').write(data)
    code, got, said = read(path)
    got = [(c['click_id'], int(c['advertiser_id']), int(c['ad_id']), round(datetime.datetime.fromisoformat(c['event_time'].replace('Z', '+00:00')).timestamp() * 1000)
            if isinstance(c['event_time'], str) else c['event_time'], c['cost_micros']) for c in got]
    print(f'{what}: exit {code}, {len(got)} rows, {len(set(got) - set(rows))} WRONG', said[-170:].replace('\n', ' | '), flush=True)


with tempfile.TemporaryDirectory() as tmp:
    path = tmp + '/a[1]*.parquet'
    for codec, checksums in (('snappy', False), ('snappy', True), ('zstd', True)):
        pq.write_table(table, path, compression=codec, row_group_size=5000, write_page_checksum=checksums, use_dictionary=False)
        good, meta = open(path, 'rb').read(), pq.read_metadata(path)
        compare(f'{codec} checksums={checksums} sound', path, good)
        for column in (0, 4):
            chunk = meta.row_group(1).column(column)
            at = chunk.data_page_offset + chunk.total_compressed_size // 2
            compare(f'  a bit of column {column}', path, good[:at] + bytes([good[at] ^ 2]) + good[at + 1:])
    compare('zeroed page', path, good[:at - 2000] + bytes(4096) + good[at + 2096:])
    compare('cut', path, good[:-9])
    compare('hole', path, good[:at] + good[at + 999:])
    compare('two joined', path, good + good)
    pq.write_table(table.slice(7000), path)
    compare('two unlike joined', path, good + open(path, 'rb').read())
    D = decimal.Decimal
    for name, values in (('cost_micros', pa.array([D('250.000'), D('250.500'), D('1250.250'), D('0.000')], pa.decimal128(18, 3))), ('cost_micros', pa.array([250.0, 250.125, 1e15, float('nan')])),
                         ('cost_micros', pa.array([D('9007199254740993'), D(1), D(2), D(3)], pa.decimal256(50, 0))), ('click_id', pa.array([1.0, 12.5, 1e17, 2.0 ** 53 + 2])), ('click_id', pa.array([' a', "'NULL", 'NULL', 'b\0'])),
                         ('click_id', pa.array([D(10 ** 45 + k) for k in range(4)], pa.decimal256(50, 0))), ('ad_id', pa.array([2 ** 64 - 1, 2 ** 63 - 1, 0, None], pa.uint64())),
                         ('event_time', pa.array([T // 1000] * 4)), ('event_time', pa.array([T * 1000] * 4)), ('event_time', pa.array([datetime.date(2027, 1, 5)] * 4)), ('event_time', pa.array([T * 10 ** 6 + 999_999] * 4, pa.timestamp('ns', 'Asia/Tokyo')))):
        pq.write_table(table.slice(0, 4).drop([name]).append_column(name, values), path)
        code, got, said = read(path, '--zone', 'UTC')
        print(name, values.type, [c[name] for c in got], said[:420].replace('\n', ' | '), flush=True)
