# The leader decides

## The problem

At a million attempts a second the click loops took 2.1 µs an attempt, over three replicas that each did the same work, of a
budget of 0.75. [Trimming](click-path-speed.md) had not been enough. Three quarters of it was the id index: probing two tables,
reading retries from files, packing every row again, and growing the table.

Figures here are from a 32-core AMD EPYC VM that other work kept at a load of 20 to 70. The cluster had 10 cores to itself, but
not their caches. Compare only figures in one row or table.

## Who decides

| design | a follower | after an election | built |
|---|---|---|---|
| Every replica looks up every id | does all the work | serves at once | yes: 0.1.0, and as a [patch](../experiments/every-replica-decides.patch) on the new index |
| **The leader looks up before it proposes, and logs its findings** | appends, counts and fills its table | indexes the open segment, by estimate 30 ms | yes |
| The leader logs its findings in a later entry | the same, an entry behind | first decides what has no findings | no |
| Followers copy the leader's checkpoints | fills its table | first applies a segment or two | [earlier](click-path-speed.md#who-decides), and not again |

The second had been rejected on paper, because "the leader needs undo for entries that don't commit", and because followers
seemed to save only 44%. Both were wrong guesses. With one entry in flight the leader has applied all that the next entry will follow, so
a lookup can be a pure read, and nothing needs undoing. And a follower needs neither an exact table of the open segment nor
recent segments in memory: only the fingerprint table, which can be filled a segment at a time. The price is that click entries can never be
pipelined. Entries of up to 6 MiB make up for that: one shard takes a million attempts a second if a cycle is under 140 ms.

Findings that don't hold where their entry applies are found again by the same code. That one rule covers cuts and the logs of 0.1.0,
and is why the losing design is a patch of a few lines.

Copying checkpoints would still save two followers' parsing, counting and verdicts, about 0.2 µs by the profile. It is a second path with a
slower failover, so we left it.

A wrong finding now reaches every replica. Before, it reached the ledger just the same, since only the leader delivers. The archive has
no trace of findings, and `WrongLeaderTest` shows that seals stay exact.

## Results

Three nodes at 1.5 million attempts a second, one run each, back to back, on one build with and without the patch. Parts are
the profile's shares of the total, in ns an attempt over all replicas.

| | lookups | appending, counting, verdicts | fingerprint table | locators, verdict runs | the loops' other work | all of these | whole cluster | p99 |
|---|---|---|---|---|---|---|---|---|
| **The leader decides** | 365 | 269 | 169 | 88 | 107 | 1,000 | 3,330 | 62 ms |
| Every replica decides | 1,166 | 273 | 155 | 87 | 111 | 1,790 | 4,150 | 125 ms |

The loser's followers also read Parquet files that they had copied past the page cache. **The budget of 0.75 µs is missed**: it is 1.0, down from about 2.2.
What is left is flat. The largest items are 75 ns each: the table's cache misses, and old retries' files.
In a traced run at that rate, an entry took the leader 0.41 µs an attempt to look up and join, and 0.10 to apply, so one loop could do about 2 million a second.

With long ids, 30% retries and half the clicks late, all at once and at a million a second, these parts took 2,210 ns and the cluster 5,950. Lookups
were 1,280 of that, about half of it reading old retries' ids from files.

[`IdIndexBenchmark`](../../docs/internals/id-index.md#measuring), at a load of 35 to 45, in each run's last quarter. Its ids span a day of stamps, so
the table takes no room for growth:

| run | leader's lookup, ns | append | locator and table | table, B/id | restart |
|---|---|---|---|---|---|
| 90 million UUIDs | 263 | 31 | 93 | 3.8 | 1.3 s |
| steady expiry, `-Dids=60000000 -DhorizonIds=20000000` | 227 | 29 | 58 | 4.1 | 0.3 s |
| a quarter of the memory, `-Dids=20000000 -DbudgetMb=20` | 2,830 | 35 | 171 | 1.1 | 0.6 s |
| `-Dids=20000000 -Dshape=SEQUENTIAL` | 204 | 30 | 76 | 3.7 | 0.3 s |
| 128 characters, `-Dids=8000000 -Dshape=LONG` | 228 | 50 | 100 | 3.7 | 0.1 s |
| one id, `-Dids=12000000 -Dshape=SAME` | 189 | 55 | 13 | 0 | 0.0 s |

## The table's growth

With the probes on one replica, growing the table on all three became the largest cost: 255 ns an attempt, and up to 8.6% of all
CPU. A table with a steady day of ids doesn't grow, but every benchmark does.

| change | ns an attempt, on one replica | |
|---|---|---|
| Counts in an array of their own, so that an insert waits for no line; 21 entries a line in place of 20, spent on steps of 1.4 in place of 1.3 | locator and table: 167 → 115 | kept |
| Lines probed by address, in one segment that spans all memory | search: 117–142 → 77 | kept; an earlier trial had seen no gain |
| `malloc` and `free` in place of shared arenas, whose closing stopped all threads some 700 times a second | about 10 | kept |
| Room for as many ids again as came in the last minute | building parts again: 48 → 34, in profiles at different rates | kept |
| Huge pages for the table | cache misses: 65 → 38 | dropped: it needs an allocator of our own, for 1% |
| Newer tables beside a full one | by arithmetic saves 55 on each replica, and costs the leader 90 | not built |

The room is a trade. 0.1.0 let any table under 256 MiB be three quarters empty, for good. Now a table is near 4 bytes an id unless it is
growing fast, and then near 8 for each of the last minute's ids.

## Stalls

We traced each entry's lookup, commit and apply, in elapsed and CPU time, beside the collector's log.

- **At 1.5 million a second** the slowest steps took at most 37 ms of CPU, yet p99 was 98 to 350 ms. We guessed at background threads taking the cores;
  lowering their priority changed nothing. It was the collector. The young generation grew to 2.4 GB, segments' arrays took the rest of the heap, and
  a collection had nowhere to copy to. Then 1.6 GB of garbage counted as old, and marking ran without a break for 15 s, up to a full
  collection. With the young generation held to a fifth of the heap, p99 went from 98 to 45 ms.
- **At 50,000 verdicts a second** there were three causes, by the code and the profiles. Each void read files on the loop, for 15 to 40 µs; now that happens beforehand,
  on another thread. Clicks queued behind verdicts; now they pass them. And unsaved histories were six objects each, which every collection
  copied; now they are one array. Beside 250,000 attempts a second, the confirmation p99 is then 31 ms; 0.1.0's was 335, on a heap that was not pre-touched, which was a fourth cause.
- **A sender that replays old clicks** makes the leader read files for each, 45 µs on a machine short of page cache. Sharing those reads among the cores
  took an attempt from 15–19 to 10–13 µs of elapsed time, and to 23–29 µs of CPU, on the busy machine. Such a sender still slows the shard's other clicks.

## What went wrong

The lookup can throw, and proposing had never done so. Inside a future's stage the failure vanished, the requests were never answered, and
the shard refused writes for good. A fault test with a rotten archive found it within minutes.

Release 0.1.0 rolled a segment at 48 MiB of rows in its own form, and a roll closes a batch. So `Format1Size` keeps that
measure for its logs, checked against sizes that 0.1.0 printed. One case can differ by a few bytes: a duplicate whose click is over 62 days old,
which only an unbroken chain of daily retries makes. It matters only if the segment then ends within those bytes of 48 MiB.

## Not done

- Inserting ids into the open segment's table during the lookup would save the leader about 45 ns, and need the undo after all.
- Followers could make batches only when they need them, saving about 60 ns. Batches would have to close by count, not by size.
- A void follows its id's retries back to the click, with a read for each segment that has one. If the latest is still in memory, that happens on the
  loop: by arithmetic 3 ms for an id that was repeated in each of a day's 700 segments, and 0.4 s after two months of that.
- Segment arrays are not reused, because queries and the archive's writer read them on other threads with no lease.
