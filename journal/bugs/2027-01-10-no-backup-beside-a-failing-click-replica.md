# No backup is taken while one replica of a click shard serves (open)

**Found by** [the independent check of entry ids and large writes](../measurements/check-of-entry-ids-and-large-writes.md), made by a model.

**How it showed.** One node of three was down, and another's click replica failed at every start. Three backups of three failed, on 4a5edbf5 and on 0.4.0. It was not run on later code.

**Cause,** by the code. A click shard's checkpoint waits until a majority holds its archive files, and a backup needs a new checkpoint.

**No fix was tried.** Older snapshots stay, and `status` names their age.

**Test.** None.
