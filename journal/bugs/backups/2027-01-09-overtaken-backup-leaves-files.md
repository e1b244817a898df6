# A backup that is overtaken and then crashes leaves files in its bucket (open)

**How it shows.** A backup notes the files that it is about to store, and stalls. Others add two snapshots, whose pruning uses that note up. The first then stores a file, and crashes before it has noted it again.
No snapshot is harmed. The file costs its room for good.

**Cause.** Pruning deletes only what a note or a dropped snapshot names. It never lists a shard's files, since there may be millions.

**Why it stays.** None of these was built.

| option | verdict |
|---|---|
| Note each file again after storing it | A request more for each file, and a crash between the two still leaves one |
| Keep each note until its backup has ended | A crashed backup never ends, and a paused one can't be told from it |
| List each shard's files now and then, and delete the numbered ones that no snapshot names | It alone closes the gap. But it needs a listing in pages with a saved place, and is a new way to delete, where a wrong listing has cost a snapshot before |

To free the room, back up to a new prefix.

**Expected to fail:** `KeptSnapshotsTest.aBackupThatIsOvertakenAndThenCrashesLeavesNoFile`.
