# An independent check of the resend that stores no retry

A model made it in about 40 minutes, at 08dd31eb and 0fad1d49, which have the same resend. It ran three real nodes with a manual clock, on three overloaded cores. Most later runs had only the JVM's first compiler, so times say little.

**The resend by replay is better than the code before it (2e69cd3c), and should stay.** It bills far fewer ids wrongly in silence. Its one new fault ends a node, but loses no row.

## Finds

| find | before the replay |
|---|---|
| [A resend runs out of heap](../bugs/replicas/2027-01-10-resend-fills-the-heap.md) | Held |
| [A resent click or void acts on later rows from its new stamp](../bugs/replicas/2027-01-10-resent-rows-act-from-their-new-stamp.md) | The same |
| [A resend stores a void and drops its retraction](../bugs/replicas/2027-01-10-resend-drops-a-last-retraction.md) | The same |

## Random stories

[stories.py](../experiments/check-of-the-resend/stories.py) ran with 4,000 ids and the hours `[0,1,3,12,20] [22,25] 26`. No plain story was listed, and a repeat on the next day added no wrong count.

| code | seed | ids listed | unlisted, wrong count | unlisted, other advertiser |
|---|---|---|---|---|
| Before the replay | 703 | 715 | 131 | 90 |
| By replay | 703 | 656 | 1 | 0 |
| By replay, with rows of 0.4.0, resent beside two such nodes and again after growth to three shards | 704 | 684 | 2 | 0 |

Two of the three wrong counts are the third find. In the other, a `retract_if_found` missed a lost void, and the void was then sent again.

## Other runs

Each ran once, unless it says otherwise.

| trial | result |
|---|---|
| `stored_retry.py` | Held |
| `retry_after_resend.py` | 7 clicks were billed for 3, as [is known](../bugs/replicas/2027-01-10-repeat-of-a-listed-retry.md) |
| `bulk.py`, with 283,400 lost rows, and the leader killed during the resend | The same command went on, and gave the exact 200,450 clicks |
| 0.4.0 resent 225 rows, of which it called 205 too old. Its node was upgraded, and resent them beside two of 0.4.0 | The exact 235 clicks were billed |
| The scripts of K121 to K123 | Held |
| That of K124 | One run stopped at its own assertion that an ad has just 30 entries, and was not traced. On slow cores one request may be entered in two publishes. A copy that prints the entries held, and so did a second run |
| Their controls | K122 to K124 held. That of K121 stops in its set-up: it confirms the time on a rebooted node, which rightly refuses the token. A copy that asks the other node held |

## The changed tests

They were read, not run.

| test | verdict |
|---|---|
| `OrphanScannerTest`, `VerdictRequestsTest`, `HandOverTest`, `RuleLifeTest` | As strict: a new request, and the same assertions |
| `DoubtfulRowsTest` | Stricter: the list must name the attempt too |
| `ResentRowsTest` | As strict on wrong bills, and one expected failure now passes. **Weaker in two cases,** which expect more to be listed: one billed a click and now bills none, and one lists a row that was known. `rescue` now builds the one request itself, so it doesn't test how a node gathers an id |
| `SplitHistoryTest` | New, and as strict on billing as its first form. It no longer shows that split folders are deleted, and never asserts that the two rows lie in different folders |

## Leads

- On a slow leader the summary misleads. Twice it said "stored 0 rows again" and called rows known that it had just stored. By the code, a request that takes over 2 s is repeated, and only the last answer counts.
- If the node that resends misses one poll, the command prints "stored 0" and exits with 1, while the resend goes on. That showed three times.
- No run met the refusal between releases, since the node that had the rows seems to have led the shard each time.
- By the code, each repeat archives a click that is too old once more, so an operator who charges from the export may charge twice.
- By the code, an id with over 1,000 scattered rows is held whole, and logged row by row.
- Not run: drained replicas, two nodes that resend the same rows, two losses in a row, a real clock but for K121, and the time of a resend into a large shard.
