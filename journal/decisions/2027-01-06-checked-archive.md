# Checking the archive against the log

## The problem

One replica wrote each Parquet file, the others copied its bytes, and both recounts read them. The recount overrules the ledger, so one wrong
value in the writer became a `recount` entry and a wrong bill, with three replicas agreeing. This was found by reading. `WrongArchiveTest` now
plants it.

## What is compared

| option | catches | built |
|---|---|---|
| Each replica writes the file and they compare SHA-256 | One node's fault, but no bug of the encoder. Three encodings, and it breaks when compressors differ | no |
| The checker compares the decoded file with its own rows in memory | The encoder's bugs too, but none in the buffer that all replicas fill alike | no |
| A CRC of each entry's packed bytes | All of it, for about 2 ns a row. But the recount would have to pack rows as the log does, in order, for ever | no |
| **A sum over values, weighted by position** | All of it, from any encoding and in any order | yes |

A value is mixed with its column's name, and a null adds nothing, so a new nullable column leaves old digests as they are. The weight is linear in the
position. So the leader can sum an entry before it has a position or a stamp, and followers add it in a few multiplications.

A digest that only the leader computes is one more value that can be wrong, and then no file would ever match. So a writer that fails its own check starts
again from its checkpoint, and computes the digests of any segment whose files it finds unlisted.

## Measured

On a 32-core machine at loads from 15 to 30, so trust only the ratios. `ArchiveBenchmark` and `RecountBenchmark`, ns of CPU a row:

| work | where | first version | now |
|---|---|---|---|
| Parsing the packed rows, for comparison | | | 18 to 27 |
| The entry's digest, parsing included | The leader's loop | 52 to 73 | 44 to 60 |
| Checking a file, SHA-256 included | One follower, in the background | 250 to 300 | 150 to 220 |
| Writing it, for comparison | | | 235 to 360 |
| A first day's recount, without the digest | | | 1,200 |
| The same with the digest and the shard of each id | | | 2,000 |

An attempt costs about 3,600 ns over all nodes, so the click's path grows by a little over 1%, and the check adds about 5%. The recount pays most. Nearly all
of that is before the cut: the slice after the head start took 270 ns either way.

## Wrong guesses

- I blamed `CRC32C` for the digest's cost on short texts. A hash of whole words gained about a fifth. Parsing and spelling out the UUID are two thirds of it.
- The recount first called Java once for each column, which added 1,700 ns a row of a steady day. DuckDB's driver takes 230 ns to hand over a text and 15 for a
  number. One call a row, and remembering sources by their hash, brought that to between 750 and 1,600. SQL alone can't do it: it has no CRC-32C, and no wrapping product.
- A writer was to start again only once for a segment. A test in which every writer errs for a minute then never recovered: each had let go of its rows
  and was copying them from its own wrong file. It now starts again at most every 30 s.
