# What the fixes of 0.4.1 cost the click path

Measured on 2027-01-09 and 2027-01-10. Each comparison had a fresh 32-core AMD EPYC virtual machine with 128 GiB, which ran nothing else, on a shared host.
The two commits alternated, three runs each, with primed nodes and uneven traffic. Compare figures only within a table.
Every run is listed, in order, and was exact in a sample of 300 advertisers. CPU is summed over the nodes and includes the JVM's compiler. Latencies are of confirmations.

**Against 0.4.0 (483bcf3a), a backfill is 13% slower, and a new cluster takes 4 to 7% more disk.** At 250,000 a second the median CPU was 7% higher in one set of runs and 12% in another, with overlapping ranges.
The p99, the saturated rate, a failover and a growth show no cost, though three runs would not show one of a tenth.

## The release against 0.4.0

The commands are those of [the manual](figures-that-left-the-manual.md#method). "Wait" is how long the machine's cores waited for the host's, in all. Two cases that share it ran one after the other.

### At 250,000 a second, and saturated: 8327988c

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms | freshness p99, s | disk, bytes a click | wait, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 26772 | 10.79 | 6.15 | 16.82 | 40.61 | 10.95 | 2.2 | 180.3 | 4.6 |
| fixes | 23564 | 10.07 | 5.68 | 10.99 | 15.24 | 7.80 | 2.2 | 187.4 | 2.9 |
| 0.4.0 | 13380 | 9.40 | 5.74 | 11.42 | 18.32 | 7.77 | 2.0 | 181.5 | 10.3 |
| fixes | 28808 | 11.26 | 6.12 | 12.63 | 17.65 | 10.72 | 2.2 | 187.4 | 2.9 |
| 0.4.0 | 1402 | 8.76 | 5.57 | 22.67 | 103.87 | 8.25 | 2.0 | 178.0 | 0.9 |
| fixes | 22356 | 8.70 | 5.37 | 10.29 | 13.80 | 9.59 | 2.0 | 187.3 | 0.5 |

The fixes' median CPU, 10.07 µs against 9.40, is 7% higher and within the range of 0.4.0. Their p99 is no higher.

Each of those runs was followed by one that was offered 4.2 million a second, and fell behind as intended:

| commit | seed | confirmed, million/s | CPU, µs an attempt | p99 of a try that was taken, ms | of one refused, ms | freshness p99, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 3891 | 2.03 | 4.15 | 464 | 635 | 16.0 |
| fixes | 18376 | 2.72 | 3.37 | 216 | 174 | 12.5 |
| 0.4.0 | 22846 | 2.38 | 3.74 | 190 | 144 | 15.0 |
| fixes | 26926 | 2.67 | 3.56 | 631 | 185 | 16.4 |
| 0.4.0 | 2796 | 3.16 | 3.02 | 163 | 123 | 12.0 |
| fixes | 5725 | 2.70 | 3.40 | 193 | 136 | 13.8 |

The fixes' rates lie within the range of 0.4.0, which is wide. Its two slow runs had the longest waits. **In the last pair, the quietest, the fixes confirmed 15% less,** so a cost of that size is not ruled out.

### At 250,000 a second again, with all fixes: b9b38324

These runs have seed 1, a warm-up of 20 s and 10 s of measurement, so more of the compiler's work falls into them. No run waited over 0.2 s for the host.

| commit | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | disk, bytes a click |
|---|---|---|---|---|---|
| 0.4.0 | 14.26 | 5.95 | 12.42 | 18.19 | 202.1 |
| fixes | 15.95 | 6.21 | 12.70 | 16.85 | 211.3 |
| 0.4.0 | 14.65 | 6.07 | 13.70 | 29.86 | 201.0 |
| fixes | 13.73 | 5.78 | 12.48 | 22.34 | 211.1 |
| 0.4.0 | 13.54 | 5.86 | 12.34 | 15.73 | 200.9 |
| fixes | 16.06 | 6.40 | 13.99 | 18.94 | 211.2 |

**The fixes' median CPU is 12% higher,** and two of their three runs are above all of 0.4.0's. That was not traced.

### A node is killed at 250,000 a second: 08dd31eb, and again d3a6f8b9

| commit | seed | longest gap, ms | p99, ms | read p99, ms | CPU, µs an attempt | ready after its return, s | disk, bytes a click |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 31489 | 250 | 138 | 33 | 24.21 | 3.8 | 222.8 |
| fixes | 15003 | 279 | 184 | 33 | 23.70 | 3.6 | 236.3 |
| 0.4.0 | 7278 | 314 | 195 | 55 | 22.34 | 3.6 | 221.2 |
| fixes | 11662 | 286 | 180 | 37 | 22.54 | 3.4 | 232.2 |
| 0.4.0 | 1182 | 272 | 162 | 34 | 21.11 | 3.4 | 220.0 |
| fixes | 16685 | 291 | 171 | 47 | 23.70 | 3.3 | 236.7 |

The fixes' median gap, 286 ms against 272, and their p99 lie within the ranges of 0.4.0. Later fixes touched a node's start, so it was repeated with d3a6f8b9. The manual has these runs:

| commit | seed | longest gap, ms | p99, ms | read p99, ms | CPU, µs an attempt | ready after its return, s | disk, bytes a click |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 5118 | 233 | 118 | 26 | 21.23 | 3.0 | 220.0 |
| fixes | 27020 | 230 | 121 | 27 | 23.06 | 3.4 | 232.2 |
| 0.4.0 | 3722 | 264 | 152 | 52 | 23.51 | 3.6 | 221.8 |
| fixes | 25925 | 246 | 146 | 33 | 23.55 | 3.4 | 232.5 |
| 0.4.0 | 13300 | 221 | 183 | 128 | 21.22 | 3.3 | 220.4 |
| fixes | 13816 | 234 | 128 | 50 | 22.42 | 3.6 | 230.9 |

The median gaps are 234 and 233 ms. The fixes' median CPU is 6% and 9% higher in the two tables, and within the ranges of 0.4.0. No wait in either was over 0.2 s.

### A backfill and a growth: 4561c3bc, and again a3d63348

[The experiment](../experiments/job_under_load.py) runs each beside 250,000 ordinary attempts a second, on nodes that share 20 cores. The first comparison had a busy host, so it was repeated. The manual has the second.

The backfill has 2 million rows. The same number was sent first, with no other load. The p99s are of the ordinary traffic, in the 20 s that hold the backfill.

| commit | seed | thousand rows/s, alone | beside the load | p99, ms | freshness p99, s | wait, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 840 | 657 | 418 | 331 | 14.0 | 794 |
| 4561c3bc | 20271 | 393 | 427 | 64 | 12.4 | 271 |
| 0.4.0 | 22156 | 750 | 738 | 49 | 11.0 | 11 |
| 4561c3bc | 26586 | 630 | 445 | 71 | 11.6 | 397 |
| 0.4.0 | 31272 | 776 | 747 | 41 | 19.0 | 32 |
| 4561c3bc | 8143 | 758 | 599 | 38 | 12.4 | 10 |

| commit | seed | thousand rows/s, alone | beside the load | p99, ms | freshness p99, s | wait, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 23422 | 798 | 669 | 75 | 11.0 | 1.9 |
| a3d63348 | 17094 | 755 | 591 | 60 | 12.0 | 0.9 |
| 0.4.0 | 16939 | 875 | 756 | 37 | 10.6 | 1.2 |
| a3d63348 | 4054 | 734 | 592 | 40 | 13.2 | 0.7 |
| 0.4.0 | 16035 | 855 | 680 | 53 | 11.2 | 18.4 |
| a3d63348 | 27231 | 732 | 602 | 43 | 11.6 | 0.6 |

In the second table every run of the fixes is slower than any of 0.4.0: by the medians 13% beside the load, and 14% alone. Counts were about a second older.
The cause was not traced. A shard's parts of a backfill now go in turn, and each waits for an entry of the control shard.

The growth goes from three nodes and click shards to six, and from three replicas to five, in one `nodes add`. The cluster holds 20 s of clicks at its start. The p99 is over 50 s, of which the growth is about two fifths.

| commit | seed | the command, s | p99, ms | slowest confirmation, ms | longest gap, ms | wait, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 29154 | 55.9, which outlasted the load | 792 | 1,293 | 1,211 | 794 |
| 4561c3bc | 16246 | 20.7 | 138 | 378 | 222 | 271 |
| 0.4.0 | 17633 | 18.2 | 176 | 494 | 294 | 11 |
| 4561c3bc | 32584 | 28.5 | 290 | 534 | 381 | 397 |
| 0.4.0 | 14229 | 21.1 | 130 | 334 | 181 | 32 |
| 4561c3bc | 16732 | 20.1 | 63 | 176 | 155 | 10 |

| commit | seed | the command, s | p99, ms | slowest confirmation, ms | longest gap, ms | wait, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 16035 | 19.7 | 503 | 1,040 | 262 | 1.9 |
| a3d63348 | 24706 | 19.1 | 75 | 207 | 191 | 0.9 |
| 0.4.0 | 27541 | 18.2 | 116 | 275 | 252 | 1.2 |
| a3d63348 | 27626 | 19.1 | 136 | 539 | 321 | 0.7 |
| 0.4.0 | 21307 | 19.8 | 134 | 388 | 315 | 18.4 |
| a3d63348 | 10313 | 19.1 | 139 | 441 | 184 | 0.6 |

In the second table the fixes' medians lie within the ranges of 0.4.0, or below. No run had a refusal.

## The method for single fixes

The rest of this page has shorter runs, each of which sustained the rate. Their warm-up is shorter than the 32 s above, so their CPU is higher.

```sh
./clickledger prime
./clickledger bench --cores 0-9 --generator-cores 10-21 --uneven --seed $((RANDOM + 1)) --check 300 --rate 250000 --warm-up 20s --duration 10s
```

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
The machine's cores waited 9.9 s in all for the host's in the run with seed 24043, 1.9 s in that with seed 25570, and under 1.5 s in the other runs of this method, unless their section says otherwise.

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
A second comparison, on another machine, did not show it:

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 32197 | 13.53 | 5.90 | 13.96 | 25.65 | 11.17 |
| fix | 19552 | 14.42 | 6.00 | 12.62 | 24.48 | 10.16 |
| parent | 6800 | 16.41 | 6.60 | 15.54 | 37.02 | 9.97 |
| fix | 8339 | 14.04 | 5.73 | 13.55 | 28.05 | 10.70 |
| parent | 17869 | 13.82 | 6.04 | 12.92 | 21.46 | 10.54 |
| fix | 16574 | 15.24 | 6.07 | 13.63 | 20.10 | 10.34 |

The fix's medians, 14.42 µs against 13.82 and a p99 of 13.55 ms, lie within the parent's ranges.

## Passing the voters' marks on: b5209fff against its parent, 6edb6f3b

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 18512 | 16.13 | 6.43 | 14.86 | 19.92 | 10.64 |
| fix | 22757 | 13.70 | 5.93 | 13.34 | 19.82 | 7.93 |
| parent | 1105 | 15.95 | 6.32 | 14.04 | 18.67 | 10.29 |
| fix | 31019 | 14.55 | 6.24 | 13.61 | 19.61 | 9.13 |
| parent | 12972 | 15.71 | 6.14 | 13.41 | 18.22 | 11.14 |
| fix | 14902 | 12.64 | 5.61 | 12.02 | 18.24 | 10.95 |

No cost is shown. The cores waited 5.3 s in the first run. Every run of the fix took less CPU than any of the parent, by 14% in the medians, though the fix was not meant to save any.
So a difference of that size between two builds, such as 960c49a9's above, proves little.

## Stepping the time only on every click shard: b9967963 against its parent, eab4b476

| commit | seed | CPU, µs an attempt | p50, ms | p99, ms | p99.9, ms | read p99, ms |
|---|---|---|---|---|---|---|
| parent | 20512 | 14.31 | 6.02 | 13.42 | 26.22 | 9.41 |
| fix | 27389 | 14.20 | 5.83 | 13.15 | 21.92 | 9.20 |
| parent | 19865 | 13.04 | 5.79 | 13.06 | 21.26 | 9.72 |
| fix | 2198 | 13.72 | 5.78 | 12.03 | 26.59 | 7.75 |
| parent | 996 | 13.67 | 5.99 | 12.76 | 18.05 | 8.99 |
| fix | 26763 | 15.27 | 6.14 | 13.02 | 18.21 | 9.92 |

The fix's medians, 14.20 µs against 13.67 and a p99 of 13.02 ms, lie within the parent's ranges, so no cost is shown.

## Two later fixes against their parents

These ran at 250,000 a second, with a new seed each, a warm-up of 24 s and 12 s of measurement.

| fix | | CPU, µs an attempt | p99, ms | wait, s |
|---|---|---|---|---|
| Asking before a token is called wrong: one more SHA-256 a request | Its parent, ac04cfbf | 14.54, 13.89, 11.40 | 18.6, 13.9, 12.0 | 2.4, 3.9, 1.4 |
| | 15797e98 | 16.27, 15.97, 10.84 | 15.0, 13.9, 10.8 | 6.5, 1.0, 0.1 |
| Rejecting a currency that is spelt out | Its parent, dbde1d3d | 10.52, 11.96, 10.25 | 11.3, 11.9, 11.2 | 0.1, 0.1, 0.1 |
| | a2a59eb0 | 10.32, 11.51, 12.67 | 10.8, 11.9, 12.5 | 0.0, 0.1, 0.2 |

**The first fix's median CPU is 15% higher, and above its parent's range.** But it also has the lowest run, and both fell as the host grew quiet. One hash for each hundred clicks can't explain 2 µs an attempt.
The second's median is 9% higher, and within its parent's range. The generator's clicks have no unknown field, so they hardly reach its code.

## Not timed

A comparison takes eight to twenty minutes, and time ran out before these:

- Any other fix against its own parent. They are timed only together, in the release. Among them are 7991c80f, 7ec7c39a, 42048652, 83b8f733, 556ea08f, 05fd0396, ecd296e9, 3ec03b38, 29a888cf, f6576990, a791abdb, fe983c38 and 064c1621.
- Each case on commits after the last that its heading names.
- The manual's other cases, and anything on separate machines. Those figures are of 0.4.0.
- Most cases that the fixes are for: no run has a gap in time, a reboot, a resend or a stuck id.
