#!/usr/bin/env python3
"""freeze.py WORK PATTERN SECONDS: after that long, stops the rig's node at its next creation or renaming of a file that matches.

A power cut can't be timed to the millisecond. One that follows soon finds the node's files as they were at this moment.
"""
import ctypes, os, re, signal, struct, sys, time
from pathlib import Path

work, pattern, not_before = Path(sys.argv[1]), re.compile(sys.argv[2]), time.time() + float(sys.argv[3])
VERBS, IS_FOLDER = {0x80: 'renamed', 0x100: 'created'}, 0x40000000
libc, folders, node = ctypes.CDLL(None), {}, int((work / 'pid').read_text())
events = libc.inotify_init()


def watch(top):
    for folder, _, _ in os.walk(top):
        folders[libc.inotify_add_watch(events, folder.encode(), sum(VERBS))] = Path(folder)


watch(work)
while True:
    batch = os.read(events, 1 << 16)
    while batch:
        folder, mask, _, length = struct.unpack_from('iIII', batch)
        name, batch = batch[16:16 + length].rstrip(b'\0').decode(), batch[16 + length:]
        if not name:
            continue
        path = folders[folder] / name
        if mask & IS_FOLDER:
            watch(path)
        event = f'{VERBS[mask & ~IS_FOLDER]} {path.relative_to(work)}'
        if time.time() > not_before and pattern.search(event):
            os.kill(node, signal.SIGSTOP)
            sys.exit(print(f'{time.time():.3f} frozen: {event}'))
        print(f'{time.time():.3f} {event}', flush=True)
