# Dashboard reads under load, and the other interfaces

## The problem

At 5,000 reads a second beside 250,000 attempts, the read p99 was 386 ms against a target of 50, and the confirmation p99 rose tenfold for no known reason.

## The cause

We had suspected the ranking of the advertiser with 250,000 ads, or reads queueing in front of writes. It was neither. The slow seconds came with each segment roll, and the
collector's log showed why: every pause over 25 ms (they reached 54) was nearly all *system* time. `bench` started its nodes without touching the heap first, and on a virtual
machine a first touch is dear. Reads made about two fifths of all allocation, which pushed the collector into fresh pages. Nodes from `init` touched theirs at the start, so this part
was the benchmark's own.

The other part was that a read cost about 500 µs of CPU, and finding the figures was the smaller share of it. The rest went to rebuilding 60 records from CBOR by reflection, formatting 120
times, and waking threads. The first two ran on the thread that also carries replication.

| `--rate 250000 --reads 5000 --huge-advertiser 0.2`, 10 cores, one run each | read p99, ms | cores: between nodes, queries, collector |
|---|---|---|
| 0.1.0, twice | 208 and 110 | 1.44, 0.91, 0.16 and 1.37, 0.74, 0.16 |
| A touched heap, packed pages, remembered times, shared answers | 37 | 1.04, 0.24, 0.02 |

The second row also has the transport's own changes of that hour, and a profiler was attached during half of each run.

Over history (`--rate 150000 --reads 5000 --huge-advertiser 0.2 --history 12000000 --history-rate 500000`, on 16 busy cores) the read p99 was 15 ms and the
confirmation p99 17 ms, with exact totals. That history spans 23 hours, but has under a hundredth of a full-size day's clicks.

Answers are shared only between equal requests on one view, after the read barrier, so they are as new as any other. Reading from followers would spread the work, but needs the same
barrier and one more message, and was not built.

## Top ads

The console asks for top ads `as_of` the watermark of its chart. That path skipped the kept rankings, so **every refresh of a huge advertiser's dashboard ranked all its ads again**. The
load generator doesn't use `as_of`, which is why no benchmark showed it.

| option for a range that nobody has asked for | trouble | built |
|---|---|---|
| Sums by ad for a whole run or day | A new file format, and by our estimate only 2.5 times fewer rows for a day. An end within an hour still reads that hour's entries | no |
| Keep each hour's dearest ads, and stop when the rest can't matter | Needs skew and a small page; flat costs still read everything | no |
| A table of ads by hours in memory | 150 MB an advertiser, and the first read is as slow | no |
| **Start from the nearest kept ranking; share a fresh one among four threads** | The very first is still slow | yes |

`LedgerBenchmark DIR read 16000`: a day of 109 million entries, half of them one advertiser's with 250,000 ads. Median CPU ms, on one thread.

| top ads of that advertiser | before | now |
|---|---|---|
| No ranking is kept | 400 | 360, which four threads share |
| The range has moved by an hour | 397 | 25 |
| It has moved by some minutes | 430 | 76 |
| The next publish | 6 | 8 |

So the first request after a start or a change of leader still misses 50 ms, and a week's range costs seven times a day's.

## The other interfaces

[interfaces.py](../experiments/interfaces.py) has the commands. Three nodes held a sealed day of 15.6 million attempts, 400,000 advertisers and one with 250,000 ads, on 16 cores at a load
average of about 40. Times are from one client, in ms: the median of five, or of the pages.

| request | first timing | now | after a week |
|---|---|---|---|
| All 250,000 top ads, a page of 10,000 | 106 | 8 | 11 |
| The same as CSV | 3,295 | 264 | 287 |
| The ledger, a page of 10,000 | 28 | 19 | 27 |
| The feed, a page of 10,000 | 27 | 17 | |
| A printed invoice of 250,000 lines | 1,307 | 696 | |
| 400,000 invoices as CSV; as NDJSON | 616; 1,044 | 587; 1,023 | |
| All lines (173 MB) as CSV; as NDJSON | 2,746; 5,427 | 2,555; 3,935 | |
| A small entry's causes | 10 | 6 | 6 |
| Those of an entry of 40,000 clicks | 92 | 29 | 23 |
| Those of a `fraud` entry of 207 voids | 145 | 51 | 40 |
| A click's story; its entries and invoice | 4; 8 | 5; 7 | 4; 6 |
| A small ad's raw clicks of the day, a page | 258 | 183 | 155 |

The first column already has packed pages. The worst was paging through top ads, which ordered all earlier places again for each page. Printing made a new number format for each figure.
The gains in causes and raw clicks are not from these changes: the archive was rewritten meanwhile, and the machine was less busy. `clickledger feed` wrote 170,000 entries a second, against 53,000 before on a busier machine.

Raw clicks are a scan of the archive, so a full-size day would take about a minute of pages, by extrapolation. A `fraud` entry searches every segment between its clicks and its verdicts,
which was not timed on a full-size day.

## Toward 10,000 reads a core

That is 100 µs a read, and was missed. A profile of three nodes, at about 300 µs a read of any advertiser's hour, gave a third to the runs. The rest was flat: HTTP, the hop to the leader, and waking four kinds of threads.

Half of the runs' reading went to roll-ups that a small advertiser can't have. A read now looks at the entries first, whose index shows whether the hour is large. A run of one publish keeps a bit for each of its advertisers.

| `LedgerBenchmark DIR read 3000`, median CPU µs, old and new side by side on a busy machine | before | now |
|---|---|---|
| Any ad, the last hour | 63, 60 | 46, 40 |
| Any ad, a day | 86, 85 | 54, 55 |

Over HTTP there is one run each, on four shared cores that lost up to a sixth to their host, beside 20,000 clicks a second: 2,230 reads a second before, and 3,250 now. The CPU a read was too noisy to state.
Not built: a cache of page indexes, worth about 5% by the profile, and packed requests in place of CBOR, about 4%.
