# The figures of release 0.5.0

**We do not pass ClickHouse, and the top rate shows no gain over 0.4.1.** The Java client's attempts take less CPU and 42% fewer bytes of network. Its latency is higher, and past the top rate it does worse.

| three nodes on 10 cores | target | 0.4.1 | 0.5.0 | what stands in the way |
|---|---|---|---|---|
| Java client, saturated, over ClickHouse | Above 1 | 0.60, 0.72, 0.83 | **0.82, 0.68, 0.62** | The disk, first: [in memory](#the-third-sitting-the-same-with-the-data-in-memory) it took 4.8 to 5.3 million. Where we fell behind, a write took 2 to 5 ms and not 0.4, with about three cores idle. The first run took all that it was offered, on 8.2 cores. By CPU alone the top would be about 5 million, still no more than ClickHouse's |
| Its CPU an attempt, µs | 1.5 | 2.81, 2.16, 2.24 | **1.97, 1.85, 2.14** | A tenth is the compilers. The rest is [nine flat stages](../decisions/click-path-of-0.5.0.md#the-stages) |
| Its rate within a p99 of 50 ms, million/s | 4 | 2.5, 2.5, 3 | **2, 2.5, 2.5** (the last at 50) | The p50 is 25 to 29 ms at 3 million, with three cores idle. The beat of 10 ms and the larger batches are the suspects, since the p50 is 4 to 5 ms above 0.4.1's even at 250,000. They were not timed apart |
| JSON within 50 ms, million/s | 2.8 | 2.8, 1.8†, 2.5 | 2.8, under 1.8†, 2.8 | Met on a quiet host, barely: 48 and 47 ms, for 5 s, with about 50 million ids. That is 280,000 a core. No higher rate was tried, and 0.4.1 is about as good |
| Bytes an attempt at 3 million: sent; written | 130; 160 | 319 to 322; 249 to 261 | **184 to 187; 252 to 255** | The archive's two copies. [Writing once](../decisions/write-each-click-once.md) was not landed |
| Cores at 250,000/s, Java client | 1.5 | 2.40, 2.34, 1.93 | **2.24, 2.70, 2.11** | The compilers, on nodes 20 s old. Without them 1.39, 1.57, 1.39 (0.4.1: 1.58, 1.59, 1.35). JSON without them: 1.84, 2.33†, 1.56 (1.88, 2.97†, 1.96) |
| 3,000 small senders on thirty machines, p99 | 75 ms | | 41, 49, **689** | [Full disks](thirty-machines-0.5.0.md) in the third run |

† marks a contended host. For 0.4.1's second run of JSON that is a guess, from its round's wait of 26 s and its CPU.

## Method

Each sitting had a new 32-core AMD EPYC virtual machine with one disk, which was synced before each run. The builds were primed, but for the baseline, which can't be. Each has its own generator.
0.5.0 is f76f9973 in the first sitting and a4553cce in the second, with the same product code. 0.4.1 is 732b362d, and the baseline 17506a5. **Every run with a result was exact:** ours in 300 advertisers, and ClickHouse's in all.

[`compare.py`](../experiments/click-path/compare.py) fixes the generator's heap at 8% of the memory. Rates, CPU and bytes leave out a step's first and last second, and latencies don't.
The steps are short, and the recount took no CPU in them but once. So these are rates of a peak on a young cluster.

```sh
compare.py patch && ./clickledger prime
compare.py client 0.6:16w,0.25:2w,0.25:7,1.5:5,2:5,2.5:5,3:5,4.2:12 --routing --threads 4
compare.py json 0.6:16w,0.25:2w,0.25:7,1:2w,1.8:5,2.2:5,2.5:5,2.8:5 --threads 4
CORES=0-9 GENERATOR=10-15 compare.py long 0.6:16w,1:2w,1:8 --routing --threads 3 --ids long &
CORES=16-25 GENERATOR=26-31 PORT=7500 compare.py flat 0.6:16w,1:2w,1:8 --routing --threads 3 --viral 0 --skew 0

compare.py overload 0.6:18w,2.5:6w,5:2w,5:13,5:10 --routing --threads 4                   # the first sitting
compare.py json-top 0.6:18w,2:6w,3.6:2w,3.6:12 --threads 4
./clickledger bench --cores 0-9 --generator-cores 10-27 --check 300 --rate 2000000 --warm-up 30s --duration 12s   # the baseline
```

ClickHouse had three copies, native blocks from requests of 5,000, a beat of 70 ms, inserts of 120,000 rows and unsynced merges, for 8 + 15 s. Its driver is not in this repository.

## The second sitting: the comparison

The cores waited for the host's for 1, 26 and 8 s in 0.4.1's rounds, and for 1, 428 and 1 s in the others. Most of the 428 came after ClickHouse's run, by the time stolen in each step.
Cells are p50 / p99 in ms, and then cores.

| million/s | 0.4.1 | 0.5.0 |
|---|---|---|
| Client, 0.25 | 8/13, 7/13, 7/13; 2.40, 2.34, 1.93 | 12/20, 12/20, 12/19; 2.24, 2.70, 2.11 |
| 1.5 | 10/21, 10/20, 8/18; 5.48, 4.82, 5.04 | 15/26, 15/26, 16/30; 4.56, 4.82, 5.01 |
| 2 | 17/40, 14/31, 12/28; 7.50, 5.98, 6.25 | 18/40, 18/39, 19/45; 5.83, 5.53, 6.15 |
| 2.5 | 22/49, 20/47, 17/37; 7.09, 5.73, 5.71 | 22/56, 20/46, 20/50; 5.21, 4.61, 4.88 |
| 3 | 28/73, 28/61, 19/43; 9.19, 8.91, 6.64 | 29/63, 25/58, 28/65; 7.10, 6.71, 6.85 |
| 4.2 | 1327/9200, 45/350, 181/1284; 8.66, 8.95, 9.08 | 43/239, 58/1860, 321/9716; 8.22, 7.31, 6.48 |
| Confirmed of that; ms a write | 3.08, 4.15, 4.05; 2.7, 1.0, 1.1 | 4.18, 3.95, 3.03; 0.8, 2.1, 4.6 |
| JSON, 0.25 | 6/10, 7/16†, 6/11; 2.58, 4.44, 2.68 | 10/17, 12/25†, 9/16; 2.71, 3.43, 2.44 |
| 1.8 | 15/27, 21/42†, 16/31; 6.20, 8.17, 6.45 | 16/31, 82/275†, 16/34; 6.21, 7.95, 6.36 |
| 2.2 | 17/32, 26/413†, 17/30; 6.27, 9.16, 6.43 | 19/38, 193/684†, 16/30; 7.58, 8.42, 6.23 |
| 2.5 | 19/50, 513/899†, 19/46; 7.08, 9.35, 6.95 | 20/43, 1314/2838†, 19/38; 7.58, 8.17, 6.71 |
| 2.8 | 20/39, 250/454†, 22/52; 7.40, 9.27, 8.19 | 23/48, 2877/5366†, 20/47; 8.13, 8.16, 8.16 |
| Long ids, 1 | 16/39, 15/30, 24/126; 6.80, 5.52, 6.44 | 23/69, 7938/15196†, 29/162; 5.08, 8.05, 5.30 |
| Flat, 1 | 13/42, 13/29, 20/99; 7.05, 5.62, 6.69 | 16/54, 139/551†, 19/100; 5.18, 8.26, 5.16 |

In their contended runs, 0.5.0 confirmed 2.22 of JSON's 2.8 million and 0.26 million long ids, and 0.4.1 2.66 of the 2.8. Freshness stayed within 15 s but for those long ids, and no read failed.
The generator's pauses in a whole run of the client were under 0.3 s in all. Long ids and flat traffic show the same as the default: less CPU, and a higher p99.

ClickHouse, offered 6 million, confirmed 5.11, 5.79 and 4.86, at 1.95, 1.72 and 2.02 µs, and its gateway took 0.2 more. Its p99 was 4.7, 1.1 and 5.4 s. It left 641 to 730 parts unmerged, and its counts were up to 31 s old.

## The first sitting: past the top

The cores waited 574, 5 and 0 s in the rounds of the baseline and 0.4.1, and 24, 1 and 1 s in those of 0.5.0.

| offered, million/s | confirmed | µs | cores | ms a write |
|---|---|---|---|---|
| 0.5.0, client, 5, for 13 s | 1.90, 3.32, 2.75 | 3.92, 2.82, 2.89 | 7.5, 9.4, 7.9 | 1.9, 1.5, 2.4 |
| The next 10 s | 1.92, 2.02, 1.35 | 4.16, 2.76, 6.30 | 8.0, 5.6, 8.5 | 1.5, 4.6, 3.8 |
| 0.4.1, the same | 0.69†, 3.79, 3.09 | 10.86, 2.55, 3.15 | 7.5, 9.7, 9.7 | 1.7, 1.0, 0.9 |
| The next 10 s | 0.67†, 3.33, 3.15 | 11.04, 2.52, 2.45 | 7.4, 8.4, 7.7 | 2.0, 3.7, 4.9 |
| 0.5.0, JSON, 3.6 | 3.49, 3.61, 3.52, with a p99 of 1.9, 0.4 and 1.0 s | 2.72, 2.61, 2.67 | 9.5, 9.4, 9.4 | 0.8, 1.4, 1.8 |
| The baseline, JSON, 2 | 0.49†, 1.18, 0.79 | 15.36, 8.02, 8.54 | | |

**Under a standing backlog from the Java client, 0.5.0 confirmed less than 0.4.1 in both quiet rounds, and less than it does as JSON.** Two of its runs had whole seconds with nothing confirmed.
In the last window the recount took 24% of the CPU, since idle cores let it begin. The rest was not traced: the slow disk, the packed path and the generator's pauses, which weren't logged here, are all possible.

## The third sitting: the same with the data in memory

The first sitting's plan for the client ran again on tmpfs, at 5008af9d, alternately, on a quiet host. All six runs were exact.

| offered 5 million/s | 0.4.1 | 0.5.0 |
|---|---|---|
| Confirmed in 13 s, million/s | 2.94, 3.43, 4.42 | **4.75, 4.85, 4.85** |
| In the next 10 s | 3.69, 3.67, 4.62 | **4.99, 5.25, 5.18** |
| Its CPU an attempt, µs | 2.67, 2.67, 2.11 | 1.94, 1.84, 1.85 |
| Its p99, s | 9.9, 7.9, 3.2 | 1.9, 0.7, 0.5 |

**Without a disk the gap reverses, so the disk is what holds the packed path back.** No pause of the generator passed 79 ms. This is no comparison with ClickHouse, since memory is not durable.
It had no control on a disk, and doesn't say why 0.5.0 bears a slow disk worse than 0.4.1. Hardly any backlog stood here, so a fault under a deep one is still possible.

## What went wrong

- ClickHouse's three runs of the first sitting gave no result, since its checker named a class that had been renamed after the trial. It has its name back. So the baseline and ClickHouse are of different sittings.
- The second sitting offered 4.2 million and not 5, because of the first one's results. That caps the best run, and it is the kinder of the two for us.
- Repeating ClickHouse left time only for steps of 5 s, and none for 25,000 a second.

## A trial of the scripts

At 9f200278, one run each on one 32-core machine, by [`compare.py`](../experiments/click-path/compare.py). All were exact. The generator's heap could still grow, which lengthens its pauses under a backlog.
"Wait" is how long the cores waited for the host's in that run.

| case | wait, s | million/s: p50 / p99, ms |
|---|---|---|
| Java client | 38 | 0.25: 13 / 20; 1.5: 17 / 30; 2: 24 / 47; 2.5: 22 / 54; 3: 55 / 267; 3.5: 75 / 1,192. Offered 5.5, it then confirmed **0.42** |
| Java client, after 48 million attempts | 0.3 | 4: 45 / 1,293, at 1.94 µs. Offered 4.5, 5 and 5.5 for 8 s each, it confirmed 2.47, 1.30 and 2.39 |
| JSON | 64 | 0.25: 10 / 16; 1: 12 / 22; 1.4: 14 / 25; 1.8: 19 / 47; 2.2: 23 / 55; 2.6: 128 / 1,665. Offered 4, it confirmed 1.23 |
| 0.4.1, Java client | 0.2 | 0.25: 7 / 13; 1.5: 9 / 18; 2: 14 / 29; 2.5: 16 / 35. Offered 5.5, it confirmed 2.03 |
| ClickHouse | 34; 0.3 | Offered 5.6, it confirmed 3.66. Offered 6.4, 5.51, at 1.81 µs |
| The baseline | 34 | Offered 2, it confirmed 0.94, at 9.5 µs |

Each of the four clusters fell behind after 75 to 90 million attempts, mostly with idle cores.
