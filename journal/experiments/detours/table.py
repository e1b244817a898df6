#!/usr/bin/env python3
"""table.py FOLDER FROM TO STEP KEY:HOW...: the nodes' traces. FROM and TO are seconds from the first change of route, or back from the end.
HOW is n (count), m (mean), x (largest) or k (thousands a second)."""
import collections, glob, sys
folder, first, last, step, *keys = sys.argv[1:]
cells = collections.defaultdict(list)
for path in glob.glob(folder + '/[0-9]*'):
    for second, key, *figures in (line.split() for line in open(path) if line.endswith('\n')):
        cells[int(second), key].append(tuple(map(int, figures)))
end = max(second for (second, key), rows in cells.items() if key == 'stored' and sum(r[1] for r in rows) > 2000)
zero = end if int(last) <= 0 else min([s for s, key in cells if key == 'move' and s > end - 32] or [end - 26])
print('t', *keys)
for t in range(int(first), int(last), int(step)):
    def cell(key, how):
        rows = [row for s in range(int(step)) for row in cells.get((zero + t + s, key), [])]
        n, total = sum(r[0] for r in rows), sum(r[1] for r in rows)
        return '-' if not n else {'n': n, 'm': total // n, 'x': max(r[2] for r in rows), 'k': total // 1000 // int(step)}[how]
    print(t, *(cell(*key.split(':')) for key in keys))
