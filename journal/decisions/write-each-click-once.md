# Writing each click once does not pay

**Both designs were built and run on real nodes, and neither lands.** The rule was set beforehand: a design must raise the top rate on disk by a quarter. It must also keep the archive immutable,
the same on all replicas, checked against what was confirmed and free of the fast path's decisions, the recount independent, and exports plain Parquet.

| design | bytes an attempt: written; sent | top rate against today's | what stands in the way |
|---|---|---|---|
| Today | 242; 193 | | |
| A, the log's blocks are the archive | 149; 120 | +50%, +47%, −14% | No Parquet for seals and exports. Long rows are stored in 200 bytes, not 63 |
| A+, the same with one Parquet file on one replica | 186; 128 | +12%, +17%, +15% | Too little. It stores more than today, in two formats |
| B, entries carry Parquet pages | 150; 125 | +11%, +5%, +7%; in shorter runs +80%, 0%, −11% | Too little. At 25,000 a second it stores half as much again, and DuckDB scans it ten times more slowly |

The gains of 50% and 80% are against a run on a contended host. A+'s bytes are from saturated runs, and the others' from 1.5 million a second.
A and B meet the targets of 160 bytes written and 130 sent. None meets 1.5 µs an attempt; A's best run had 1.62. [The patches and scripts](../experiments/write-once/README.md) are kept.

## The problem

[The study of the click path](../measurements/click-path-of-0.4.1.md) brought an attempt to about 2 µs, and the top rate on disk did not rise. A click of 31 bytes is written to three logs, encoded as Parquet,
copied twice and decoded for a check. We took the disk for a limit of about 900 MB/s, so 100 bytes fewer should have given 60% more.

## Where the 250 bytes go

A preloaded library added up every write of three nodes by its file, at 1.5 million attempts a second. The last figure of each row is from a contended host.

| file | bytes an attempt, over three nodes | |
|---|---|---|
| Click logs | 106.5, 105.6, 111.9 | Blocks 93; padding 6.7, 5.9, 12.2; sectors' trailers 3.3; verdicts, findings and headers about 3.5 |
| Archive, attempts | 90.5, 91.6, 99.2 | 96 once the open segments have rolled |
| Archive, verdicts | 0.7 | |
| Ledger logs | 19.3, 19.2, 18.4 | 1.2 of it padding. About 69 with flat traffic |
| Locators | 17.8, 18.3, 21.1 | |
| Verdict runs and their merges | 4.2, 4.2, 4.8 | 7 after 100 million attempts |
| Ledger runs and their merges | 3.3, 3.3, 3.6 | 5 after 100 million; about 23 with flat traffic |
| Checkpoints, marks, outbox and the control log | 0.1 to 0.2 | |
| **All** | **242, 243, 260** | The device counted 248, 255 and 268 in the steady part |

The runs are short, so the merges' share is a young cluster's. Nothing but the second copy of the rows is worth a change of format. Padding is under 3% at this rate. At 25,000 a second it is 370 to 420
of 590 to 650 bytes, partly the zeros ahead in young logs, but all writes are then 16 MB/s. A ledger row's minute could be shorter, for an estimated 2% of the whole. A locator's six bytes are a hash and a row number, and don't compress.

## The roofline

Million attempts a second on ten cores. *New* bytes go into new files; the logs write over old ones.

| design | bytes: all; new | disk of 900 MB/s for all | disk of 435 to 700 MB/s for new | cores, at its best run's CPU |
|---|---|---|---|---|
| Today | 248; 123 | 3.6 | 3.5 to 5.7 | 5.2 |
| The follower encodes too (the study's patch 3) | 248; 123 | 3.6 | 3.5 to 5.7 | 4.8 |
| A | 150; 120 | 6.0 | 3.6 to 5.8 | 6.2 |
| A+ | 182; 152 | 4.9 | 2.9 to 4.6 | 4.3, on colder nodes |
| B | 153; 123 | 5.9 | 3.5 to 5.7 | 4.6 |

Three copies of the blocks and today's other files are 140 bytes, so A is within 7% of the least that can be written.

**The second disk is nearer to ours.** We learnt that last. Three direct writers that synced each mebibyte reached these MB/s in successive spans of 4 s, in one run:

| | | | | | |
|---|---|---|---|---|---|
| Over the same files | 1,928 | 1,714 | 1,597 | 1,668 | 1,861 |
| Into new files | 1,497 | 1,052 | 1,641 | 703 | 435 |

It is a virtual disk, and its host probably absorbs a burst and any rewriting. Writing once removes the bytes that this disk takes cheaply, and keeps all that it takes slowly.
The nodes' runs agree: on quiet hosts, once writes took 4 to 6 ms, today's path confirmed 1.8 to 3.1 million a second, A 1.9 and A+ 2.5 to 2.8.

## The options

| option | how | built |
|---|---|---|
| A | The log's writer appends an entry's blocks to the segment's own file, and logs the rest. A directory at the end has each block's position, stamp and checksum | Yes |
| A+ | The leader also writes each segment as Parquet, for itself alone | Yes |
| B | The leader encodes each entry as a row group. A computing follower decodes it to apply it. The file is written as in A | Yes |
| Z | Today's path, with an entry's blocks compressed by zstd if its rows are long | Yes |
| The log's own file becomes the segment | One sync, not two. But it has findings, ballots and truncated entries, and differs between replicas. Its padding stays: by the table above, 35 bytes a click and replica at 1.5 million a second | No: it breaks two of the rules |
| Only the ids are written once, as a column of today's file | Saves half of what A does, with all of its mechanism | No |
| A storing replica logs no rows while the others are well | Saves 35 bytes, of the cheap kind, and changes what a vote means | No |
| Blocks now, and Parquet on all replicas in a quiet hour | Writes what today's path does, and only hides it from a benchmark | No; [rejected before](one-copy.md) |

## The top rate

Three primed nodes had 10 cores and one disk of a quiet 32-core machine (AMD EPYC). "Today" is 0.4.1 with the study's patches but 3 and 5, so all designs had packed requests, streamed copies and a beat of 20 ms.
The traffic was the default with `--uneven`. All syncs and checks were on, and **every run's totals were exact** for the 300 advertisers compared. The designs alternated. The nodes were primed on today's path.

**First sitting.** 17 s at 1.5 million a second, and then 7.5 million were offered for 17 s, of which 13 were measured. The first run of today and of A had a contended host, and that of the follower's encoding slightly so.

| design | confirmed, million/s | CPU, µs | written | sent | p99 at 1.5 million, ms | sent at 1.5 million |
|---|---|---|---|---|---|---|
| Today | 2.16, 3.52, 4.03 | 3.81, 2.06, 1.92 | 276, 265, 249 | 187, 156, 196 | 171, 41, 120 | 193, 193, 194 |
| The follower encodes | 3.28, 2.66, 3.31 | 2.82, 2.33, 2.10 | 256, 264, 253 | 130, 132, 147 | 53, 56, 108 | 144, 151, 146 |
| A | 3.24, 5.19, 3.45 | 2.88, 1.62, 2.01 | 162, 146, 150 | 151, 129, 127 | 63, 43, 44 | 125, 120, 120 |
| B | 3.88, 3.51, 3.59 | 2.16, 2.44, 2.39 | 153, 153, 154 | 134, 136, 138 | 1,310, 1,586, 153 | 128, 125, 123 |

Today's path fell 15 or 16 segments behind with its archive, and A and B mostly 3 at most. But a run mostly showed when the disk's burst ended: A's syncs took 2.6 ms in its best run, and 11.5 in the next.

**Second sitting,** on another such machine, for the two designs that could keep the rules. 7 million a second were offered after a ramp of 9 s, and 23 s were measured. By then the leader's file stayed in its page cache, which saves reading 31 bytes.

| design | confirmed, million/s | CPU, µs | written | sent | a log's syncs, ms |
|---|---|---|---|---|---|
| Today | 2.61, 3.00, 2.73 | 3.56, 2.56, 2.82 | 266, 253, 251 | 189, 172, 178 | 0.9, 4.1, 2.5 |
| A+ | 2.93, 3.52, 3.13 | 2.87, 2.33, 2.48 | 186, 186, 187 | 130, 125, 128 | 4.4, 2.4, 4.3 |
| B | 2.89, 3.15, 2.93 | 2.72, 2.58, 2.80 | 157, 157, 159 | 132, 131, 133 | 2.6, 2.1, 2.8 |

These nodes were overloaded before they were warm, so their CPU is high, and the cores limited them for much of each run. Neither sitting reached a steady state of minutes. ClickHouse was not run again.

## Light loads and long rows

The senders posted plain JSON at the usual beat, and segments had 100,000 rows. Four or five young clusters ran side by side on one disk, with five cores each. **Trust the bytes.** The CPU is probably mostly the compilers'.

| 25,000 a second | written | sent | p50 / p99, ms | CPU, µs |
|---|---|---|---|---|
| Today | 650, 639, 592 | 408, 405, 406 | 10/54, 13/59, 25/95 | 147, 155, 170 |
| The follower encodes | 641, 638, 587 | 332, 336, 332 | 12/64, 14/75, 25/90 | 154, 153, 171 |
| A, which logs small entries whole | 660, 661, 609 | 333, 336, 332 | 15/75, 12/75, 24/95 | 159, 149, 168 |
| A, with a second sync for any whole disk block | 600, 592, 468 | 339, 334, 332 | 14/68, 14/80, 32/108 | 157, 155, 171 |
| B, likewise | 551, 538, 419 | 369, 369, 352 | 29/131, 31/111, 51/147 | 182, 183, 191 |

An entry is then smaller than a disk block, so there is nearly nothing to write once. B writes less only because it is slower, and so makes fewer entries. Its files had 49, 48 and 43 bytes a row.

At 250,000 a second the designs alternated on four cores of a very busy machine, with the generator, and all were behind. Only their bytes count. A and B wrote every whole disk block once.

| 250,000 a second | written | of that, the click logs' padding | sent | stored on a replica |
|---|---|---|---|---|
| Today | 340, 344, 339 | 96, 99, 96 | 364, 366, 365 | 32 |
| The follower encodes | 336, 340, 338 | 93, 95, 95 | 332, 335, 328 | 32 |
| A | 172, 173, 174 | 19, 20, 18 | 297, 302, 308 | 31 |
| B | 165, 165, 167 | 10, 10, 11 | 300, 307, 310 | 33 |

Most of today's padding here is the zeros ahead in a new log file. By the code, that ends once a log has files to [recycle](recycled-logs.md).

With flat traffic, ids of 128 characters and sources of 64, at 120,000 a second. All four were still cold, with a p99 of 0.4 to 5.5 s and 32 to 38 µs, and their top rates were not measured.

| long rows | written, with 110 to 200 of padding | sent | stored on a replica |
|---|---|---|---|
| Today | 1,105, 1,098, 1,051 | 1,065, 1,077, 1,086 | 63 |
| A | 926, 955, 960 | 942, 939, 944 | **200** |
| B | 506, 596, 581 | 661, 668, 663 | 65 |
| Z | 669, 704, 679 | 814, 800, 804 | 63 |

**Here the waste is the block, and not the second copy.** A block neither shares an id's prefix nor has a dictionary of sources. Z removes 37% of the writes with no new file format. It did not land, since the generator's long ids
share 64 characters and real ones may share none, and zstd takes about 780 ns for such a row, on the leader's loop. A prefix and a dictionary in the block would be cheaper.

## The readers

One real segment's rows were stored in each form, and read from the page cache by one thread of a busy machine. Times are the range of three rounds' CPU. Entries have about 20,000 rows at the top rate, 830 at 250,000 a second and 83 at 25,000.

| form | stored bytes a row | a retry's id, µs | a void's id and click, µs | DuckDB reads all columns, ns a row |
|---|---|---|---|---|
| **UUIDs:** today | 32.0 | 7 to 9 | 23 to 25 | 160 to 190 |
| A, entries of 20,000; 830; 83 | 31.1; 31.2; 31.8 | 5; 5 to 8; 3 | 5 to 6; 5 to 6; 3 to 4 | It can't |
| B, entries of 20,000 | 32.1 | 6 to 9 | 22 to 24 | 170 to 200 |
| B, 830 | 34.4 | 7 to 8 | 22 to 23 | 330 to 360 |
| B, 83 | 46.5 | 12 to 13 | 19 to 20 | 1,780 to 1,930 |
| **Long rows:** today | 63.0 | 31 to 35 | 47 to 50 | 290 to 350 |
| A, entries of 20,000; 830; 83 | 200; 200; 201 | 17 to 19; 18 to 20; 4 to 5 | 18 to 19; 19; 4 | It can't |
| B, entries of 20,000; 830; 83 | 63.1; 65.0; 78.1 | 32; 33; 17 | 48; 47; 24 | 320 to 350; 510 to 540; 1,570 to 1,700 |

A void is four times cheaper with blocks, and needs one read where Parquet needs five. The recount and exports pay for that:

| from blocks, ns a row | UUIDs | long rows |
|---|---|---|
| To Parquet, by the fast path's writer | 230 to 260 | 770 to 960 |
| Checking that file | 130 to 200 | 320 to 670 |
| Into DuckDB by its appender, which shares no writer with the fast path | 1,480 to 1,820 | 1,920 to 3,360 |
| DuckDB then writes Parquet | 730 to 780 | 1,250 to 1,380 |

**A can't leave that until an export is asked for.** A seal names the archive's files by their SHA-256, and an export is those very files, which an auditor checks with `sha256sum` and reads with stock SQL.
The digest of rows ties two encodings together against bugs, but not against forgery. So either the Parquet file exists before the seal, which is A+, or an export has both forms and only our own program can show that they agree.

## What each hard case needs

Both prototypes share one mechanism, and it held. This is the design to start from if the question returns.

| case | rule | in the prototypes |
|---|---|---|
| Padding | The segment's file gets whole blocks of 4 KiB only, each written once. The rest of the entry, up to 4,095 bytes, stays in the log's record and reaches the file with the next entry. So the file has no padding, and doesn't depend on how a replica grouped its syncs | Built |
| Small entries | An entry under 64 KiB is logged whole and causes no second sync. Its bytes go to the file a mebibyte at a time. They are written twice, where the disk is idle anyway | Built |
| A torn write | The file is synced before the log's record is written, and the record has the CRC-32C of the bytes that it lacks. So the log's rules for torn and damaged sectors stay as they are, and whatever lies past the last sound record's bytes is ignored | Built, but no power was cut. A start doesn't yet check those bytes, and the scrubber doesn't either |
| Truncation of uncommitted entries | Never cut or overwrite the file, since records before the truncation may still refer to it. Abandon it, log the segment's other entries whole, and copy the finished file from a peer | Built. If the leader's file is abandoned, it encodes Parquet as today. A product would write the same pieces from memory |
| A start within a segment | The same | Built |
| The file's end | The last entry brings the directory, so a storing replica finishes the file without reading a row. Computing followers compare it with their own | Built |
| A roll that no entry foretold: a cut, a forced checkpoint, a fence | The leader must log the directory first, and so must know of each roll before it. Today every replica derives a cut's roll from the stamp | Not built. Such a segment goes today's way |
| Storing replicas | The log's writer needs only the entry's trailer. The file gets its name once its size and CRC-32C are the leader's, which is all that a copy is checked for today | Built |
| The check | A replica other than the leader reads its own file back from the disk, and compares the hash and the digest of the rows | Built. For pages the digest is checked as the entry is applied |
| Catch-up | The leader reads an old entry from two files. A replica that starts from a checkpoint starts at a segment's border, so it writes whole files at once | Built |
| Who owns the file | Both the log and the archive. Each needs a name of its own for it, and the log's goes only when its last record is trimmed. A repair puts a new file under the archive's name alone, and damage to the shared bytes is damage to the log too, which costs the replica its vote | Two names, but the log's is never deleted |
| Lost histories | `log.retired` and `log.dropped` must take their unfinished segment files along, or set-aside rows lose their clicks | Not built |
| Mending, hand-over, backups, cold folders and buckets | They handle listed files by name, size and checksum, or read rows through `ArchivedRows.Reader`. They need only a second suffix wherever `.parquet` means "kept for ever". Backups copy checkpoints, and so never meet an unfinished file | The reader is built. None of them was run |
| Backfilled rows | Blocks carry the backfill's name already. Pages need a file's columns to be known at its first entry | Not built. Such a segment goes today's way |
| The way back | 0.4.1 reads neither the entries nor the files. So all of it waits behind a gate until the upgrade is finished, and starts at a segment's first entry. Today's writer and its copies stay for that time, and the reader of Parquet for ever | Not built |

Each prototype was run once with a node killed and once with its disk wiped, at 50,000 a second. All four runs were exact, every file was of the new kind, and the files that we compared were equal on the three nodes.
No test, simulation, seal or TLS was run.

## What the prototypes leave out

| left out | effect on the figures |
|---|---|
| A+: nobody checks the Parquet file, and no other replica has it | Flatters it. A check takes 130 to 200 ns. A sealed file must outlive its node, and a second copy brings the writes to 218 bytes |
| A: the recount's own decoder of blocks, and compression of long rows | Flatters it, by the tables above |
| B: each entry keeps a footer of its own, and the joined footer was made only for the readers' test | Overstates the live files by 0.3 bytes a row at 830 rows an entry, and 3.5 at 83 |
| B encodes on the leader's loop, with one entry in flight, and the follower packs blocks again | Understates it. Senders or gateways could encode, but the leader would then have to decode too. Not tried |
| The two files are synced one after the other | Understates both: a log's syncs took 1.2 ms at 1.5 million a second, against 0.5 to 0.7. Side by side, a start would have to tell a torn pair from damage |
| The hard cases above that are not built | None on speed. They are most of a product's work |

## Wrong guesses and failures

- **We expected 60% from the bytes alone.** We probed the disk for 3 s before the first sitting, which only showed its burst, and properly only after the second.
- We expected padding and merges to be a good part of the 250 bytes. They are under 20.
- We expected that blocks and Parquet store about the same. They do for UUIDs, where neither has much to compress.
- At first the archive took the file from the log by renaming it. In one overloaded run a replica then stopped 11 times, because no file had the rows of an entry that it needed. The totals stayed exact.
  From the code, its file had lost to another writer's and been deleted. Hence the two names. No later run showed it.
- The first counts of bytes took sockets for files, since a folder's descriptor is closed by another call. They were thrown away.
- The quiet machine's runs at 250,000 a second were lost to a mistake in the script.

## When to look again

- **On disks that limit all bytes alike,** as many network volumes do, the roofline gives A+ 36% and B 62%. That was not measured. It matters only where a replica's disk is the limit: at 250,000 a second, each of three nodes writes about 30 MB/s.
- **Where the network is the limit,** let the follower encode. That saves 46 of the 73 bytes that A saves, and changes no format.
- **For long rows,** make the block smaller first.
- **If seals ever name rows and not files,** A has no obstacle but compression, and it had the lowest CPU and the cheapest voids.
