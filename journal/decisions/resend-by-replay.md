# A resend replays each id, and stores it only where two replays agree

A resent row gets a new stamp, and the rules of counting go by stamps. Judging row by row was patched twice, and [each patch left new cases](../bugs/voids/2027-01-09-resend-misplaces-voids.md).
A row alone can't tell what it meant: a void may have found its click through a retry, and a retry is never stored again.

| option | why not |
|---|---|
| Six more special cases | The finder's random stories showed more kinds than its script has |
| Send only ids with one click and at most one void | It needs an id's whole story too, and a list of what is simple is a second copy of the rules. Not built |
| Store rows with their first stamps | A stamp never goes back within a shard, and sealed periods rest on that |
| Store everything, and compare the counts afterwards | A wrong click or void would be in the log before it is listed |
| **Replay the id as it was and as it would be, with the product's own logic** | Chosen |

The node must bring an id's rows together:

| option | cost |
|---|---|
| Hold the whole lost history by id | Memory for every row. Not built |
| Read it once for each slice of the ids | Time that grows with the square of the rows. Used only for [held ids that outgrow their memory](../bugs/replicas/2027-01-10-resend-fills-the-heap.md) |
| **Read it backward once, and note in a bit set which rows have a later one with their id** | Two readings, about 2 bytes a row, and the rows of ids that are not complete yet. Under 5% of the rows are held to the end by a shared bit |

## What it costs

- The request is new, and has no `FormatGate`. A gate would leave a cluster that can't finish its upgrade with no resend, or with the old rules. It is stored nowhere, and the entries that follow from it are the usual ones.
- While the node that has the rows and the shard's leader run different releases, a resend is refused, and the rows stay set aside.
  Both ways round were run on three real nodes beside 0.4.0. The list said that a newer release is needed, and the command exited with 1. Once all nodes were upgraded, before `upgrade finish`, a resend brought the count back to 250 of 250.
- A click shard's folders on a node stay together, so one that an operator has yet to discard keeps later ones listed.
- Of an id whose replays differ, nothing is stored. Before, one of two clicks was billed and the other listed.
- The replay's time grows with the square of an id's rows, so an id with over 1,000 is listed. Retries within ten minutes of their neighbours don't count, if their times rise with them.
- The speed of a large resend was not measured.
