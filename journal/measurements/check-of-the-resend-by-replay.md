# An independent check of the resend by replay

A model made it, on three real nodes with a manual clock. [The scripts](../experiments/check-of-the-resend) run from the root of a checkout.
*First* is the replay alone, and *second* is the version that also keeps lost retries and compares what a click bills.
The keeping of retries has since been undone. [A later check](check-of-the-last-resend.md) ran that third version.

## Random stories

Each run has 4,000 ids, whose rows come before the loss, within it, and in the winning history. Their counts are compared with those of a cluster that lost nothing.

| code | seed | ids listed | unlisted, wrong count | unlisted, other advertiser |
|---|---|---|---|---|
| Before the replay | 703 | 402 | 112 | 123 |
| First | 701 | 453 | 1 | 101 |
| First, with rows written by 0.4.0, resent beside two such nodes and again after growth | 702 | 440 | 1 | 75 |
| Second | 703 | 591 | 1 | 0 |

Each of the three wrong counts has a `retract_if_found` that missed. In two the miss was in the lost history, and is no row that could be resent. In the third it missed the lost void, and the void was then sent again.
Repeats of the resend, at once and a day later, added no wrong count under either version.

## Other runs

- First: 550,200 lost rows, with retries, voids, retractions and backfills. The node that led and had the rows was killed during the resend. A repeat took 35 s on busy cores, listed nothing, and gave the exact 601,250 clicks.
- First: a lost retry was dropped as known, and its repeat after the resend was billed, or a later void missed. 7 clicks were billed for 3, and 3 with no loss. The code before the replay also billed 7, but listed two of the four ids. [The repeat is still billed](../bugs/replicas/2027-01-10-repeat-of-a-listed-retry.md).
- Second: [an unchanged retry hides a later click, or is listed](../bugs/replicas/2027-01-10-resend-of-an-unchanged-retry.md).

## The changed tests

They were read, not run.

| test | verdict |
|---|---|
| `OrphanScannerTest`, `VerdictRequestsTest`, `HandOverTest`, `RuleLifeTest` | As strict: a new request, and the same assertions |
| `DoubtfulRowsTest` | Weaker in the first version, which no longer wanted a retry listed. The second restores that, and is stricter on the void |
| `ResentRowsTest` | Weaker in the first version in the same way, in two cases. The second restores them. `twoClicksThatWouldBecomeOneAreListed` now expects neither click billed, where one was: as exact, but more is left to the operator |
| `SplitHistoryTest`, in the second version | As strict on billing. It no longer shows that split folders are deleted after a clean resend |

## Leads not tried

- A resend in bulk, or beside 0.4.0, with the second version. Rows on a 0.4.0 node, or a 0.4.0 leader for certain.
- Growth within the lost history. It needs all three nodes, so this way of losing history can't make it.
- Two losses in a row, many ids of nearly 1,000 rows, thousands of voids for clicks that are weeks old, and rules.
