# A dropped log is deleted before it is compared

**Found by** the independent check of the disks and the operator's tools, from a lead of the review of 0.4.0.

**Promise.** A node that has clicks of a lost history sets them aside, and their folder goes only once all its rows have taken effect.

**It takes** a lost history, a drain of the node that still has it, and a slow sync on that node. It is a race with a check that runs every 500 ms, so a quick disk makes it rare.

**How it showed.** After a wrong `nodes trust`, only node 1 had 400 confirmed clicks. It was drained while away, and returned with each sync of `log.dropped` delayed by 1 s.
It deleted the log. `set-aside resend` said "nothing is set aside" and exited with 0, and none of the 400 counted.
With four shards and a delay of 0.4 s, one run lost one shard's 95 clicks. Without the delay all were stored again.

**Cause.** `ReplicaKeeper.leave` calls `Quarantine.takeState`, which asks for a new listing, and then `takeLog`. `DropFolders.takeLog` renames the log to `ID/log`, and `LocalDisk.rename` first creates and syncs
the folder `ID`. `DropFolders.list` takes no lock, and so sees it empty. `ShardQuarantine.decide` finds no missing rows in an empty history. `DropFolders.delete` then waits for the lock, by which time the log has arrived.

**A wrong guess.** More shards don't make it likelier. They share the lock, so the others are listed while they wait for it.

**Fix.** `DropFolders.list` takes the lock under which folders are filled. That also closes the same gap in `DropFolders.write`, which adds unreadable files after its rename.
A name that ends in `.draft` would not do for the log, since `recover` deletes those.

**Test.** `DropFoldersTest.aListingWaitsForALogThatIsBeingTaken` lists from another thread in the middle of the rename. The simulation could not find it: its renames are one step, and it has no empty folders.
