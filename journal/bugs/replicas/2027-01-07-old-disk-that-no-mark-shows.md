# An old disk that no mark shows (L5, D8, T2)

Superseded by [preventing forks](../../decisions/preventing-forks.md).

**Found by** the simulation, which once lost a committed entry when a power cut took back all marks of an old disk. It has kept a mark in that fault ever since, and the manual admitted the two seconds in
which marks are not synced. Reasoning added a second way: a log lists only its last 1,000 runs.

**The question.** Neither was tested with the [rescue after a fork](../lost-history/2027-01-07-machine-put-back.md). In all its schedules the witness kept its marks, so the old disk gave up its vote when that returned.
Without marks it stays a voter. And if all nodes start together, each shard's election picks a history by itself, so that a click shard and its ledger may end on different sides.

**Result.** The rescue needs no mark, and the product is unchanged. Every confirmed click and void is billed once, and every seal is exact.

| `ForkTest` | with the rescue | with `Salvage.NONE` |
|---|---|---|
| `afterAPowerCutTookTheMarksOfAnOldDisk`, in which the witness forgets all marks since the copy | 1,000 of 1,000 pass, and 487 of them tell of a fork | 26 of 60 lose a confirmed write |
| `alsoIfTheMachineHasStartedSoOftenThatNoMarkShowsIt`, with 1,201 starts (1,001 were too few for some seeds) | The disk is believed, and the seed passes | It loses a confirmed void |

These are simulated; neither was run on real processes.

**The second test contradicted itself.** It demands that the click shard's log is believed, while `OLD_DISK_IS_REFUSED` forbade that log to speak to a node whose marks knew better when the machine was put back.
It passed as long as the witness wrote its mark only after that moment, and failed when other changes moved its seed. The schedule now lifts that demand for this one log, once the starts are over. All its clicks must still be billed.

**What stays.** It is a fork, so [its limits](../../../docs/internals/forks.md#when-history-is-lost-all-the-same) apply. `SimulationTest` still keeps a mark when it puts a disk back, since it demands one history.
Syncing a mark before each answer would close the two seconds for the price of a second sync in every commit. The witness could still be away, so the rescue would be needed all the same.
