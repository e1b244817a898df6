# The check of the last fixes

An independent check, made by a model, at 41a4b606: when a node may pull the time (b9967963), offloading past a lost file (851227c1), the undoing of the torn block's fix (27221397), and a void's notes (eab4b476).
It used real nodes on three cores of a very busy machine, so it says nothing of speed.

## Found

- [After a full stop, the first step passes a backlog that waits for one shard](../bugs/voids/2027-01-10-restart-forgets-a-waiting-backlog.md).

## What held

Each of these ran once.

- **The heartbeat's new field.** Three nodes went from 0.4.0 one at a time under a light load, one went back and forward again, and the upgrade was finished. At four stages a new node was made to fail a write.
  All nodes were ready after each step, and 4,840 of 4,840 clicks were counted.
- **Catching up.** After a stop of 3 days, with an ordered backlog and live clicks, a leader was killed after the first step, and stayed down. The second step came 2 minutes later.
  Live clicks were confirmed 21 minutes after the start, and none of 28,565 clicks of the backlog was rejected.
- **Offloading.** On three nodes whose upgrade was unfinished, all replicas lost a file of each of two days. Offloading waited, and named the first. Put back on one node, that file let its day go.
  The second day went within 10 s of `upgrade finish`, and a restore brought its lost file from the backup.
- **Notes.** Voids with `human: -1`, `human: "1%"` or `reversal: true` are taken. Those with `human: 1` or `retract: 1` are refused, and so is a positive credit with `reversal: true`.

By reading only, the log's code is as it was before the torn block's fix, but for ecd296e9. The console's words for a stored credit (49291b62) leave out an ad or a day that is null.

## The changed tests

- b9967963 and eab4b476 add cases, and weaken none.
- 27221397 marks the test of torn, unreadable blocks as expected to fail, and `BadBlockTest` now demands the opposite of what it did. Both follow from the undoing, and the bug is a known issue again.

## Leads left

- `Router` counts only a failed `StoreAttempts`. Until an upgrade from 0.3.0 is finished, gateways send `StoreVarintRows`, so by the code a node doesn't know even of its own failed clicks, as the manual says it does.
- Any write that fails once in two minutes holds the time. Overload, a node that can't reach one leader, or a backfill while the control shard is down may so hold it until `clock --confirm`. None was run.
- A flag that is written `1.0`, as in `retract: 1.0`, now passes for a note, and its void is taken. That was seen, and not compared with 0.4.0.
