#!/usr/bin/env python3
"""Prints the CPU that three new nodes take to seal one day, with their checks after the seal.

Run it in the checkout to be measured: seal_cpu.py FOLDER PORT NODE_CORES GENERATOR_CORES SECONDS. The day has 250,000 attempts a second.
"""
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

folder, port, node_cores, generator_cores, seconds = sys.argv[1:]
AFTER_THE_SEAL_S = 15
IDLE_S = 5


def clickledger(cores, *arguments):
    return ['taskset', '-c', cores, './clickledger', *arguments, '--dir', folder]


def cpu_of(task):
    fields = (task / 'stat').read_text().rpartition(')')[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf('SC_CLK_TCK')


def reading():
    """The time, the nodes' CPU, and their compilers' part of it. A compiler thread that has ended keeps its last figure."""
    for node in nodes:
        for thread in (node / 'task').iterdir():
            try:
                if 'Compiler' in (thread / 'comm').read_text():
                    compilers[thread] = cpu_of(thread)
            except OSError:
                pass
    return time.monotonic(), sum(map(cpu_of, nodes)), sum(compilers.values())


subprocess.run(
    clickledger(node_cores, 'local', 'up', '--port', port, '--manual-clock', '2027-01-05T12:00:00Z'), check=True, capture_output=True)
try:
    nodes = [Path('/proc', file.read_text().split()[0]) for file in Path(folder).rglob('*pid')]
    compilers = {}
    load = subprocess.Popen(
        clickledger(generator_cores, 'load', '--scenario', 'steady', '--rate', '250000', '--duration', f'{seconds}s', '--check', '300'),
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    next(line for line in load.stdout if line.startswith('moving the clock to the cut'))
    start = reading()
    print(*(line for line in load.stdout if 'seal' in line or 'exact' in line), sep='', end='')
    time.sleep(AFTER_THE_SEAL_S)
    end = reading()
    time.sleep(IDLE_S)
    last = reading()
    window, used, compiling = (b - a for a, b in zip(start, end))
    idle = (last[1] - last[2] - end[1] + end[2]) / (last[0] - end[0]) * window
    print(f'{len(nodes)} nodes, {window:.1f} s: CPU {used:.1f} s, compilers {compiling:.1f}, idling {idle:.1f}, seal {used - compiling - idle:.1f}')
    sys.exit(load.wait())
finally:
    subprocess.run(clickledger(node_cores, 'local', 'down'), capture_output=True)
    shutil.rmtree(folder)
