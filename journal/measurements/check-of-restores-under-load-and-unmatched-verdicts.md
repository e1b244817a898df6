# The check of restores under load, and of unmatched verdicts

An independent check by a model, on real nodes of 8a872738. Two clusters at a time shared six cores, at 300 to about 3,000 rows a second. Each row is one run.

**No run lost a confirmed write, counted a click twice or sealed a wrong total.** No bug was found.

## 114 unmatched verdicts against 115

The seal of [that run](check-of-every-promise-and-passed-marks.md) was presumably right, and its checker wrong. Its record is lost, so that one row can't be shown.

A retraction finds no void that is over 60 days old, though that void still holds its key. If the void is sent again within 24 h, the retraction is not unmatched, as [the rules](../../docs/counting.md) say.
The old checker ended the wait only for a new void. So it counted too many, only in runs of over 60 days, and with no effect on a bill.

Three runs put clicks, backfills, voids and retractions on the rules' borders, to the millisecond, over 125 days. Shards were added just before a midnight or a cut.

| besides | hand-overs | unmatched, by the seals and by the rules | more by the old checker's rule |
|---|---|---|---|
| A restore, offloading | 6 | 8,368 | 112 |
| Berlin's zone, 30 h of grace, 61 faults | 4 | 12,662 | 171 |
| No grace, up to 720 rows an id | 4 | 18,147 | 237 |

Each seal's count and list were equal to the model's. With the old rule, ten seals of the first run seemed too low.

In 83 of those 520 cases the void that followed was rejected for another time or advertiser. That fits "any void with its key", but the rules also say that a rejected void has no effect.

## Recorded histories

The load and the checker are those of [the closing run](check-of-the-closing-run.md), with over 100 rules. The checker caught 31 planted errors, one of them only in a second record. All runs had pauses, cuts, backups and growths, and 36 growths were told to stop.

For a *restore*, all nodes were destroyed under load. The last snapshot was restored, up to 600 of the gap's writes were repeated, and the load, the faults and the growths went on.
Whatever was confirmed before the snapshot's time had to be there.

| nodes | faults | besides | hand-overs | rows |
|---|---|---|---|---|
| 3 to 4 | 18: stops | A restore | 2 | 36,404 |
| 3 to 4 | 59: empty and old disks, reboots, buckets' errors | 103 seals, a restore from a bucket, then offloading | 3 | 114,913 |
| 3 to 4 to 3 | 59: 9 power cuts, 5 of them of all nodes, hung disks | Reused ids, a restore | 1 | 157,794 |
| 3 | 40: 16 full disks, 11 of them on all nodes, kills and power cuts | | 3 | 164,675 |
| 5 to 6 | 56: new machines, an image, drains, buckets' errors | The real clock, a restore from a bucket | 3 | 210,158 |
| 3 to 4 | 36: stops, empty disks, 19 spells of buckets' errors | Offloading under load, reused ids, a restore from a bucket (1) | 2 | 101,149 |
| 3 | 76: 5 attempts at a fork, images, a bare majority | (2) | 4 | 129,004 |
| 3 to 4 to 3 | 58: power cuts, hung, full and empty disks, drains | A restore | 3 | 706,364 |
| 3 | 51: `nodes trust`, reboots of all, old disks on all, new machines | Reused ids | 3 | 80,008 |

1. The checker flagged two rules, since the rig had used its random numbers twice. With the verdicts' tags told apart, one was left: the rig had given one `Idempotency-Key` to two rules with other terms.
2. The checker flagged a 400, which the rig got for `trust` with no `run`. The last run mended that.

## Writes with no answer within 5 s

These are of all twelve runs. A backfill has 16 s.

| what happened | writes |
|---|---|
| Answered in time | 55,213 |
| No connection, since the node was down or starting | 12,186 |
| A kept connection to the node's earlier process closed at once | 959 |
| Its node was stopped | 860 |
| Its node was paused | 16 |
| **Late with no such cause** | **0** |

## Leads left

- While about 56 empty days were sealed in a row, a continuous backup gave up with "a period was sealed meanwhile". A cluster that catches up on its seals may so take no snapshot. It was seen once.
- Twice a recount logged a stack trace, since its replica had just left the node. The days were sealed all the same.
- Not tried: the peak rate, wrong clocks, upgrades, lost history, and a fault that is aimed between a hand-over's fence and its opening.
