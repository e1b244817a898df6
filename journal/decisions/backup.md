# Backup: checkpoints that fit together

**Problem.** A checkpoint is a list of immutable files, so an incremental copy of one shard is easy. But shards checkpoint at
different times, and a click shard forgets a batch once its ledger shard has it. Of two checkpoints picked at random, either
the ledger lacks batches that nobody can send again, or it has counted clicks that the click shard doesn't know and will
count again when they are resent. A restored cluster needs, for each pair:

    last batch dropped by the click shard  <=  last batch applied by the ledger  <=  last batch closed by the click shard

| option | cost | built |
|---|---|---|
| Stop writes, drain, checkpoint | Seconds without confirmations at each backup | no |
| Back up only the archive, and replay it | Any cut fits. But a restore takes as long as counting all history, and gives other revisions and chain hashes than were sealed | no |
| Restore whatever there is, and let the recount adjust | Wrong dashboards until the seal, and voids of clicks that the ledger lacks | no |
| Checkpoints plus log tails | Reading and rewriting Ratis's logs | no |
| The ledger takes no batches for a moment | Freshness stalls while click shards checkpoint | no |
| **Click leaders stop logging what is delivered; then ledger shards checkpoint, then click shards** | The outbox grows for some seconds. Nobody waits | yes |

The order gives the right-hand inequality and the hold gives the left. The hold lives in the leader's memory and expires, so
a backup that dies leaves nothing behind. A leader change ends it early. Rather than replicate it, the command checks the
inequality on the checkpoints that it got and repeats the round if it fails. The control shard goes first, so every seal in
the snapshot rests on closes and archive files that are in it too.

Files aren't pinned either. The bulk is copied before the round, from whatever checkpoints exist, and a round starts again if
a file vanishes under it.

## Restoring

The first idea was to hand the restored state to a replica in place of the empty one, and leave Raft alone. That is wrong: a
replica that later joins with an empty disk would be sent the log from its start, and apply it to nothing. So a restore
writes a real checkpoint at entry 1 of each new group, naming the new founders, and newcomers must copy it. For the same
reason a founder that has no checkpoint doesn't found. The test replaces a disk in the restored cluster.

The identity is new, so that a surviving node of the old cluster can't vote or take part. Old seals keep the old identity
inside their hashes, and the chain goes on across the change.

Sealing waits for an operator because a seal is for good, and the recount can't see the gap: archive and ledger lack the
same clicks, and agree. Accepting must quote the gap's time, so a script can't do it without having read it.

## Under load

Three local nodes at 100,000 attempts/s, on a machine with a load of 30 to 50 on 32 cores; one run. The first backup copied 436 MB
in 17 s, and the next, straight after, 70 MB in 14 s. Ten of those seconds are the wait for the control shard's checkpoint.
Neither repeated a round. The rate held, and the watermark's lag stayed under 5 s. Confirmation p99 was 33 to 190 ms in the
5-second samples during the backups and 32 to 51 ms in most around them, but the machine was too noisy to blame the backup.
That snapshot of 7.8 million attempts was restored onto five local nodes in 7 s, and they became healthy.

## In the simulation

`RestoreTest` takes the backup's steps amid traffic, with faults in every second schedule. Of 300 snapshots, 279 passed the fit
check, and every cluster that started from one of those kept all invariants through faults of its own. With the check turned
round, so that only the misfits of the first 150 were restored, 11 clusters failed: their ledgers waited for batches that nobody
had, until the click shards refused writes.
