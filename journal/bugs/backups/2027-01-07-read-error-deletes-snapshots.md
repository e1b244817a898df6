# A passing read error made `backup` delete sound snapshots

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Three reads failed with EIO as a backup ended. It deleted all snapshots, its own too, and exited 0.

**Cause.** The [fix for a damaged snapshot](2027-01-07-damaged-snapshot.md) took a failed read for damage.

**Fix.** Only bytes that were read and fail their checksum are damage. Pruning deletes nothing unless it has read every snapshot and its `.asked`, and the newest is sound. Otherwise the backup stays, and the command fails and names the file.
A folder of which no snapshot can be read is refused, since it may be another cluster's.

**Elsewhere.** The other places that take a failed read for damage were read for the same mistake. Those in a backup lose only a note of what to prune, or copy a file again. A replica fetches a copy first, or sets its log aside.

**Cost.** A snapshot on a sector that stays bad fails each backup, after it is taken, until an empty file is put in its place.

**Test.** `RestoreTest.aReadThatFailsCostsNoSnapshot`.
