#!/usr/bin/env python3
"""Plants bugs one at a time in a copy of the sources, and says which tests find each. From the repository's root:

    journal/experiments/plant.py BUGS MODULE [--only NAME]... [--jobs N] [-- MAVEN OPTION...]
    journal/experiments/plant.py journal/experiments/raft.bugs raft -- -Dtest=RaftSimulationTest -Draft.schedules=200000

A file of bugs has blocks like this one. The old text must occur once in that file, which may be in any module. Spaces and line breaks
don't matter. A block may have several edits, and other lines are comments.

    == name of the bug
    @ raft/Leader.java
    - old text
    + new text

For each bug it prints the test classes that failed, and the first failure that names a seed as "seed N: what".
"""
import argparse
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def read_bugs(path):
    bugs = {}
    for line in Path(path).read_text().splitlines():
        mark, _, text = line.partition(" ")
        if mark == "==":
            edits = bugs.setdefault(text, [])
        elif mark == "@":
            file = text
        elif mark == "-":
            edits.append([file, text, ""])
        elif mark == "+":
            edits[-1][2] += text + "\n"
    return bugs


def plant(root, edits):
    """Gives the files as they were."""
    originals = {}
    for name, old, new in edits:
        [file] = root.glob(f"*/src/main/java/clickledger/{name}")
        source = file.read_text()
        originals.setdefault(file, source)
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old)))
        changed, count = re.subn(pattern, lambda _: new, source)
        if count != 1:
            raise ValueError(f"{name} has this {count} times: {old}")
        file.write_text(changed)
    return originals


def test(root, options):
    command = ["mvn", "-B", "-q", "-Dquick", "-pl", options.module, "-am", "test", *options.maven]
    maven = subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                             start_new_session=True)
    try:
        output = maven.communicate(timeout=options.seconds)[0]
    except subprocess.TimeoutExpired:
        os.killpg(maven.pid, signal.SIGKILL)
        return "TIMED OUT"
    failed = re.findall(r"Failures: (\d+), Errors: (\d+),.* FAILURE! -- in \S*\.(\w+)", output)
    if not failed:
        return "MISSED" if maven.returncode == 0 else "BROKE THE BUILD: " + output[:600]
    seed = re.search(r"seed \d+: [^:\n]*", output)
    classes = sorted(f"{name} {int(failures) + int(errors)}" for failures, errors, name in failed)
    return " | ".join([", ".join(classes), seed[0] if seed else ""])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bugs")
    parser.add_argument("module")
    parser.add_argument("--only", action="append", help="a part of a bug's name")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=900, help="the limit for one bug")
    ours = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:ours])
    options.maven = sys.argv[ours + 1:]
    bugs = {name: edits for name, edits in read_bugs(options.bugs).items()
            if not options.only or any(part in name for part in options.only)}

    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        copies = queue.Queue()
        for job in range(options.jobs):
            copies.put(shutil.copytree(".", Path(scratch, str(job)), ignore=shutil.ignore_patterns(".git", "target")))
        root = copies.queue[0]

        def restore(originals):
            for file, source in originals.items():
                file.write_text(source)

        def attempt(edits):
            copy = copies.get()
            originals = plant(copy, edits)
            try:
                return test(copy, options)
            finally:
                restore(originals)
                copies.put(copy)

        for edits in bugs.values():  # One that no longer fits the code fails now, and not after an hour.
            restore(plant(root, edits))
        for name, result in zip(bugs, pool.map(attempt, bugs.values())):
            print(f"| {name} | {result} |", flush=True)


main()
