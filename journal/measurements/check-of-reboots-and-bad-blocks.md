# The check of reboots and bad blocks

An independent check, made by a model, of four fixes at 47297e5f: when a rebooted log votes (ecd296e9), an unreadable last block (3a5b8348, since undone), a drained replica's files (be95e531) and the daily look into the buckets (bccb21e7).
It used real nodes with a manual clock and one click shard, on three cores of a busy machine, so it says nothing of speed.

## Found

- [A passing read error dropped a confirmed write](../bugs/replicas/2027-01-10-read-error-drops-a-confirmed-write.md). 0.4.0 kept it.
- [A new machine voted with the disk that a moved node had left](../bugs/replicas/2027-01-10-new-machine-never-heard-of-a-move.md).

## What held

In the first five rows two senders ran throughout. After each step all nodes had to get ready, and every confirmed click had to be a duplicate when it was sent again.
A power cut was a kill, an emptied run folder, and marks put back to their last sync by a preloaded library.

| nodes | faults | confirmed clicks | lost |
|---|---|---|---|
| 3 | A full power cut with the next block unreadable on all; one with the last synced block unreadable on one; a rolling reboot; an old image; a move that was undone | 4,840 | 0 |
| 3 | A move while the third node could not be reached, then undone. The moved node waited | 1,056 | 0 |
| 5 | Two full power cuts, of which four nodes returned first; one of which three returned, with `nodes trust`; a rolling reboot; an old image; two moves that were undone | 10,352 | 0 |
| 1 | Power cuts | not recorded | 0 |
| 3 | From 0.4.0 to this release, back and up again, one node at a time, with reboots and full power cuts by chance | at least 7,680 | 0 |

- A drained node that had the only copy of lost clicks and voids got a damaged checkpoint: before it returned, with a whole log and with a trimmed one, and after it was set aside. The count was exact after each resend.
- One of 100 archive objects was deleted from one bucket, and was back within 30 s.
- The seven scripts of K90 to K93 pass.

A deleted *receipt* was not put back in five minutes, since the listing covers only `archive/`. By the code, a receipt is made again from its object, so nothing is lost.

## Changed tests

All are as strict as before. No assertion was removed: `ForkSchedule.fork` and `drain` were split, `LogRecoveryTest` had its audit moved into a method, and the simulated disk gained a kind of tear.

## Leads left

- A voter that is killed between answering a moved node and storing its mark. That is [since fixed](../bugs/replicas/2027-01-10-new-machine-never-heard-of-a-move.md).
- A node that is paused on its first host while a copy starts on a second, and then goes on.
- A rebooted node that reaches only the leader stays in doubt. The runbook for that says that a node is away and the shards serve nothing, which is not so then. It is [since corrected](../bugs/replicas/2027-01-10-runbook-misread-a-cut-link.md).
- A drained replica's damaged or missing manifest, and the buckets with several shards or over a thousand segments.
- Real time, zones, growth amid reboots, and the upgrade from 0.3.0.
