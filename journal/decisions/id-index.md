# The id index

This is the index of 0.1.0. [The leader decides](leader-decides.md) and [One copy of the rows](one-copy.md) changed it.

## The problem

Every attempt asks whether its id was seen in the last 24 h 5 min. That is 2 billion ids for Lanternfield, up to 700 million in
one shard, and the answer must be exact. A verdict must also find its click for 60 days. We aimed at 150 ns an attempt, 4 bytes
of memory an id, 40 bytes of disk a click in the horizon and 8 after, and a restart within 30 s at 200 million ids.

## RocksDB or our own

Throwaway trials, with 100 million ids and every answer checked:

| design | ns an attempt | RAM B/id | disk B/id |
|---|---|---|---|
| RocksDB 11.8, best ordinary tuning | 5,100–5,400 | 1.6 | 27 |
| RocksDB, Java set and SST ingest | 2,300–2,600 | 1.6 | 26 |
| Immutable slices and one cuckoo table | 150–240 | 3.6 | 18 |
| The same, every file read cold | 310–490 | 3.6 | 18 |

The whole cluster has 3 µs an attempt over three replicas, so RocksDB was out. The trial stored ids only, in a table of fixed
size. It had no stamps, click fields, growth, budget or recovery, and what follows is about adding those.

## Choices

None of the rejected options here was built, unless it has a measured figure.

**Growth.** A fingerprint table can't be resized from its own content without losing a bit each time.
- Allocating for the full horizon costs 2.7 GB for an empty shard.
- Adding larger tables beside the old ones adds two cache misses for each.
- Fixed 40-bit keys in entries that narrow as the table grows need no files, but need variable-width lines.
- Chosen: parts by hash, each built again from its slice of every locator. One mechanism then does growth, shrinking,
  restart, coarser tags and spilling. At 3.2 bytes a slot, staying under 4 bytes an id allows a growth step of 1.3, so each id
  is inserted about four more times while the table grows: 110–140 ns an attempt in profiles. With steady expiry there are only sweeps.

**One entry an id.** A bot that repeats an id in every segment would add 700 equal entries to two lines that hold 40. So a
duplicate replaces its id's entry. A rebuild sees only hashes, and can't tell a repeat from a collision; the locator therefore has a
*moved* entry that names the earlier segment. A wildcard tag was simpler, but each false match on it would search every segment.

**Tags by segment, not by time.** Time slices would need no groups. But under the manual clock 200 million ids can share one
stamp, and then one tag.

**Too little memory.** Dropping parts costs a read per segment for each new id, 200 at 200 million ids. A Bloom filter of 8 bits
an id still costs 4 on average, and half of all segments for a retry. Spilling the part itself costs 2 at any size. Measured: 5.9 µs an attempt with a
quarter of the memory, 7 times slower.

**Rows in log order, and a separate locator.** The trial sorted rows by hash, which saves a read. But the archive needs log order,
and the locator must outlive the rows. A retry from files takes 11–15 µs, against 3.3 µs in the trial (measured when the machine was less busy).

**A source dictionary.** By arithmetic a click would take about 46 bytes without it; it takes 39.4. It costs about 70 ns, mostly
one cache miss. We kept the disk target.

**Restoring from the archive** replays rows through the same code and must reproduce the checkpoint's checksum, so it needs no
trust and no second format.

Later, a table under 256 MiB was allowed to grow in steps of 4; see [click-path-speed.md](click-path-speed.md).

## Results, and the miss

From [`IdIndexBenchmark`](../../docs/internals/id-index.md#measuring), on a 32-core AMD EPYC VM that was busy with other work, with the
files in the page cache:

| run | CPU an attempt | table, B/id | disk in the horizon, B/click | restart |
|---|---|---|---|---|
| 200 million UUIDs, two runs | 810–1,020 ns | 3.7–3.9 | 39.4 | 7.2–7.6 s |
| steady expiry, `-Dids=160000000 -DhorizonIds=40000000` | 720–860 ns | 4.0–4.1 | 40.0 | 1.2 s |
| a quarter of the memory, `-Dids=40000000 -DbudgetMb=40` | 5,900 ns | 0.9–1.1 | 39.4 | 1.9 s |
| `-Dids=40000000 -Dshape=SEQUENTIAL` | 800–820 ns | 3.8–4.1 | 30.8 | 1.2 s |
| 128 characters, `-Dids=8000000 -Dshape=LONG` | 1,100–2,000 ns | 3.8–4.1 | 156 | 0.3 s |
| one id, `-Dids=20000000 -Dshape=SAME` | 960–1,050 ns | 0 | 43.4 an attempt | 0.1 s |

Past the horizon a click takes 6.4 bytes. A retry that must be read from files takes 11 to 15 µs. At 200 million ids, 99.9% of
batches took at most 11 ms; the longest took 210 ms in the first quarter of a run, and 30 ms after.

Memory (3.7–4.1 bytes an id in the table, and 0.13 in directories), disk (39.4 and 6.4) and restart (7.2–7.6 s) are at or near their
targets. **Time is not: 810–1,020 ns an attempt at 200 million ids, against 150.** The machine's load average was 40 to 65 on 32
cores. At a load of 10 to 18, and up to 100 million ids, it was 530–890 ns, and the trial program took 220. We never had a quiet machine.

A profile at 100 million ids, in ns an attempt: table growth 110, cache misses of the probes 105, packing the row 105, writing
files 70, searching the table and reading candidates 65, parsing the batch twice 40, the open segment's table 40.

The wrong guess was that the trial's figure would carry over, with a little added for the fields. Storing the fields and
growing the table each cost nearly as much as the whole target.

| tried, on the busy machine | result |
|---|---|
| Parts of 768 KiB, not 2 MiB | p99.9 of a batch fell from 15–21 ms to 8–10 ms. Kept |
| Filling the first line while it has room | restart of 40 million ids 1.35 → 1.15 s, side by side. Kept |
| Short sources inside the dictionary's slots | 104 → 73 ns in profiles. Kept |
| Keeping the last row that was read | one repeated id 1,400 → 1,000 ns, in separate runs. Kept |
| Prefetching through raw addresses in a tighter loop | 116 → 106 ns in profiles, within the noise. Removed, as it was unsafe |
| Prefetching the dictionary slot | no difference side by side. Removed |
| Huge pages for the table, through glibc's tunables | 0 to 15% in pairs of runs, within the noise. Not adopted |

Not measured: 700 million ids, and files that aren't in the page cache. A part's rebuild reads each live locator once, on the
loop, so with cold files and 700 segments it could stall a batch for 100 ms or more. It also reads every repeat, so a day in
which the same million ids fill every segment makes it slow. Moving the rebuild off the loop is the next step.
