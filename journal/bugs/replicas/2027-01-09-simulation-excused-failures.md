# The simulation excused some failures, and could not see others

**Found by** the independent review of what 0.4.0 admits, made by a model.

| it was | it is |
|---|---|
| One word of an operator waived the check of what is set aside, for the whole run | `SetAsideAudit` judges each item. It must be a log's last write, or one that damage hides, whose term is from before a word that ended a doubt. One that can't be read needs a bad disk on its node |
| As soon as one shard might need a word, every node in doubt got one, which also freed shards that should have resumed by themselves | `TrustingOperator` waits until every leaderless shard has needed it, by the stated rule, for 3 s. A voter that has yet to open its log, or whose node answers for it, is no reason |
| The test of a forgotten node id supplied that id itself | `ShutOutTest` loses the history on real nodes, and `nodes add` must skip the id unaided. It fails if the command doesn't note the id. The simulation's test stays, under a name that says what it shows |
| An attempt could be put off for a search if any verdict on its id had ever been sent | It takes a backfill, and a void of that id that is under way or pending. No run that counted such answers had one, so this check is untried |
| Nothing looked at the status or the disks at the end | `HealedAudit` runs the real survey and diagnosis on every node, and then accounts for every replica and path |

## What it finds with a fix taken out

Each is `GrowthTest`, from seed 0.

| fix | schedules that fail | by |
|---|---|---|
| K91 | 4 of 4 | A needless consent stays on a node that is cut off. `GrowthOperator` gives it after the audit: old code deletes it once all replicas serve, so no check of a healed cluster alone would see it |
| K102 | 9 of 12 | The growth never ends, under the shrunk limit of an entry |
| K125 | 2 of 40 | `NOTHING_IS_LEFT_OVER`: the log of a shard that doesn't exist |
| K126 | 11 of 12 | `not a file name: .work` |

## What it found

About 590 schedules of `GrowthTest`, 300 new ones of `SimulationTest`, 900 of consensus and 150 of membership found three small bugs, with the other tests that audit a schedule:
[a damaged log with no reason](2027-01-09-damaged-log-listed-with-no-reason.md), [a dropped log that stayed](../lost-history/2027-01-09-failed-deletion-left-a-dropped-log.md) and [a parent's later file](../membership/2027-01-09-child-kept-a-later-file-of-its-parent.md).
No shard stalled for want of a word that it should not need.

## What it still leaves out

- The audit allows carried files that nothing names, which the manual states as a limit, and a seed's file while the log is whole.
- Only a log entry's limit in bytes is shrunk, and only in schedules that grow.
- The schedules of lists, and `ForkSchedule`, don't run `HealedAudit`.
