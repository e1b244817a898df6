# How the ledger stores its entries

## The problem

Every figure that anyone saw must stay in the ledger, and there are many. In the first trials a 10 s publish interval gave 0.26
entries a click at 25,000 clicks/s and 0.17 at 250,000 (0.19 and 0.11 at 60 s; half as many again without the viral ad). The long
tail of ads causes most of them, not late clicks, so waiting longer helps little. Three replicas each pay for every entry, out of a
budget of 3 µs a click for the whole cluster.

## The store

Figures from throwaway trials, before the product existed:

| store | ns an entry | bytes an entry | reading one advertiser |
|---|---|---|---|
| RocksDB, reading the previous revision | 5,850 | 12–18 | 100–150 µs |
| RocksDB, blind writes | 2,070 | 14 | 130–170 µs |
| Sorted columnar runs, merges included | 320 | 5.6 | 330 µs over 10 runs |

We chose sorted runs of deltas. Revision numbers and totals are derived on reading, so publishing never reads. Runs are also
immutable files, which is what checkpoints, catch-up and repair want. The product packs rows rather than columns, so that one
cursor can seek, scan and merge. It takes about 8 bytes an entry with random costs, roll-ups and indexes included.

## Choices within it

Only the chosen side of each was built, unless figures are given.

- **The hour comes before the ad in the key.** With (advertiser, ad, minute), a huge advertiser's last hour is scattered over
  every run that has a late click, and its roll-ups need a transposition as large as the run. With (advertiser, hour, ad, minute)
  a time range is one stretch, and all roll-ups stream with 60 sums of memory. The price is a seek per hour for one ad of a huge
  advertiser: 0.7 ms for a day.
- **Roll-ups only where an hour has 256 entries.** Most windows have one entry, so rolling up all of them would double the files.
- **Pending deltas stay packed.** The plan was a hash table of primitive columns, filled on apply. Keeping the bytes costs the loop
  nothing, and the sort at publish has to happen anyway. The price is that the bound (24 MiB) counts rows, not distinct windows, so
  a very busy shard publishes more often than its interval.
- **A checkpoint is only ever taken at a publish**, so it never holds pending deltas.
- **Merges are carries in base 4**, on numbered flushes. A policy by file size would depend on how fast each replica merges, and
  replicas would then have no files in common to repair from.
- **One chain per billing period.** During the grace time every publish bills two periods. With one chain, verifying a period would
  need the next period's entries.
- **Adjustments are compare-and-set** on the period's count of adjustments. The design gave each an id (period, round, window). That
  needs a set of ids in the state, and still lets a deposed control leader's delayed request apply after a newer comparison.
- **Invoice numbers are not in the ledger's log.** A statement holds each invoice's place, and the seal gives the shard's first
  number. That saves a second round through every ledger shard.

## What was slow

`LedgerBenchmark` runs one replica on one thread, with one shard's third of the ads. All figures are that thread's CPU time, on a
32-core VM at a load average of 40 to 90. Repeats differed by 10 to 20%, and a quiet machine should be faster.

| ns a delta row, merges included (29 million rows) | first version | keys packed in one word, rows fetched in blocks |
|---|---|---|
| Zipf ads (0.27 entries a row) | 665 | 437 |
| flat ads (0.72) | 974 | 672 |
| flat ads with random 63-bit ids (0.72) | 1,303 | 977 |
| half to one advertiser with 250,000 ads (0.42) | 758 | 534 |

The second column also has a change to the shared varint code. We had guessed 150 ns a row, with SHA-256 and the radix passes as
the main costs. SHA-256 was 2%. Over a third went to cache misses in following the sorted order one row at a time. After the fix
the profile is flat: sorting and fetching 25%, packing and hashing 29%, flushes and merges 44%. Flushing a single run is now a copy.

| CPU ms (median), over a day of 135 million entries in 6 runs | first version | now |
|---|---|---|
| an ad's last hour | 0.06 | 0.08 |
| the viral ad's day, by minute | 0.4 | 0.3 |
| the day of the advertiser with 250,000 ads, by minute | 0.45 | 0.44 |
| its top ads, for a range that nobody asked for before | 2,286 | 628 (749 if not whole hours) |
| the same range after the next publish | 1,596 | 10 |
| the same range again | 2,286 | 0.01 |
| summing the period for the seal | 5,971 | 6,871 |
| closing it and writing the invoices | 14,746 | 9,511 |

We had expected hourly roll-ups to be enough for top ads. But 250,000 ads in 24 hours are millions of rows, and a hash table of
objects missed the cache on each. Sorted columns (`AdTotals`) made that 3.6 times faster, and keeping the ranking did the rest.
**The first request for a new range of such an advertiser still misses the 50 ms target.** A roll-up by day was not built: a run
holds only some hours of a full-size day, so it would gain less than it seems to.

At first every read waited for the publish that was being packed. By the figures above that is 100 to 300 ms in every 8 s at peak,
which alone would break a p99 of 50 ms. Only a leader shows anything, so it may go on showing the previous publish. A new leader must
wait, since its predecessor may have shown more.
