#!/usr/bin/env python3
"""When may a table of ids that was made for some segments go on with others? An exhaustive model of `Coverage.leadsTo`.

A table is made from one history, and then brought to a window of any other. That covers a restart from an older checkpoint, a copied
checkpoint, a hand-over, a lost fork and a restored backup. Two ids share one fingerprint, so a move can take the other's entry. Any one
locator may have been written again: by a mend, which keeps its moves, or by a restore, which drops them.
Afterwards the table must name the segment of each id's latest attempt. Each clause of the rule is also left out in turn.
"""
from collections import Counter, namedtuple
from itertools import product

SEGMENTS, HORIZON = 4, 2
Locator = namedtuple("Locator", "ids moves mends")


def locators(history):
    last = {}
    for number, ids in enumerate(history):
        yield Locator(ids, tuple(last[i] for i in ids if number - last.get(i, -9) <= HORIZON), 0)
        last.update(dict.fromkeys(ids, number))


def variants():
    for history in product(["", "a", "b", "ab"], repeat=SEGMENTS):
        plain = tuple(locators(history))
        yield plain
        for n, one in enumerate(plain):
            for moves in {one.moves, ()}:
                yield plain[:n] + (Locator(one.ids, moves, 1),) + plain[n + 1:]


def take_in(table, files, start, first, end):
    table = Counter({segment: count for segment, count in table.items() if segment >= first})
    for number in range(max(start, first), end):
        table -= Counter(source for source in files[number].moves if source >= first)
        table[number] += len(files[number].ids)
    return table


def names_all(table, files, first, end):
    latest = {i: number for number in range(first, end) for i in files[number].ids}
    return all(table[segment] >= count for segment, count in Counter(latest.values()).items())


CLAUSES = {
    "the first segment is no earlier": lambda old, f, e, new, first, end: first >= f,
    "the end is no earlier": lambda old, f, e, new, first, end: end >= e,
    "the shared locators are the same": lambda old, f, e, new, first, end: all(old[n] == new[n] for n in range(max(f, first), min(e, end))),
}
windows = [(first, end) for end in range(SEGMENTS + 1) for first in range(end + 1)]
# Only a window's own locators matter to a table.
cases = {((None,) * first + files[first:end], first, end) for files in variants() for first, end in windows}
taken, missed = Counter(), Counter()
for old, f, e in cases:
    saved = take_in(Counter(), old, f, f, e)
    for new, first, end in cases:
        broken = [name for name, holds in CLAUSES.items() if not holds(old, f, e, new, first, end)]
        if len(broken) <= 1:
            rule = "without: " + broken[0] if broken else "the whole rule"
            taken[rule] += 1
            missed[rule] += not names_all(take_in(saved, new, e, first, end), new, first, end)
for rule in sorted(taken):
    print(f"{rule}: {taken[rule]} tables taken, {missed[rule]} miss an id")
assert not missed["the whole rule"] and all(missed[rule] for rule in taken if rule != "the whole rule")
