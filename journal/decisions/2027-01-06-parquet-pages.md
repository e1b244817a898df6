# Parquet a page at a time

**Problem.** In a profile of three nodes at 1.2 million attempts a second, the archive took about 750 of 5,000 ns an attempt: 394 to
write, 240 or more for another replica's check, 59 for the entry's digest, and 50 to 70 for the ids of retries. Auditors must read
plain ids in stock DuckDB, files may not grow, and formats 1 and 2 must still come out byte for byte.

All figures are a thread's CPU from `ArchiveBenchmark`, with a million rows and the file in the page cache. The machine, a 32-core
AMD EPYC VM, had a load of 20 to 140, and runs of one build differ by up to a third. The parts are from sampled profiles.

## Result

Medians of three alternating runs, before (df84a9b) and after (54e2f32), with random UUIDs:

| | before | after | roofline |
|---|---|---|---|
| Bytes a row | 32.20 | 32.04 | |
| Write | 349 ns | 184 ns | About 100: SHA-256 30, the page cache and the sync 28, parsing the rows 20, packing 20 |
| Check | 153 ns | 103 ns | About 70: SHA-256 27, zstd 25, reading 8, unpacking and mixing 10 |
| Entry's digest | 52 ns | 46 ns; 32 to 36 in four other runs | About 25, of which parsing is 20 |
| Reading an id | 13.6 µs | 5.5 µs | 2.5, for the system call |
| Reading a click's five fields | 16.8 µs | 15.5 µs | 10, for five system calls |

The aim was under half of each. Reading an id meets it, writing nearly does, and the other two miss it. The check also reads its
file once instead of twice, which this benchmark hardly shows.

One profile of three nodes afterwards, at 400,000 a second and a load of 125, gave 219 ns to write, 138 to check and 45 for the digest.
Its totals were exact.

Other ids, one run each, before → after. Their files have the same size as before.

| ids | write, ns | check, ns | an id, µs |
|---|---|---|---|
| UUIDs that start with a time | 451 → 302 | 135 → 91 | 18 → 16 |
| Sequential | 283 → 146 | 131 → 71 | 12 → 9 |
| 128 characters | 552 → 444 | 238 → 178 | 30 → 32 |

## Each change

"Before" is from the cluster's profile.

| change | ns a row | same bytes |
|---|---|---|
| A column gathers a page in an array, and our own code packs its deltas | 40 → 20 | yes |
| Our own dictionary, with no object for each value. First with fastutil's map and `Arrays.equals` | 61 → 28 | yes |
| A sparse table, and no comparison for texts of up to 8 bytes, whose hash is one to one | 28 → 13 | yes |
| Page headers and offset indexes written without Thrift's classes | 11 → under 3 | yes |
| Page headers read without them | 13 → under 2 | yes |
| Random UUIDs become a zstd frame with no text in between | 84 → 35, with the zstd that is left for sources and trials | no |
| One id is picked from such a frame | 9 → 1.7 µs a read | |
| The entry's UUIDs are hashed in small loops, which C2 vectorizes | 28 → 12 | |

The old bytes were pinned first: 22 pairs of hashes in `ReleasedBytesTest`, and once 324 pairs. parquet-java pads the last block of a
page with what its buffers held before, and repeats an earlier page's first value in a page of nulls. So we do too.

## Ids as 16 bytes lost

In a trial they saved 3 bytes a row and nearly all of the ids' CPU. But a segment with one other id needs a text column, as all
earlier files have. DuckDB 2.0, on one file with a UUID column and one with text:

| query | result |
|---|---|
| Both files by a glob, the UUIDs first, with or without `union_by_name` | `Conversion Error` at the id `abc` |
| The same, with an upper-case UUID as the text | It comes back in lower case, as another id |
| `WHERE click_id = 'abc'` on the UUIDs alone | `Conversion Error` |

The manual's SQL would fail or silently merge two ids, so we didn't build it.

## Text with a cheaper codec won

On random digits zstd searches for matches, counts the characters and builds a Huffman tree, and each time arrives at nearly the same
one. So `UuidPage` writes the frame itself, with a fixed tree, from the ids' bits. It is 0.16 bytes a row smaller, because the
page's lengths go into a raw block and need no codes. No other reader had to change. The check still decompresses with zstd itself,
so each listed file is known to be readable by others.

UUIDs that start with a time take 4 bytes less by zstd's matches. So every 64th page is compressed both ways, and decides for the next 63.

## What lost

| tried | result |
|---|---|
| The Huffman codes by `Long.expand` and `Long.compress`, as in commit 9818327 | 11 ns against the table's 25, so it won here. But AMD's processors before Zen 3 are known to run those instructions in microcode, and we had none to try |
| A table for four digits, of 256 KiB, in place of one for two | 30 ns: it misses the cache |
| The entry's digest with a UUID's words made in registers, one row at a time | No gain. We had blamed stalls on text that was just stored, but it is the number of instructions |
| The same as one loop over a batch | C2 didn't vectorize so large a loop |

## What is left

- The leader parses each row once for the lookup, once for the digest and once for the file, at 20 ns each. The digest adds up over
  requests, so the gateway could compute it while it has the values and the id's text in hand.
- Long ids spend most of their writing in zstd. `DELTA_BYTE_ARRAY` would drop their common prefix first, but both page readers would have to learn it.
- The checker reads back from the disk what it has just received. Checking the pieces as they arrive would need the footer first.
