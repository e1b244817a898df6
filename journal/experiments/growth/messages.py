#!/usr/bin/env python3
"""messages.py PORT CLICK_SHARDS: what three traced nodes send and use in a second, with and without the switch for quiet shards.

Run it from the installation's folder. Nothing else may use the loopback device, whose packets it counts.
"""
import collections, os, re, shutil, subprocess, sys, tempfile, time
from pathlib import Path

SECONDS = 10
port, shards = sys.argv[1:]
scratch = Path(tempfile.mkdtemp())
cluster, switch = scratch / 'cluster', scratch / 'quiet'


def read(path):
    try:
        return path.read_text()
    except OSError:
        return ''


def totals():
    cpu, counts = collections.Counter(), collections.Counter()
    for process in Path('/proc').glob('[0-9]*'):
        if f'{cluster}/node' in read(process / 'cmdline'):
            for thread in process.glob('task/*'):
                if not read(thread / 'comm').startswith(('C1', 'C2')):
                    cpu[thread] = int((read(thread / 'schedstat') or '0').split()[0]) / 1e9
    for log in cluster.glob('node-*/node.log'):
        counts.update({name: int(count) for name, count in re.findall(r'([\w$]+)=(\d+)', re.findall('COUNTS.*', read(log))[-1])})
    counts['packets'] = int(re.search(r'lo: *\d+ +(\d+)', read(Path('/proc/net/dev')))[1])
    return cpu, counts


def compare(load):
    for quiet in [False, True] * 3:
        switch.touch() if quiet else switch.unlink(missing_ok=True)
        time.sleep(2)
        before = totals()
        time.sleep(SECONDS)
        cpu, counts = (now - then for now, then in zip(totals(), before))
        print(load, 'quiet' if quiet else 'plain', f'cores {cpu.total() / SECONDS:.2f}', *(f'{name} {count // SECONDS}' for name, count in counts.most_common(16)))


try:
    subprocess.run(['./clickledger', 'local', 'up', '--dir', cluster, '--port', port, '--set', f'shards={shards}', '--set', 'ledger.shards=3',
                    '--set', 'memory.heap=2g'], check=True, env={**os.environ, 'JAVA_TOOL_OPTIONS': f'-Dtrace.quiet={switch}'})
    with subprocess.Popen(['./clickledger', 'load', '--dir', cluster, '--rate', '25000', '--uneven', '--duration', '140s', '--check', '100']):
        time.sleep(60)
        compare('25,000/s')
    time.sleep(3)
    compare('idle')
finally:
    subprocess.run(['./clickledger', 'local', 'down', '--dir', cluster])
    shutil.rmtree(scratch)
