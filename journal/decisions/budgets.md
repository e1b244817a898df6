# Budgets and fair shares

2027-01-06. All timings are from three local nodes with 1 GB heaps, on a shared 32-core VM at a load average of 20 to 70. They show orders of magnitude, not speed.

## The problem

In 0.2.0 one advertiser could end nodes or starve everyone else.

| one caller | 0.2.0 | why |
|---|---|---|
| 25 million clicks, each with a new ad | Every node died at the cut, and at each restart | The invoicer and the ranking held a sum for each ad |
| 400 explanations of a viral `fraud` entry | Two nodes died | Each held all of the window's clicks |
| 200 explanations of an entry of 770,000 clicks | Watermarks were 44 s old | They ran on the threads that publish |
| 150 full pages, not read | 67% of other reads failed | One budget for all tokens, charged only after an answer was made |
| 240 connections with full requests, 512m heap | A node died | See below |

## Ads in order of id, in bounded memory

A run is sorted by advertiser, hour and ad, so an ad's total needs every hour of every run.

| option | trouble | built |
|---|---|---|
| Spill sums to temporary files | Needs disk just when `disk.reserve` may be reached, and a new kind of file | no |
| Passes over ranges of ad ids, each in memory | By our estimate 45 s for 25 million ads in 360 run-hours, since each hour is merged into the range's sums | no |
| A merge with an open cursor for each run and hour | Up to 80 KB a cursor, and 60 days have thousands | no |
| **That merge, with one fixed buffer that each stretch refills by a seek** | Slower for each row as stretches get many | yes |

Ordinary advertisers keep the path in memory: 400,000 small ones would each pay a seek for every hour. The tests' tiny limits send every advertiser with over four ads down the other path.

The top ads of 25 million took 8 s, which is longer than a read's timeout. We first thought of letting the router's retries poll, but each retry sees a newer publish and would start over.
So the shard answers "not yet" with a cursor that fixes the publish. That also gives cancellation for nothing: a ranking that nobody polls stops.

## Whose turn it is

| option | trouble | built |
|---|---|---|
| Turns by advertiser, which every request names already | Finance waits behind the advertiser that it is looking into, and a staff token gets a share for each advertiser | no |
| A gateway's window for each token, shrunk by slow answers | A shard that is down would throttle a token's reads of all others | no |
| A fixed quarter of the answers' memory for each token | Four tokens take all | no |
| **Reserve the answer's memory before the read, up to half of what is left; name the token to the shard, which takes turns** | One more wrapper on the wire | yes |

A share that follows the free memory leaves room for the next token, however many are greedy. A token's excess waits for up to 5 s and is then refused, since a burst from one dashboard is normal.

A closed connection can't be told from one that has only ended its input, and 0.2.0 answers those. So such a client counts as gone after a second.

At the limit on connections, refusing the newcomer lets idle ones keep everyone out for five minutes. We close an old one of the token that has most.

## The 512m heap: a wrong guess

We expected unaccounted request bodies. With short rows 240 connections did no harm; with 128-byte sources two of three nodes died within seconds. Bodies were within their budget, but each of three
click replicas could hold four segments of 64 MiB. The leader now rolls a segment at a quarter of its replica's budget, and nothing else had to change.

## Explanations

The gateway drives steps of at most 20,000 attempts or 5,000 verdicts. Sums need no click's row, since an id's history has the click's figures. Only listed causes read their rows, and from the archive once
the index has dropped them. Keeping the index longer instead would have taken 182 days for 62: a void reaches back 60, and its retraction 60 more.

The property test had checked only entries of clicks under 60 days old. Widened to all entries under 62 days, it failed on 3 of 40 seeds: voids by 0.2.0's rules don't say which click they met. Those now search the archive too.

## Results

| one caller | its own answers | another token |
|---|---|---|
| 25 million ads: loading, top ads, 30 ranges at once, the seal (38 s, exact), all lines as CSV | all right | no failure; slowest read 0.4 s, watermark within 0.8 s |
| 16 million ads: `export` and `verify` | verified, in 243 s | no failure; 0.1 s, 0.2 s |
| 150 full pages, not read | | no failure; 0.03 s, 0.1 s |
| 200 explanations of 507,000 clicks, then 200 as CSV | 56 answered, the rest 429 | no failure; 0.3 s, 0.4 s |
| 400 of a `fraud` entry of 170,000 voids, then 400 as CSV | 44 answered, the rest 429 | no failure; 0.04 s, 0.3 s |
| 240 connections with full requests, 512m, three kinds of rows | 200 or 429 | no node ended |

Still growing with the data, though in bounded memory and a token's own turns: a page of an entry's causes sums them all, a page past each 150,000 top ads scans all ads again, and one ledger read that has started
runs to its end, which is at worst a scan of the runs that it selects.
