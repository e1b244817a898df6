#!/usr/bin/env python3
"""Runs Closing.java over three regions while nodes pause, and compares its outcomes with the counts."""
import random, threading
from lib import *

with Cluster(3, proxy=True, regions='abc') as C:
    began = int(time.time() * 1000)
    client = subprocess.Popen([C.cli('--java-home').stdout.strip() + '/bin/java', '-Xmx400m', '-cp', open('release/target/classpath').read().strip(), os.path.dirname(__file__) + '/Closing.java',
                               *[f'http://127.0.0.1:{C.port + i - 1}' for i in C.ids]], stdout=subprocess.PIPE, env={**os.environ, 'CLICKLEDGER_TOKEN': C.token})
    while not wait(lambda: client.poll() is not None, 6):
        some = random.sample(C.ids, random.choice([1, 1, 3]))
        [C.signal(i, signal.SIGSTOP) for i in some]
        time.sleep(random.choice([0.5, 2]))
        [C.signal(i, signal.SIGCONT) for i in some]
    rounds, late, stuck, confirmed, doubtful, voided = map(int, client.stdout.read().split())
    ended = int(time.time() * 1000)
    read = lambda: C.get(f'/v1/advertisers/1/counts?from={began - HOUR}&to={ended + HOUR}')
    wait(lambda: (ms(read()['watermark']) or 0) > ended, 150, 1)
    shown = [sum(w[key] for w in read()['windows']) for key in ('clicks', 'voided')]
    verdict(late or stuck or doubtful or shown != [confirmed - voided, voided], f'{rounds} closes: {late} left a future open, {stuck} writers stuck; {confirmed} clicks and {voided} voids confirmed, {doubtful} in doubt; shown {shown}')
