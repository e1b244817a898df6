# The check of the last leads

An independent check by a model, of what [the check of every promise](check-of-every-promise-and-passed-marks.md) had left. It ran real nodes of 9b0948b8 and d3a6f8b9 for half an hour, on six shared cores at load averages of 60 to 210.

| lead | result |
|---|---|
| An old disk outranks a passed mark | [It does, and 200 confirmed clicks were lost](../bugs/replicas/2027-01-10-old-disk-outranks-a-passed-mark.md), in three runs |
| A node that is being removed answers 401 | [It does](../bugs/access/2027-01-10-removed-node-refuses-a-new-token.md), in three runs of six |
| A missing archive file | The same message came as a false alarm |
| Marks across `upgrade finish` | Held after the finish. Before it, the known loss showed |
| The lease of a node that can't save marks (9d8b7b0b) | Held, in one run |

## The missing file

The first log was not kept, only its one line. Here a node's recount was held at its first file by a hung read, and the node was drained, so that it deleted its replica.
The recount then logged `BrokenArchiveException: attempts-click-0-….parquet is missing`. The day was sealed with all 6,000 clicks, `verify` passed, and `status` had no problem.

That was one run. Three runs before it showed nothing: two drained a node that was not recounting, and one read the log too early. In the first sighting replicas were being moved too, so this is its likely cause, but that is not proven.

## Across the upgrade

Three nodes went from 0.4.0 to 0.4.1 one at a time, and all rebooted. Node 1 moved to another host, node 2 got a new machine that couldn't reach it, and the move was undone beside node 2 alone. At the end all rebooted again. Each row is one run.

| `upgrade finish` | result |
|---|---|
| Between the move and the new machine | No write was taken beside the old disk, and all 600 clicks stayed. The new machine had not got ready for all shards, which weakens this run |
| Asked for after the new machine, and refused because of the cut link | 100 confirmed clicks were lost, as [the known issues](../../docs/known-issues.md) say |

## The lease

Node 3 failed to save its marks for 310 s, on a full configuration disk. Then it was killed, given room and restarted while node 2 was down, and it served at once.
Later it started from old folders with its lease still good, beside a node that was behind. It stayed unready, and all 200 clicks stayed. Its saves were not failing by then, so a false proof amid such failures was not tried.

By the code there is none: the lease only keeps the boot folder from being emptied, and the log itself writes the boot marks. The commit changed no existing test.

## Leads left

- By the code, the old machine of `nodes replace` may answer a new token with 401, as a removed one does.
- A passed mark keeps its first count. So a follower that lagged might outrank it with no image, by catching up from a leader that was paused.
- A finish that follows the new machine's first vote, and buckets that give errors.
