# The newest snapshot's age at the peak

Measured on 2027-01-10, with three nodes, MinIO on loopback and no fault. The age is the present time less the greatest
`clickledger_backup_complete_through_seconds` of any node, read about every second.

## Ten minutes

Commit 7c5774af had the default backup settings, `memory.heap=2g` and `memory.ids=700m`. The nodes, MinIO and this load shared eight cores:

```sh
clickledger load --rate 250000 --uneven --check 300 --warm-up 20s --duration 580s
```

It held the rate, and **the greatest age was 106 s**, under the target of 120. That is one run of a young cluster, with a bucket on the same disk.
Light other work shared the machine. The run was ended at 594 s, with 145 million attempts confirmed, since it had filled its 24 GB of disk. So the totals were not checked.

| snapshot of, s | 95 | 185 | 275 | 366 | 457 | 546 |
|---|---|---|---|---|---|---|
| Seen at, s | 105 | 194 | 283 | 374 | 466 | 557 |
| The last one's age by then, s | 106 | 98 | 98 | 99 | 100 | 100 |

Each backup added about 0.9 GB to the bucket. The p99 of confirmations, for each 5 s after the warm-up, was from 8 to 108 ms.

## The same on starved cores

In an earlier try the test suite ran on the same cores and disk, and the 32-core machine's load average was 78 to 148. **The cores did not hold the rate, and the run did not last ten minutes.**
It confirmed 83.8 million attempts in 400 s, or 209,000 a second, and the p99 of confirmations grew to 75 s. Then the generator gave up on an item that was still refused with 429, so the totals were not checked.

| snapshot of | seen at | the last one's age by then |
|---|---|---|
| 5 s | 8 s | 15 s |
| 100 s | 108 s | 103 s |
| The next | Not by 452 s | **351 s** |

The third backup never stood still: from 170 s on the bucket grew by 9 MB a second, to 3.4 GB. The second had copied 830 MB within one 15 s between two looks.
This run was not traced. In a later one, [each move of the lead ended the backup](../bugs/backups/2027-01-10-each-move-of-the-lead-ends-a-backup.md). Also, by the code, a backup first copies the files of the existing checkpoints and then those of new ones,
so a copy that is no faster than the clicks arrive gives no snapshot for long.

## Against 0.4.0

[Two pairs on shared cores](check-of-the-changed-tests.md#the-newest-snapshots-age-with-no-wait) had seen greater ages than 0.4.0's.
So the two alternated on a 32-core AMD EPYC virtual machine that ran nothing else, with `--set backup.interval=10s` added to [beside_the_peak.py](../experiments/beside_the_peak.py):

```sh
LAYOUT='0-3 10-17 18-25' python3 journal/experiments/beside_the_peak.py backup 15 55
```

The nodes had four cores, which were full for the first 20 to 30 s, and then 55 to 90% busy. Each run confirmed 250,000 attempts a second, and was exact in a sample of 300 advertisers.

| commit | the age before each new snapshot, s | CPU, µs an attempt | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.4.0 | 21, 23, 21, 23, 23 | 12.28 | 7.14 | 49.8 |
| 7c5774af | 28, 30, 21, 21 | 13.70 | 10.72 | 101.8 |
| 0.4.0 | 25, 25, 19, 22 | 12.16 | 7.14 | 64.1 |
| 7c5774af | 22, 23, 19, 23, 23 | 12.35 | 7.30 | 47.9 |
| 0.4.0 | 23, 24, 20, 23, 22 | 13.00 | 8.00 | 47.1 |
| 7c5774af | 23, 22, 19, 22, 23 | 12.28 | 7.37 | 56.1 |

The median greatest age is 23 s against 0.4.0's 24 s, so no regression is shown. The run with 30 s also had its cores full for longest.
These runs are short, and don't compare the two under lasting overload, where the first of the earlier pairs ran.
