# Salting hot ads

## The problem

One viral ad takes 100,000 of 250,000 attempts a second. Dedupe doesn't notice, since it goes by click id. But every count of an
advertiser ends on one ledger shard, which then logs, sorts and sums several times its share.

## Options

| option | trouble | built |
|---|---|---|
| `none`: every change is a row | The home shard gets all of the viral ad | yes |
| A random salt, with sub-counters on other ledger shards and a second merge | Another hop and another exactly-once protocol; reads must gather | no |
| A list of hot ads that the control shard agrees on | Slow to react, and the control shard joins the click path | no |
| **`hot`: each click shard sums its hot ads** | Needs a sketch | yes |
| `all`: each click shard sums every ad | A hash table access for each click, mostly for sums of one | yes |

The salt is the click shard, so a click is counted where it already is. The ledger adds whatever arrives and doesn't know about
salts, so turning hot or cold needs no agreement and can't lose a click. A partial count is closed before 2^22 changes, which
keeps it within 64 bits at the highest cost.

## The sketch

Space-Saving needs a map lookup and an eviction for each cold click, and count-min needs a separate list of candidates; neither was
built. We use two rows of 256 majority-vote cells: 12 KB, about 25 ns a click, with no list and no election. An ad is hot
while it leads a cell by 16 votes, so a viral ad is found within a few hundred clicks. On Lanternfield's traffic 22 to 24 ads are hot,
and on flat traffic none. The sketch is in the checkpoint, because a batch must come out the same after a restart.

## Figures

Three nodes on a shared 32-core VM with a load average of 40 to 60. `load --scale 1 --rate 250000 --warm-up 12s --duration 20s`
sent 7 million attempts to a cluster of each kind. The counts don't depend on the machine, and the times do.

| | `none` | `hot` | `all` |
|---|---|---|---|
| Rows sent a click | 1.01 | 0.48 | 0.34 |
| MB to the viral ad's ledger shard | 54.8 | 15.0 | 11.5 |
| MB to the other two | 22.2, 14.8 | 14.8, 14.3 | 10.9, 10.5 |
| Busiest ledger shard over the mean | 1.79 | 1.02 | 1.05 |
| Busiest click shard over the mean | 1.002 | 1.002 | 1.002 |
| Greatest watermark lag | 9.3 s | 9.0 s | 8.5 s |
| In an earlier set of runs: background threads, cores (mostly publishing and archiving) | 0.77 | 0.42 | 0.49 |
| In that set: click loops, cores | 0.94 | 0.85 | 1.13 |

The totals were exact in every run, and in `--scenario viral-ad`, where the ad turns hot and cold twice.

`hot` meets the limit of 1.25 times the mean, and stays the default. `all` sends a quarter less again, but its table cost the click
loops more than the ledger saved. That rests on one noisy run; in one process the three modes were within 12% of each other.

The wrong guess was that `none` would make the home shard lag at this rate. It doesn't: a row is 14 bytes in a large batch, and the ledger
sorts rows off its loop. What salting buys at three nodes is CPU and balance. The need grows with the cluster, since the home shard's part
of the viral ad doesn't shrink. We did not find the rate at which the lags part, because the shared machine gave out first, and we
did not time the ledger's checkpoints by mode.

## Raising the rate

`bench --scenario viral-ad --rate 2000000 --warm-up 32s --duration 60s`, with and without `--set salting=none`: three nodes on 10 cores, one run each, both exact
and sustained. The figures are those of the two hot phases, in which the viral ad has 800,000 attempts a second.

| | `none` | `hot` |
|---|---|---|
| MB/s of deltas to the home shard | 15.7 | 4.0 to 4.2 |
| The busiest ledger shard over the mean | 1.79 | 1.02 |
| The same in the cold phases, where the head of the Zipf curve is still unsalted | 1.25 | 1.02 |
| The busiest click shard over the mean | 1.01 | 1.01 |
| The home shard's greatest lag | 8.0 s | 9.1 s |
| Its longest checkpoint, with the publish before it | 467 ms | 445 ms |
| CPU an attempt, over all phases | 4.35 µs | 4.02 µs |

Load and CPU part at every rate. **Lag and checkpoint time don't part at any rate that this machine reaches**, and the unsalted home shard is even fresher, because it fills its 64 MiB of pending
deltas and publishes early. A checkpoint holds entries and not clicks, and the viral ad makes the same few entries either way. `LedgerBenchmark` gives 118 ns a row for the unsalted home shard's traffic, so its one
publishing thread would fall behind at about 8 million rows a second. By extrapolation that is a cluster taking 14 million attempts a second, if the leader's network allows it.

## Summing without choosing

At 2.3 million attempts a second, voting, summing and packing took 4.4% of all CPU, since three replicas do it for every click. Each click was hashed twice, once to ask whether its
ad is hot and once to find its sum. A small table answers both at once: a key keeps its slot until another takes it, so hot keys are summed because they are hot. It needs no threshold and no branch, and
it also catches the next few hundred ads, which the sketch called cold. The sketch now only names hot ads for operators, from a sample. Entries of format 1 still take the old way, so that they
replay to the same batches. The figures above are from before this change.

`OpenBatchBenchmark`, thread CPU time, both at once on a busy machine:

| ns and rows a change | sketch, then sum | table of 4,096 |
|---|---|---|
| Default traffic, 380,000 changes a batch | 42, 0.48 | 20, 0.38 |
| The same, 40,000 | 42, 0.49 | 20, 0.40 |
| Flat, no viral ad | 70, 1.00 | 37, 1.00 |
| `all`, which has an exact table in both, 100,000 | 52, 0.30 | 27, 0.30 |

The last two rows show that much of the gain is not the table's, but comes from the sampled sketch and from writing a row's usual middle bytes without measuring them.

The cluster gained less than that. At 2.3 million attempts a second, the profile's share for turning clicks into rows went from 0.18 µs an attempt to 0.14, because a shard's other work pushes the table out of the
cache between two entries. Taking changes in blocks, and fetching a block's slots first, brought it to 0.11 (one run each). The benchmark showed no difference for that step, even after we made it evict the caches.
