"""Sums what disk_calls.c recorded: disk_calls.py CALLS ATTEMPTS_A_SECOND SECONDS [GC_LOG]..., for the last seconds of the load.

The nodes write such logs with -Xlog:gc:file=gc-%p:timemillis.
"""
import bisect, collections, re, sys

def kind(path):
    name = path.rsplit("/", 1)[-1]
    if "/log/log_" in path:
        return "click log" if "/click-" in path else "other logs"
    for pattern, label in [("marks", "marks"), ("parquet", "archive"), ("locator", "locators"), ("checkpoint", "checkpoints")]:
        if pattern in name:
            return label
    if ".run" in name:
        return "ledger runs" if "/ledger-" in path else "verdict runs"
    return "other" if "." in name else "folders"

rate, seconds = float(sys.argv[2]), float(sys.argv[3])
calls = [(int(w[0]), int(w[1]), w[2], int(w[3]), w[4], kind(w[4])) for w in map(str.split, open(sys.argv[1])) if len(w) == 5]
end = max(c[0] for c in calls if c[5] == "click log" and "write" in c[2] and 12288 < c[3] < 1 << 20) - 1e6
calls = [c for c in calls if end - seconds * 1e6 < c[0] < end]
written, syncs, longest = collections.Counter(), collections.Counter(), collections.Counter()
began, batches, by_log = {}, [], collections.defaultdict(list)
for at, took, call, result, path, label in calls:
    written[label] += result if "write" in call else 0
    syncs[label] += "sync" in call
    longest[label, call] = max(longest[label, call], took)
    if label == "click log" and "write" in call:
        began.setdefault(path, at)
    if label == "click log" and "sync" in call:
        batches.append((began.pop(path, at), at + took))
        by_log[path.split("/log/")[0]].append(batches[-1][0])
print("bytes an attempt, syncs/s:", "; ".join(
    f"{k} {written[k] / rate / seconds:.0f}, {syncs[k] / seconds:.0f}" for k, _ in written.most_common()))
batches.sort(key=lambda b: b[1] - b[0])
print("log write+sync ms p50 p90 p99 max:", *(
    f"{(b[1] - b[0]) / 1e3:.1f}" for b in (batches[int((len(batches) - 1) * q)] for q in (.5, .9, .99, 1))),
    f"; longest mark {longest['marks', 'write'] / 1e3:.1f}")

def overlap(spans, some):
    """The share of these batches for at least half of which such a call was under way."""
    merged = []
    for a, b in sorted(spans):
        if merged and a <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], b)
        else:
            merged.append([a, b])
    starts, ends = zip(*merged)
    return sum(2 * sum(min(b, y) - max(a, x) for x, y in merged[bisect.bisect(ends, a):bisect.bisect(starts, b)]) >= b - a
               for a, b in some) / len(some)

others = collections.defaultdict(list)
for at, took, call, _, _, label in calls:
    writes = re.search("write|sync", call)
    if not (label == "click log" and writes):
        others[label + ("" if writes else " " + call)].append((at, at + took))
slow = batches[-len(batches) // 100:]
shares = sorted(((overlap(s, slow), overlap(s, batches), k) for k, s in others.items()), reverse=True)
print("beside slowest 1% (all):", "; ".join(f"{k} {a:.0%} ({b:.0%})" for a, b, k in shares[:6]))

pauses = [(int(m[1]) * 1e3 - float(m[2]) * 1e3, int(m[1]) * 1e3)
          for log in sys.argv[4:] for m in re.finditer(r"\[(\d+)ms\].*Pause.* ([\d.]+)ms", open(log).read())]
gaps = [(a, b) for starts in by_log.values() for a, b in zip(starts, starts[1:]) if b - a > 25e3]
causes = {"a pause": pauses, "a sync over 5 ms": [b for b in batches if b[1] - b[0] > 5e3],
          "a roll": [(c[0] - 20e3, c[0] + 20e3) for c in calls if c[5] == "locators" and "open" in c[2] and c[4].endswith("draft")]}
everywhere = [(end - i * 10e3 - 30e3, end - i * 10e3) for i in range(int(seconds * 100))]
touch = lambda some, spans: sum(any(x < b and y > a for x, y in spans) for a, b in some) / max(1, len(some))
print(f"{len(gaps)} gaps over 25 ms in click logs; beside (any 30 ms):", "; ".join(
    f"{k} {touch(gaps, s):.0%} ({touch(everywhere, s):.0%})" for k, s in causes.items()))
