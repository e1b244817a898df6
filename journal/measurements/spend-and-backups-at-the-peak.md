# Spend and backups at the peak

Neither had been timed at 250,000 attempts a second. [beside_the_peak.py](../experiments/beside_the_peak.py) ran commit 81d54fb2 on a 32-core AMD EPYC virtual machine:
three nodes on 10 cores, the generator on 8, and the readers or MinIO on 8 more. All shared one disk. The order was spend, plain, backup, spend, plain, backup, spend.
Each confirmed the full rate, and was exact in a sample of 300 advertisers.

## Spend

`spend 25 25` follows the day throughout. Halfway through the 25 measured seconds it runs `periods`, and then `spend`. Their times include the JVM's start.

| | runs | target |
|---|---|---|
| The follower's greatest age, just before a call returns, s | 3.1, 3.2, 3.3 | 5: met |
| `periods`, s | 2.7, 1.9, 1.8 | |
| A snapshot of 0.87 to 0.96 million rows, s | 6.1, 4.7, 4.3 | 10 for 3 million ads: not shown, and missed at this pace |
| Ads whose followed clicks or cost differ from the feed's sums at the end, of 980,000 | 0, 0, 0 | met |
| The running total equals the feed's sum | Each time | met |
| p99 of confirmations, ms | 13.8, 13.1, 13.5 | No cost: **missed** |
| CPU an attempt, µs | 11.3, 11.8, 11.1 | |

With no readers, p99 was 11.2 ms in the two longer runs below. `plain 25 25` ran only on another machine of the same kind: 11.4, 11.9 and 10.5 ms, at 10.7, 11.5 and 9.4 µs.
So the three readers together add about 2 ms. The runs don't tell the follower's own share.

On that other machine the follower didn't compile in any of three runs, since the default Java was too old. `periods` took 2.3, 2.0 and 1.9 s there, and the snapshot 6.8, 5.2 and 5.1 s.

## Backups

`plain 18 90` against `backup 18 90`, with MinIO on loopback and the default interval of 90 s. There are only two pairs.

| | without | with | target |
|---|---|---|---|
| CPU an attempt, µs | 9.70, 8.80 | 10.42, 9.77 | Under 5% more: **missed**, at 7 and 11% |
| p99, ms | 11.24, 11.19 | 12.11, 12.39 | Under 5% more: **missed**, at 8 and 11% |
| The newest snapshot's age when the load ended, s | | 107, 107 | 120: **not shown** |

- The first backup was nearly empty, and took 5 s. The second was due at 91 s and had 1 GB to copy. **Its snapshot had not appeared when the load ended at 108 s.** The guess that it would take 10 s was wrong.
- While it ran, the nodes took about 15 core-seconds more, which is 7% of an interval's CPU. That supports the pairs, although the plain runs differ by 10% between themselves.
- It was the process's first large backup, so its cost includes compiling. `backup 120 270` would tell the settled cost and the greatest age.
