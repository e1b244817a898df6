# Links into a cold disk that was away were deleted (K4, L9)

**Found by** the independent check of the operator's tools, made by a model. The review, also by a model, named L9.

**How it showed.** The first start after the upgrade from 0.2.0 came before the cold disk was mounted. Every node deleted all its links,
and with the disk back the old invoices stayed out of reach.

**Cause.** A link of 0.2.0 has no checksum in its name, and may lead to another cluster's file. `Recovery` deleted one whenever its file was not intact,
also if it was merely absent.

**Fix.** `ShardFolder.dropForeignLink` deletes such a link only after it has seen other bytes behind it. The scrubber calls it too, since the disk
may come back while the node runs.

**The same mistake elsewhere.** Absence was taken for nothing in more places, and for this release's links too:

- `Disk.exists` followed links. A copy of a checkpoint noted "there was no such file" for a link whose disk was away, and undoing the copy deleted the link.
  `exists` is now true of any link, undoing puts links back, and a copy leaves alone a file that both checkpoints name until a sound one has come.
- `exists` and `sizeBytes` said "no" to any error (L9). So one failed call could hide the `outvoted` note or an unfinished copy, or have an undo delete a file. They now throw, as does
  `DiskFileStore.exists`. The mover took a day's manifest that it could not look at for a day without rows, and passed it for good.

**A wrong first idea.** To let every error stop the start would keep all replicas down while a shared cold disk answers with errors. So an error behind a
link counts as unreadable, which leads only to fetching a copy.

**Cost.** One more `stat` for each cold file that is looked at.

**Tests.** The four `AbsentFilesTest` cases on links, and `LocalDiskTest.anErrorIsNotTakenForAbsence`. The simulation's faltering disks now fail these two calls too.
