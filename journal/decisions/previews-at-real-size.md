# A rule's preview at real size

## The problem

On 0.4.1 the preview of a rule with a limit took 2.3 µs an attempt, on one thread a shard: 104 s for 50 million. It gave up at 105 s, and a real shard has that many in three hours.
It scans three times: for each click's bucket, for the bursts of crowded buckets, and for those over the limit. Each scan built every row, id included, and read the segment's whole locator for each 16,384 rows.

## What changed

| change | the other way, not built |
|---|---|
| A search takes a sieve, which sees source, ad and time before the row is built | A second, columnar search beside the first: the same rules written twice |
| The first scan reads no ids and no decisions. Its counts may overstate anyway, so duplicates and another shard's rows only add to that | Exact buckets need the id, which is most of a row's time |
| Up to four walkers share a shard, and one that ends takes half of another's rest | Equal quarters: the wanted rows are often a sixtieth of the log |
| A request that has waited 105 s gets 429, and its repeat joins the same work | A job with an id and a route of its own. Clients already repeat a 429 |

## Measured

`experiments/large-days/preview.sh`, with 7.2 million attempts on a very busy machine, one run each. A limit of 10, which no burst passed, took 1.9 s of the queries' CPU: **0.26 µs an attempt.**
A limit of 3, which 90,000 clicks passed, took 8.5 s: **1.2 µs, against a target of 0.3.** On a quiet machine the old code took 1.3 and 2.2 µs for limits of 30 and 10, with 25 million attempts.
Old and new have not been timed alternately.

## Wrong guesses

- The first walker gave `null` once it had shared a range, and the preview failed. Every test had logs too short to share. The benchmark found it, and lost its run to it.
- Overstated buckets can overflow with no click among them, which the slices had taken for impossible. That was found by reading.

## Left

Rows in crowded buckets cost what they did. A day of billions overflows the buckets, and then finds its minutes by one scan at the old cost.
