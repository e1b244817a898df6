# Format versions 2 and 3 are read, and never served

It extends [the same decision for version 1](format-1-is-only-read.md).

## The problem

0.4.1 could serve beside 0.3.0 and 0.4.0. That took 50 constants of `FormatGate`, with 81 uses in 55 files. Each was a second branch that only an unfinished
upgrade reached, and several kept a bug that the open branch had fixed: two known issues were nothing else, and three more had such a clause. The manual had 25 rows on what waits for the finish.
Every change to the click's path would have had to keep three encodings alive.

## The options

| option | verdict |
|---|---|
| Keep the gates | The cost grows with each release, and the closed branches are the least tested code |
| Rewrite old logs and checkpoints at the first start, as for 0.2.0 | Not needed. The readers of old entries are short, and a rewriter would contain them. It would also end the way back at the first start |
| Only raise the fence of version 1 to version 4 | Not enough, see below |
| The fence, and no replica starts behind it | Chosen |

The fence alone filters messages. A node behind it still opened its logs and replayed them. With no gates left, that can write log segments in sectors, archive files of format 4 and checkpoints
of version 4, none of which 0.3.0 reads. Worse, two new nodes of three would admit each other, elect leaders and raise the roster, while the third still ran. So the replicas now wait too. That needed no new
state in the host: a new machine's replicas already wait for `RosterCopy.assigned`.

Whom must a node hear before it goes on?

| rule | verdict |
|---|---|
| Every node | One dead machine would keep sound data shut |
| A majority | Two nodes that were rolled by mistake would shut the third out |
| Every node, or a majority after 5 s in which no older one has answered | Chosen. The message fence stays, for an older node that was only silent |

A waiting node still answers with its release and trades rosters. So `upgrade finish` on 0.4.1 counts it, and it then joins by itself.

## What a gate's opening used to set off

| gate | now |
|---|---|
| Logs in sectors | Every start begins a new segment, so the first write is in sectors |
| Rows in `rescued/` | They stay in place while the roster is old, and move at a later start, as before |
| Passed marks, notes of copies, links, turns, withdrawals, cuts of credits | Each began with the next message or entry, and still does |
| Seeds by file | Only the writer chose. A seed within its entry is still read |
| Archive format 4 | A replay may write format 4 for a segment that a later old entry lists in format 3. The replica then writes the listed bytes, as it does for 0.2.0 |
| Founding by command | It was no gate of the cluster's version, but a fact of `cluster.def`. It is now `isFoundedByCommand` |

## What went, and what stayed

| | removed | added |
|---|---|---|
| Product source, in 116 files | 1,005 | 318 |
| Tests | 629 | 268 |

The estimate was 800 lines, and the net is 687. These were meant to go, and stayed:

- **The writer of plain logs,** four conditions in `LogWriter`. The migration of 0.2.0 must make a log whose count of records equals its old mark, and a sync in sectors adds fillers.
- **The writer of rows** moved to the tests, as `OlderWrites`. Three test classes of replay need entries of versions 2 and 3.
- **Flags in messages** that are now always true, such as `Recount.withSources`. 0.4.1 obeys them.
- **`AdoptVoids`,** which only 0.3.0 sent. Its entry is stored, and a test makes that entry with it.

## Tried on real nodes

`experiments/old_formats.sh`, with three nodes and 10,000 attempts a second. Two clusters and their loads shared four cores, so the times are mostly cold starts of JVMs.

| cluster | upgrade | attempts | longest gap | totals |
|---|---|---|---|---|
| 0.3.0, version 2 | All killed under load | 500,000 | 41 s | exact |
| 0.4.0, version 3 | The same | 500,000 | 23 s | exact |
| 0.4.1, version 2 | The same | 500,000 | 36 s | exact |
| 0.4.1, version 3 | The same | 500,000 | 29 s | exact |
| 0.4.1, version 4 | One at a time, and back | 2,000,000 | 1.1 s | exact |

In each of three rolled runs, `status --wait` once said that the node which had just started lacked the files of a shard's first segment: twice on 0.4.1 after going back, once on this build. It cleared
by itself, and no log named damage. One run that only restarted 0.4.1 didn't show it. The cause was not found.

`BesideOlderNodesTest` starts one node of this build beside 0.3.0, 0.4.0 and 0.4.1. For the first two it compares every byte of the replicas' folders afterwards, and goes back. Its first version never saw the two older nodes serve: they
had started from a fixture with no boot marks, and so needed the third node's proof.
