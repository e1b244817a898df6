"""Kills processes of 60 threads, and counts how often a rule calls one ended while it still has its arguments."""
import os
import subprocess
import sys

CHILD = 'import threading, time\nfor _ in range(60): threading.Thread(target=time.sleep, args=(99,)).start()\nprint(flush=True)'


def by_listing(pid: int) -> bool:
    return len(os.listdir(f'/proc/{pid}/task')) <= 1


def by_status(pid: int) -> bool:
    with open(f'/proc/{pid}/status') as status:
        return {'State:\tZ (zombie)', 'Threads:\t1'} <= set(status.read().splitlines())


for has_ended in (by_listing, by_status):
    early = 0
    for _ in range(2000):
        with subprocess.Popen([sys.executable, '-c', CHILD], stdout=subprocess.PIPE) as child:
            child.stdout.readline()
            child.kill()
            while not has_ended(child.pid):
                pass
            with open(f'/proc/{child.pid}/cmdline') as arguments:
                early += bool(arguments.read())
    print(has_ended.__name__, early, 'of 2000')
