# Making the click shard cheaper

All figures here are from a 32-core AMD EPYC VM that other work kept at a load average of 20 to 100. Compare only those in one
row or table. The end-to-end figures from a quiet machine are in [docs/benchmarks.md](../../docs/benchmarks.md).

The design that followed, and replaced much of this, is in [The leader decides](leader-decides.md).

## The problem

At a million attempts a second, the click loops took 3.2 to 4.0 of 10 cores: 1.1 to 1.3 µs an attempt on each of three
replicas. The target for everything was 3 µs.

## Trimming the apply

One replica applied entries of 5,000 attempts with Lanternfield's mix, on real files, up to 24 or 30 million ids. Variants ran
side by side.

| change | ns an attempt | |
|---|---|---|
| Variable-length integers a word at a time | 782 → 736; parsing alone 31 → 23 | kept |
| Passes over parsed columns; a branch-free sketch; waiting voids leave their filter; the table grows by 4, not 1.3, up to 256 MiB | 946 → 807 and 984 → 850 | kept |
| Prefer the first cuckoo line, and mark it when an entry leaves ([patch](../experiments/one-line-probes.patch)) | 850 → 845 | dropped |
| Both lines in one 4 KiB page | 973 → 1,009 | dropped |
| Prefetch through raw addresses | 888 → 946 | dropped |
| Huge pages for the table, through glibc's tunables | 871 → 849 | dropped |
| A sparser source dictionary | 807 → 834 | dropped |

The wrong guess was that one cause held most of the time. A line of the table costs about 100 ns in place, against 11 ns in a
tight C loop, which looked like a TLB problem. But neither huge pages nor halving the lines moved the total by more than the
noise. What is left is a dozen steps of 4 to 10% each, and the probes at about 20%.

The large steps have a price: a table under 256 MiB may take up to 14 bytes an id. The limit of 4 holds beyond that size.

In these runs the loop also stalled for 130 to 230 ms at some rolls, while it first touched a new segment's heap pages.
With `-XX:+AlwaysPreTouch` the worst entry took 16 to 20 ms. On the quiet machine that option changed nothing.

## Who decides

| design | click loops' work | built |
|---|---|---|
| **Every replica applies** | 3 applies | yes |
| The leader decides before proposing, and followers append | About 2.2 by the profile: followers skip probes and reads (44%), but must keep their table to take over. The leader needs undo for entries that don't commit | no |
| The same, with decisions in the next entry | The same saving without undo; a new log format | no |
| Followers copy the leader's checkpoints | 1 apply, and twice copying 40 bytes an attempt and filling the table in hash order | yes, and taken out ([patch](../experiments/followers-copy.patch)) |

The last one needs no new format and no new safety argument. Files are a function of the log, and a lagging replica already
catches up by copying them. Above 120,000 attempts a second in a shard, a follower held entries back, fetched the leader's next
checkpoint and continued from there. It applied what it held if the copy failed, the leader fell silent, or it was elected.
Forced on at any load, it passed the 26 fault tests with 1,923 copies, and 300 simulated schedules, a third of them with it on.

Three nodes at 700,000 attempts a second:

| pair of runs | click loops, cores | CPU an attempt, whole cluster |
|---|---|---|
| Different commits, at loads of 34 and 58 | 2.34 → 0.95 | 13.0 → 9.8 µs |
| One build, off and on, at a load of 100; neither kept up | 1.64 → 1.37 | 8.85 → 8.26 µs |
| One build, off and on, at a load of 90 | 1.68 → 1.07 | 9.21 → 9.19 µs |

The first pair looked like the expected 1.3 times, and it was merged on that evidence. That was a mistake: the pair also
differed in the trimming above and in other work. Like for like, the loops saved a third, the copying took back a part, and the
threads that pass messages took the rest. Three more pairs were void, because the machine's load reached 140 to 270. It was never
measured on a quiet machine, where it may do better.

The bar was 1.25 times, since it has real costs. A new leader must first apply up to 128 MiB of entries. A leader's wrong
decision would be copied. And it is a second path, which only very heavy load would exercise. So it was taken out. One part stayed:
attempts follow an entry's record rather than lie inside it, so that decoding copies none of them.

## The linger

An entry costs about as much as a thousand clicks. At 25,000 attempts a second, in cores over three nodes, without the JIT compiler:

| leader's linger | gateway's | all threads | Raft's threads | confirmation p50 |
|---|---|---|---|---|
| 8 ms | 2 ms | 2.39 | 0.73 | 14 ms |
| **10 ms, or 25 ms while small requests keep coming** | **2 ms** | 1.75 | 0.40 | 27 ms |
| the same | 10 ms | 1.74 | 0.38 | 30 ms |

A client that waits for each answer would gain nothing from the long linger, so a lull of 8 ms ends it. Runs at 250,000 a second
with 4, 10 and 20 ms were spoiled by the other work on the machine; 10 ms was chosen to leave room under a p99 of 25 ms.
The target of 0.75 core at 25,000 a second was not reached here. What remains is mostly thread wake-ups for each request.
