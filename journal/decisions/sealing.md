# Sealing

## The problem

Two independent counts of a period must be shown equal everywhere before it is invoiced, across shards that fail on their own.
At full size a day has some 400 million windows, so comparing them one by one over the network is out. The driver may die at any
step, and a deposed one may wake up later.

## What to compare

| comparison | data for a full-size day | misses | built |
|---|---|---|---|
| One total | Bytes | Any error that cancels: a click in the wrong minute, ad or advertiser | no |
| Every window | About 400 million rows, and a GROUP BY of that size | Nothing | no |
| Per ad, with a digest of its windows (the first plan) | 3 million rows from each click shard | Digest collisions | as the descent |
| **Per ledger partition, with a digest** | 512 rows from each shard | Digest collisions | yes |

The digest is linear, so the recount adds it click by click and the ledger entry by entry. Its weight must not be linear in the
minute: two clicks that moved a minute in opposite directions would cancel. DuckDB raises an error on overflow rather than
wrapping, so the weight has 31 bits and is built from operations that stay within 63; the wrapping happens in Java, on 128-bit sums.
A difference in one window always shows, and a mix of several is missed with a chance of about 2^-30.

## Where the progress lives

| option | after a crash | built |
|---|---|---|
| Log each step (cut seen, drained, recounted, adjusted, closed) | Resume at the step. Five more entry types, each with its own stale-leader case | no |
| **Log only the seal** | Start over; nodes still hold their recounts, and ledger shards their sums | yes |

What makes starting over safe is a compare-and-set in the ledger: an adjustment or a close names the number of adjustments that the
compared sums held. The plan had an id of (period, round, window) for this. That stops a repeat, but not two leaders who both call
their different round "1". The round is now derived from that count, so rounds are numbered 1, 5, 6 rather than 1, 2, 3.

## Whom to believe

An adjustment changes what is billed, so one node's word is not enough. A wrong recount on one node is outvoted by turning to
another pair. A miscount on one ledger replica must not be adjusted at all, since the adjustment would reach the sound replicas too.
The period then waits and says why. Replacing that replica by itself was not built.

## What the seal holds

The plan put the hash of every file read into the seal. A recount reads two months of verdict files, at least 288 a day for each
shard, which is 8 MB a seal on three shards and past the largest log entry on seven. The manifest keeps those hashes for good anyway.
So the seal holds ranges of segment numbers and one hash of the list, in the format of `sha256sum`.

The seal's hash is that of a JSON file rather than of fields in an agreed order. The verifier then needs no copy of the encoding.

## Measured

On a 32-core machine that eight other builds shared (load 50 to 60), three nodes, manual clock, so with no head start:

| attempts in the day | sealed after the cut |
|---|---|
| 10.8 million | 4.4 s |
| 21.6 million | 8.5 s |

`SealAndAuditTest` plants three miscounts in real nodes, of which one moves a click by a minute and shows only in the digest. The
simulation crashes the driver at every step, with a model in place of DuckDB.

## What went wrong

- The descent had a fixed timeout of 10 s towards the ledger. A scan that takes longer would have been started again for ever. It
  now doubles each time that it runs out. This was found by reading; no run has been that large with a miscount.
- A zone with an offset of 8:31:22 put a period's border inside a minute. The ledger takes a line's service period from its window
  and the recount from the event time, so the period could not seal. The fault tests found it.
- DuckDB's driver leaves a 70 MB library in the temporary folder whenever its process is killed. 31 of them had gathered within half
  an hour of tests. The file is now deleted as soon as it is loaded.

## The audit

`verify` reuses the recount's SQL, so it is independent of the fast path but not of the recount. For that, docs/audit.md has a third
statement of the rules, in 45 lines of naive SQL. It is checked against the model on every seed of the property test, on only the files
that an export would hold. On the day of 21.6 million attempts, `export` took 26 s, `verify` 17 s, and that SQL 24 s in DuckDB 1.5.6
from PyPI, with the same total.
