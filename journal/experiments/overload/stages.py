#!/usr/bin/env python3
"""Sorts a profile's samples into stages, and prints ns an attempt (and of that, in the kernel).

    stages.py FILE NS_AN_ATTEMPT [CHARACTERS for the heaviest methods]
"""
import collections, re, sys

STAGES = [
    ("jit", r"^\[C[12] |CompileBroker"), ("gc", r"^\[(GC |G1 |VM )"),
    ("wait", r"epoll_wait|_sys_futex|Unsafe_(Park|Unpark)|EventFD|ksys_write.*eventfd|sched_yield"),
    ("verdict", r"Verdict(?!s\.addAttempt|Store\.mayBe)|VoidLookups|EntryVoids|ReadAhead|/verdicts/Run(?!VerdictStore\.mayBe)|GapVoids|filedClick"),
    ("pqcheck", r"SegmentChecks|FileDigest|Java_com_github_luben_zstd_ZstdDecomp|HUF_decomp"),
    ("pqwrite", r"ParquetArchive\.write|ZSTD_compress"),
    ("copy", r"FileCopier|FileFetch|Download|FileSource|^\[peer-(bulk|stream)|CheckpointMirror|CheckpointCopy"),
    ("scrub", r"FileCheck|Scrubber"),
    ("merge", r"PackedRunStore\.merge"),
    ("reads", r"ledger/read|ReadHandler|server/counts|server/admin|http/Dispatcher\.read|^\[query"),
    ("ledger", r"core/ledger/(publish|shard)|storage/runs|/outbox/"),
    ("locator", r"writeLocator"), ("table", r"FingerprintTable\.update|SegmentRoom"),
    ("oldids", r"FileSearch"),
    ("lookup", r"SegmentedIdIndex\.(probe|lookUp|finish)"),
    ("apply", r"ClickState\.apply|ClickEntry\.decode"),
    ("propose", r"Proposer\.(join|add|pump)|clicks/Leader\."),
    ("log", r"cluster/log/|MarkFile|OpenLog"),
    ("parse", r"BatchParser|PackedBodies\.read|ClickPart\.join"),
    ("answer", r"ReplyWriter|WriteAnswer|ShardQueue\.shareOut|PackedBodies\.reply"),
    ("peers", r"cluster/(net|group|host)/|clickledger/raft|^\[peer"),
    ("http", r"server/(http|ingest)|^\[http"), ("other", r""),
]
PLUMBING = re.compile(r"cluster/machine/(?!LocalDisk)|Futures|TermScope|Lambda|lambda\$|ByteReader|ByteWriter|Varints|Words|Line\.|FolderStore|Checksummed|FileStore|Prefetch|WriteThrottle")
ns, kernel, methods, total = collections.Counter(), collections.Counter(), collections.Counter(), 0
for line in open(sys.argv[1]):
    stack, count = line.rsplit(" ", 1)
    stage = next(name for name, pattern in STAGES if re.search(pattern, stack))
    total += int(count)
    ns[stage] += int(count)
    in_kernel = stack.endswith("_[k]")
    kernel[stage] += int(count) * in_kernel
    own = [f.rsplit("/", 1)[-1] for f in stack.split(";") if f.startswith("clickledger") and not PLUMBING.search(f)]
    if stage not in ("jit", "gc"):
        methods[stage, (own[-1] if own else "-") + ("*" if in_kernel else "")] += int(count)
scale = float(sys.argv[2]) / total
print(*[f"{name} {ns[name] * scale:.0f}" for name, _ in STAGES], f"kernel {sum(kernel.values()) * scale:.0f}")
if len(sys.argv) > 3 and int(sys.argv[3]):
    chosen, room = collections.defaultdict(list), int(sys.argv[3])
    for (stage, method), count in methods.most_common():
        text = f"{re.sub(r'(?<=[A-Z][a-z]{3})[a-z]+', '', method)} {count * scale:.0f}"
        room -= len(text) + 1 + (len(stage) + 2) * (stage not in chosen)
        if room < 0:
            break
        chosen[stage].append(text)
    print(*[stage + ":" + ",".join(texts) for stage, texts in chosen.items()])
