# Attempts as columns, and one pass over their JSON

**Problem.** Four million attempts a second on ten cores need about 1.8 µs an attempt, and 0.3.0 took 3.6. About a third of that was work on
single rows. A row's variable-length integers were decoded ten times: for the probe, the digest, three applies, four checks of its owner, and
Parquet. And a row took 39 bytes in each of three logs.

All figures are from a 32-core AMD EPYC virtual machine at 3.5 GHz, with a load of 40 to 110. One loop's time varies by half with what shares its
core, so the benchmarks give the least of 211 rounds.

## Result

Sampled profiles of three nodes at 1 million/s, in ns an attempt over all nodes. All three replicas computed in each run. Code that did not change
took about as long in the second run before as in the run after, so compare those two. The floors are estimates.

| stage | before, two runs | after, one run | floor |
|---|---|---|---|
| Parse, route and pack, with the digest | 226, 266 | 239 | 110: the straight pass below, on a shared core |
| Check each id's owner, four times | 142, 162 | 70 | 30, and the verdicts' share |
| Unpack for the probe and three applies | 79, 91 | 26 | 20 |
| Append to three segments | 44, 52 | 60 | 30 |
| Allocate the next segment, on the loop | 5, 5 | 0, and 5 on another thread | |
| Write Parquet | 143, 164 | 155 | 85: SHA-256, the page cache, and the ids' codes |
| Check Parquet | 88, 103 | 89, unchanged code | 70 |
| **These together** | **727, 843** | **644** | **350** |
| Bytes of an attempt in a message or a log | 39.1 | 31.1 | about 24 |

So these stages save 150 to 200 ns, and **miss the floor by nearly half**. A fifth fewer bytes pass the sockets and the logs, which was not timed apart.

One later run, with the small changes below and only two replicas computing, gave 591: 209, 47, 20, 33, 3, 164 and 115. At 700,000/s, one run each, the whole cluster took
1.2 µs more with 63-bit ids and long sources, and 0.9 more with ids of 128 characters. Parquet, mostly zstd, was 350 ns of either.

Allocation hardly fell. These stages took about 430 bytes an attempt before and 400 after, of the cluster's 1,200, in one sampled run each.

`ParserBenchmark`, from JSON to the message, two alternating runs. "After" includes the digest, which cost the leader another 28 ns before.

| traffic | before, ns | after, ns | bytes sent | bytes allocated |
|---|---|---|---|---|
| Usual | 124, 120 | 115, 110 | 39.1 → 31.1 | 114 → 133 |
| RFC 3339 times | 140, 147 | 119, 120 | the same | 120 → 140 |
| 63-bit ads and advertisers | 312, 326 | 131, 135 | 51.9 → 42.0 | 1,041 → 160 |
| Ids of 88 characters | 148, 156 | 142, 144 | 111.7 → 103.6 | 354 → 284 |
| Sources of 64 characters | 157, 163 | 161, 165 | 96.6 → 77.1 | 333 → 261 |
| JSON arrays | 119, 122 | 108, 123 | | |
| Spaces after colons | 123, 129 | 114, 124 | | |
| A currency and an unknown object | 149, 147 | 123, 132 | | |
| Half with no source | 165, 203 | 149, 160 | | |
| One click a request | 209, 214 | 207, 195 | | 791 → 927 |

## The form of a block

| option | bytes | why not |
|---|---|---|
| Rows with a word of lengths | about 39 | A prototype gained 169, 264 and −20 ns. It saves no bytes, and every reader still walks every row |
| Columns of whole bytes | about 37, by estimate | Bits cost the same to read: one load, shift and mask |
| **Columns of bits above each block's least value; the sources less their common prefix** | **31.1** | |
| The same, with ids less their common prefix, so 16 bytes for a UUID | 30.1 | Not built. Tables compare ids where they lie, in the message, the entry and the segment. Each would need a copy, for about 9 ns against the 3 that a byte costs |
| A dictionary of sources | | Not built. Among 256 rows, a thousand sources seldom repeat |
| A segment in memory as arrays of longs | 72 a row, against 51 before and 43 now | Small heaps would roll more often |
| A block for each request, packed while it is in the cache | 32 to 49 | Not built. With many shards or small requests a block has one or two rows |

A block has at most 256 rows, so reading one row's source walks little, and one late click widens only its own block. Identical rows take only their ids.
So limits count `plainBytes`, which also keeps an entry or a segment within what a node of 0.3.0 can hold during an upgrade.

**The digest** now starts at the text, so it also covers the packing and the way to the leader.

**The owner's check** could have been a range of keys that the gateway names. That would trust the gateway's CRC. A CRC is linear, so a UUID's key is the exclusive or of
16 table entries, and every replica still checks every id.

## The scanner

A layout is the text around a click's values. It was learned anew in each request, and each value then went through the general reader. Now the gateway keeps
eight, a value is read in place, and `FieldReader`'s limits are tested at the end. Anything else is read again by names. Verdicts have no layouts any more.

| step, by leaving the later ones out | ns | [one constant layout, straight](../experiments/columns/UsualClicks.java) |
|---|---|---|
| Find and convert the values | 45 | 36, with the UUID |
| The key and the shard | 11 | 5 |
| The UUID, the digest, and keeping the click until the round ends | 49 | 11, for the digest |
| Pack | 15 | |

What did not help:

| tried | result |
|---|---|
| [Taking a UUID without scanning its text first](../experiments/columns/uuid-shortcut.patch) | 117 against 117 |
| Packing values in pairs; fewer tests between lines; two words a piece | Within the noise. They stayed, since they are no more code |
| `-XX:-UseFPUForSpilling`, `-XX:UseAVX=2`, less inlining | 121 to 133, 117, 114 |
| A wrong guess: that loads waited for stores whose addresses follow from the CRC | Routing in turn saved only the CRC's own time |

Not tried: reusing the arrays in which clicks wait, for perhaps 10 ns and 90 bytes of allocation. A mistake there would bill another request's click. The Vector API would
shorten most steps, but it is an incubating module, and very slow until it is compiled.

## Dictionaries in the archive

Random 63-bit ads and advertisers took 8 bytes each, and a row 42 in place of 32. With a dictionary for each row group `ArchiveBenchmark`'s row takes 34.9;
its viral ad flatters that. Writing takes 40 to 65 ns more, and reading a click 18 µs in place of 12. Dense ids keep their deltas, and pay nothing.

Such a dictionary has up to 1 MB, and Parquet has one checksum for a page. Reading it whole for each void would have cost about 100 µs, or 1 µs an attempt. So every 128th entry is a
checksum, which no row uses. A table of our own in place of fastutil's map took 34 ns against 38, and was dropped.
The recount has a page reader of its own for old rows, which was overlooked at first: no test gave it wide ids.

## The next segment

Readers on other threads hold views of a rolled segment, so its arrays can't be reused without counting them. Making the next ones right after a roll would keep one more
segment in memory all the time. So they are made in the open segment's last quarter. The first two rolls after a start or a cut, and one whose size is unexpected, still allocate on the loop.
So does one for which the budget has no room early. A test shows that a prepared roll allocates next to nothing; the pause itself was not timed again.

Smaller rows uncovered a gap in the budget: once more than three rolled segments fitted in it, the open one was not counted.
