#!/usr/bin/env python3
"""Records what one machine does in each second, as lines of JSON, beside rig.py. phases.py reads them.

Every figure is a counter as the kernel or the node gives it. With --period it records instead what that day's seal waits for.
"""
import argparse, collections, http.client, json, re, ssl, time
from pathlib import Path
import probes

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument('--work', required=True, type=Path, help="rig.py's")
parser.add_argument('--server', required=True, help="this machine's HOST:PORT, or with --period any node's")
parser.add_argument('--until', required=True, type=int, help='in epoch seconds')
parser.add_argument('--period')
args = parser.parse_args()
KEPT = re.compile(r'clickledger_(shard_(attempts_total|stamp|unarchived|refused|outbox)|replica_(leading|computing)|ledger_(watermark|entries)|node_avoided'
                  r'|mends|replica_failures|http_request_duration_seconds_(sum|count).*/v1/clicks")|jvm_gc_collection_seconds_sum')
trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
trust.load_verify_locations(args.work / 'admin/ca.pem')
headers = {'Authorization': 'Bearer ' + next((args.work / 'admin').glob('*token')).read_text().strip()}
connection = http.client.HTTPSConnection(args.server, context=trust, timeout=2)


def get(path):
    try:
        connection.request('GET', path, headers=headers)
        return connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        connection.close()
        return ''


def machine():
    ticks = map(int, Path('/proc/stat').read_text().split()[1:9])
    cpu = dict(zip(('user', 'nice', 'system', 'idle', 'iowait', 'irq', 'softirq', 'stolen'), (each / 100 for each in ticks)))
    disks = [line.split() for line in Path('/proc/diskstats').read_text().splitlines() if re.search(r' [sv]d[a-z] ', line)]
    disk = {name: sum(int(each[column]) for each in disks) * unit for name, column, unit in (('read_mb', 5, 512e-6), ('written_mb', 9, 512e-6), ('disk_busy', 12, 1e-3))}
    return cpu | disk | {key: value for key, value in probes.counters().items() if key in ('out_mb', 'in_mb', 'packets', 'resent')}


def record_machine():
    """A thread that has ended keeps its share of its kind's sums. The process's own sum also has those that no sample saw."""
    pid = int((args.work / 'pid').read_text())
    last, kinds = {}, collections.defaultdict(lambda: [0, 0])
    while time.time() < args.until:
        probes.sleep_until(int(time.time()) + 1)
        at, counters = time.time(), machine()
        user, system = (int(ticks) / 100 for ticks in Path(f'/proc/{pid}/stat').read_text().split()[13:15])
        for task, (kind, figures) in probes.threads(pid).items():
            for place in range(2):
                kinds[kind][place] = round(kinds[kind][place] + figures[place] - last.get(task, (0, 0))[place], 4)
            last[task] = figures
        metrics = dict(line.rsplit(' ', 1) for line in get('/metrics').splitlines() if KEPT.match(line))
        print(json.dumps(dict(at=at, **counters, node_user=user, node_system=system, threads=kinds,
                              metrics={name.removeprefix('clickledger_'): float(value) for name, value in metrics.items() if float(value)})), flush=True)


def record_seal():
    while time.time() < args.until:
        period = json.loads(get('/v1/periods/' + args.period) or '{}')
        print(json.dumps(dict(at=time.time(), period=period)), flush=True)
        if period.get('state') == 'sealed':
            return
        time.sleep(0.25)


record_seal() if args.period else record_machine()
