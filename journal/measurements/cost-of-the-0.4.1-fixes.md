# What the fixes of 0.4.1 cost the click path

Measured on 2027-01-09. Each comparison had a fresh 32-core AMD EPYC virtual machine with 128 GiB, which ran nothing else, on a shared host.
The two commits alternated, three runs each. Compare figures only within a table.

```sh
./clickledger prime
./clickledger bench --cores 0-9 --generator-cores 10-21 --uneven --seed $((RANDOM + 1)) --check 300 --rate 250000 --warm-up 20s --duration 10s
```

CPU is summed over three nodes and includes the JVM's compiler. For lack of time the warm-up is shorter than the 32 s of
[the published figures](../../docs/benchmarks.md#method), so these don't compare with them. Latencies are of confirmations.
Every run is listed, in order. Each sustained the rate, and was exact in a sample of 300 advertisers.

## Bounding a backfill's work: ae769759 against its parent, e2b7d067

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 9508 | 11.87 | 5.57 | 11.18 | 14.78 | 8.94 |
| fix | 22090 | 13.43 | 5.81 | 12.06 | 15.73 | 10.72 |
| parent | 30190 | 15.22 | 6.26 | 12.78 | 17.92 | 10.43 |
| fix | 4809 | 15.53 | 6.39 | 12.75 | 16.35 | 10.26 |
| parent | 26077 | 15.97 | 6.39 | 12.82 | 18.80 | 10.46 |
| fix | 17033 | 14.80 | 6.27 | 13.43 | 19.10 | 11.18 |

The fix's medians, 14.80 µs and a p99 of 12.75 ms, lie within the parent's ranges. That of CPU is wide, so a cost of a tenth could hide in it.
The median p99 of reads, 10.72 ms, is 0.26 ms above the parent's range, and the two ranges overlap.

## The fixes together: ed185dae against 0.4.0, 483bcf3a

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 31894 | 17.54 | 6.54 | 20.88 | 84.35 | 10.57 |
| fixes | 24043 | 15.19 | 6.36 | 13.22 | 17.33 | 9.49 |
| 0.4.0 | 16832 | 14.56 | 5.97 | 12.05 | 16.62 | 11.28 |
| fixes | 25620 | 15.57 | 6.44 | 13.69 | 18.05 | 9.22 |
| 0.4.0 | 29267 | 15.48 | 6.10 | 12.33 | 16.25 | 8.55 |
| fixes | 25989 | 13.34 | 5.78 | 12.66 | 17.52 | 8.04 |

The fixes' medians, 15.19 µs and a p99 of 13.22 ms, lie within the ranges of 0.4.0, so no difference is shown.
The first run of 0.4.0 widens those ranges: its other two had a lower p99 than any run of the fixes.
The machine's cores waited 9.9 s in all for the host's in the run with seed 24043, and under 1.5 s in every other run on this page.

## Not timed

A comparison takes about eight minutes, and there was time for two. That left out:

- Any other fix against its own parent. Sending a request's parts in order (7991c80f) and the fixes of cluster time (7ec7c39a, 42048652) are only in the second table, with the rest.
- Every commit after ed185dae.
- The highest rate, and the cases that the fixes are for: this traffic has no backfill, gap in time, growth or fault.
