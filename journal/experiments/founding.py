"""Founding a cluster of three, searched whole.   python3 founding.py

A machine is a node's configuration folder and one mounted disk. It may change between two disks, go back to its first disk
when that was blank, and be replaced by one with a fresh folder while it lives on. TWO HISTORIES: two majorities could each
commit without the other. TWO LISTS: one disk founds with two lists of voters. STUCK: after no more faults, somebody has
founded and a founder's intact first disk never will.
"""
from collections import deque, namedtuple
from itertools import combinations

# first: the first disk that it has heard of each node.   same: who has answered with its own list, in this run.
Machine = namedtuple("Machine", "node disk first agreed same founded")
NODES = "abc"


def put(items, i, item):
    return items[:i] + (item,) + items[i + 1:]


def fresh(node, disk):
    return Machine(node, disk, tuple(disk if n == node else None for n in NODES), False, frozenset(), False)


def record(machine, other):
    at = NODES.index(other.node)
    return machine if machine.agreed else machine._replace(first=put(machine.first, at, machine.first[at] or other.first[at]))


def steps(hearsay, state):
    machines, groups, faults = state  # groups: (disk, the voters that it founded with)
    for i, m in enumerate(machines):
        if faults:
            blank = m._replace(same=frozenset(), founded=False)
            yield (put(machines, i, blank._replace(disk=m.disk.swapcase())), groups, faults - 1)
            yield (put(machines, i, blank), groups, faults - 1)
            if m.disk[1] == "1":
                if len(machines) == 3:
                    yield (machines + (fresh(m.node, m.node + "2"),), groups, faults - 1)
                yield (put(machines, i, fresh(m.node, m.node + "3")), groups, faults - 1)
        if m.agreed:
            if m.disk in m.first and not m.founded:
                yield (put(machines, i, m._replace(founded=True)), groups | {(m.disk, m.first)}, faults)
            continue
        for j, w in enumerate(machines):
            if w.node != m.node:
                witness = record(w, m)
                asker = record(m, witness)
                if hearsay and witness.agreed:
                    asker = m._replace(first=witness.first, agreed=True, same=frozenset())
                elif witness.first == asker.first and None not in asker.first and m.disk in asker.first:
                    same = m.same | {w.node}
                    asker = asker._replace(agreed=len(same) == 2, same=same if len(same) < 2 else frozenset())
                yield (put(put(machines, j, witness), i, asker), groups, faults)


def search(hearsay, faults):
    first = (tuple(fresh(n, n + "1") for n in NODES), frozenset(), faults)
    seen, queue, found = {first}, deque([first]), set()
    while queue:
        state = queue.popleft()
        machines, groups, left = state
        pairs = [{x[0], y[0]} for x, y in combinations(groups, 2) if x[0] != y[0] and x[1] == y[1]]
        if any(not p & q for p, q in combinations(pairs, 2)):
            found.add("TWO HISTORIES")
        if len({disk for disk, _ in groups}) < len(groups):
            found.add("TWO LISTS")
        after = set(steps(hearsay, state))
        founders = {voters for disk, voters in groups if any(m.disk == disk and m.founded for m in machines)}
        if after <= {state} and any(m.disk in voters and not m.founded for m in machines for voters in founders):
            found.add("STUCK")
        queue.extend(after - seen)
        seen |= after
    return f"{len(seen):,} states (all): " + (", ".join(sorted(found)) or "clean")


for hearsay in False, True:
    print(f"hearsay {hearsay}: {search(hearsay, 2)}", flush=True)
