# What the fixes of 0.4.1 cost the click path

Measured on 2027-01-09 and 2027-01-10. Each comparison had a fresh 32-core AMD EPYC virtual machine with 128 GiB, which ran nothing else, on a shared host.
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
The machine's cores waited 9.9 s in all for the host's in the run with seed 24043, 1.9 s in that with seed 25570, and under 1.5 s in every other run on this page but the last two of 329eef01's table.

## Filling each sync's block: 403fa124 against its parent, cbcb52f6

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms | disk, bytes a click |
|---|---|---|---|---|---|---|---|
| parent | 25811 | 14.01 | 5.92 | 13.24 | 18.64 | 8.93 | 203.7 |
| fix | 21024 | 14.13 | 6.02 | 14.67 | 42.85 | 9.78 | 214.2 |
| parent | 7693 | 12.76 | 5.62 | 12.26 | 27.86 | 8.45 | 203.3 |
| fix | 3104 | 13.83 | 5.81 | 12.62 | 16.82 | 10.62 | 214.0 |
| parent | 1874 | 13.24 | 5.81 | 11.80 | 15.51 | 7.62 | 204.2 |
| fix | 24489 | 14.59 | 6.00 | 12.38 | 18.51 | 8.99 | 214.1 |

The fix takes 5% more disk, 10 bytes a click over the three nodes, where each commit's runs differ by under one byte.
That is the room in use after 30 s, logs included. The benchmark doesn't print the bytes written.

The fix's median CPU, 14.13 µs against 13.24, is 7% higher and just above the parent's range. The ranges overlap.
The median p50 is 0.08 ms above the parent's range, and the median p99 within it.
The p99 of reads was higher in every run of the fix than in any of the parent, with medians of 9.78 ms against 8.45. The runs of one commit differ by more than that in the tables above.

## Storing backfilled rows under a notice: 960c49a9 against its parent, 0578bcf1

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 10543 | 13.90 | 5.95 | 12.42 | 16.86 | 10.34 |
| fix | 4590 | 16.65 | 6.38 | 14.31 | 24.69 | 10.82 |
| parent | 4484 | 13.66 | 5.81 | 11.86 | 16.06 | 9.02 |
| fix | 25020 | 15.14 | 6.05 | 13.63 | 19.07 | 9.21 |
| parent | 30386 | 13.77 | 5.79 | 12.78 | 18.98 | 10.00 |
| fix | 26563 | 14.23 | 5.99 | 12.38 | 16.45 | 10.96 |

Every run of the fix took more CPU and had a higher p50 than any run of the parent. The medians are 15.14 µs against 13.77, which is 10% more,
and p99s of 13.63 ms against 12.42, with ranges that overlap. It may be chance: three runs of each fall in that order one time in twenty,
and the fix's own runs differ by 2.4 µs.

## Storing other ids during a search: 5664a49c against its parent, d98af793

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 28963 | 14.05 | 6.09 | 13.97 | 19.77 | 9.70 |
| fix | 18183 | 13.20 | 5.72 | 12.16 | 16.24 | 9.94 |
| parent | 17372 | 15.44 | 6.19 | 13.78 | 32.83 | 10.34 |
| fix | 18745 | 14.39 | 5.94 | 13.22 | 20.03 | 8.68 |
| parent | 26113 | 14.87 | 6.11 | 12.78 | 17.38 | 10.35 |
| fix | 29884 | 15.71 | 6.18 | 13.02 | 21.52 | 10.90 |

The fix's medians, 14.39 µs and a p99 of 13.02 ms, lie within the parent's ranges, so no cost is shown.

## Keeping a shipper's answer small: 1c7d3697 against its parent, 80c375ea

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 18342 | 14.46 | 5.84 | 12.67 | 18.37 | 8.57 |
| fix | 20928 | 14.82 | 6.06 | 12.58 | 17.97 | 10.85 |
| parent | 4830 | 15.36 | 6.00 | 12.56 | 36.93 | 8.32 |
| fix | 27660 | 14.07 | 5.87 | 11.94 | 15.86 | 8.79 |
| parent | 25570 | 16.36 | 6.64 | 16.91 | 21.49 | 11.02 |
| fix | 32381 | 16.01 | 6.45 | 13.18 | 20.45 | 9.04 |

The fix's medians, 14.82 µs and a p99 of 12.58 ms, lie within the parent's ranges, so no cost is shown.

## Checking signed tokens off the network threads: 36af4f96 against its parent, 64fae70c

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 29616 | 14.44 | 5.91 | 12.72 | 17.45 | 8.38 |
| fix | 22180 | 15.55 | 6.14 | 13.60 | 20.54 | 8.99 |
| parent | 16019 | 14.32 | 5.87 | 12.82 | 19.61 | 7.84 |
| fix | 21135 | 15.04 | 6.03 | 13.21 | 18.51 | 8.71 |
| parent | 5792 | 14.21 | 5.80 | 11.72 | 14.36 | 8.27 |
| fix | 4506 | 14.22 | 5.72 | 12.48 | 16.06 | 8.81 |

The fix's medians, 15.04 µs and a p99 of 13.21 ms, are 5% and 4% above the parent's, and outside its ranges. The ranges overlap, so this may be noise.
The p99 of reads was higher in every run of the fix than in any of the parent, with medians of 8.81 ms against 8.27.

## The fixes together, later: 329eef01 against 0.4.0, 483bcf3a

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms | disk, bytes a click |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 13821 | 13.61 | 5.94 | 13.53 | 25.86 | 11.39 | 203.9 |
| fixes | 30856 | 14.97 | 6.13 | 13.19 | 18.99 | 9.32 | 214.1 |
| 0.4.0 | 23797 | 14.45 | 6.00 | 12.66 | 18.53 | 10.04 | 203.8 |
| fixes | 32105 | 14.90 | 6.13 | 12.78 | 16.15 | 10.61 | 214.1 |
| 0.4.0 | 9110 | 17.86 | 6.77 | 15.17 | 30.05 | 10.36 | 203.7 |
| fixes | 18500 | 18.38 | 6.76 | 15.13 | 26.13 | 11.42 | 218.7 |

The fixes take 5% more disk. Their other medians, among them 14.97 µs against 14.45 and a p99 of 13.19 ms against 13.53, lie within the ranges of 0.4.0.
The last pair, in which the cores waited 2.4 s and 1.6 s for the host's, widens those ranges. The fixes took 3 to 10% more CPU in each pair, so a cost of that size is not ruled out.

## One deadline for a write: 0ee3d6df and a1aa0932 against their parent, 9304a5d8

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 30668 | 13.96 | 6.06 | 13.65 | 20.82 | 9.76 |
| fixes | 21856 | 12.95 | 5.81 | 12.36 | 17.50 | 9.70 |
| parent | 17865 | 13.25 | 5.83 | 12.92 | 18.40 | 10.90 |
| fixes | 8320 | 14.26 | 5.98 | 12.72 | 17.95 | 7.90 |
| parent | 27127 | 14.99 | 6.29 | 13.18 | 18.48 | 8.91 |
| fixes | 22852 | 14.50 | 6.04 | 12.88 | 16.75 | 9.37 |

The fixes' median CPU, 14.26 µs, lies within the parent's range, and no p99 is higher, so no cost is shown.

## Taking large bodies in turn: a960dfaa against its parent, 7f50b05f

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 5597 | 12.81 | 5.8 | 13.8 | 21.0 | 8.1 |
| fix | 30311 | 18.27 | 7.5 | 19.4 | 28.0 | 12.7 |
| parent | 26357 | 12.85 | 5.8 | 13.6 | 31.2 | 9.4 |
| fix | 19124 | 17.87 | 6.6 | 15.6 | 19.6 | 11.1 |
| parent | 8659 | 16.57 | 6.6 | 16.3 | 22.2 | 11.9 |
| fix | 13609 | 15.39 | 6.2 | 13.0 | 20.4 | 11.7 |

The fix's median CPU, 17.87 µs against 12.85, is 39% higher and above the parent's range. The ranges overlap, and the median p99 lies within the parent's.
It may be noise: the parent's own runs differ by 29%, and 7c5774af, which has the fix, took 12.35 µs against 0.4.0's 12.28 in [longer runs with backups](snapshot-age-at-the-peak.md#against-040).
The comparison was not repeated.

## Not timed

A comparison takes about eight minutes, and time ran out before these:

- Any other fix against its own parent. Sending a request's parts in order (7991c80f) and the fixes of cluster time (7ec7c39a, 42048652) are timed only together with the rest.
- Every commit after 329eef01 but a960dfaa, among them 83b8f733, 556ea08f, 05fd0396, ecd296e9 and 3ec03b38. Those up to 7c5774af are timed against 0.4.0 only together,
  [on four cores and with backups](snapshot-age-at-the-peak.md#against-040). Later ones are not timed at all.
- The highest rate, and the cases that the fixes are for: this traffic has no backfill, gap in time, growth or fault.
