# Mutation testing

## The problem

Of 33 one-line bugs that were planted in 0.2.0 by hand, the module tests and the simulation missed 10. Planting by hand finds only
the holes that one thinks of, so we also ran PIT over the code whose mistakes cost money or show one advertiser's figures to another.

## The planted bugs

Only the kinds of the missed bugs were written down, so we planted 17 of those kinds in today's code. Each was compiled ahead of the
real class, and run against that class's own tests. All 17 survived those, and each now fails a test.

| kind | planted in | now caught by |
|---|---|---|
| An advertiser may read every lower id | `Caller` | `RolesTest`, which had tried only the next higher id |
| A file is not synced (5) | `DraftFile`, `DirectFile` twice, `Durable`, `LocalDisk` | `DurabilityTest`, `LocalDiskTest` |
| A folder is not synced (2) | `Durable`, `LocalDisk` | The same |
| A file offset is cut to an `int` (3) | `DiskFileStore`, `DirectFile`, `CheckedFile` | `LocalDiskTest` on sparse files; `CheckedFileTest`, which writes 4 GiB and keeps the tail |
| A log index or position is cut to an `int` (2) | `RecordFormat`, `IndexState` | `LongLogTest`; `IdIndexPropertyTest`, whose runs now start just below 2³² |
| A comparison before the seal is removed (4) | `Sealer` twice, `Seals`, `Differences` | `SealGuardsTest` |

The simulation can't see a missing sync, because it replaces the very classes that sync. Killing a process can't either, since the page
cache outlives it. The options for a test:

| option | outcome |
|---|---|
| A wrapping `FileSystem` | Not tried: the code uses direct I/O and `RandomAccessFile`, which need the real one |
| A seam in each class that syncs | Not tried: it would test the calls to the seam, and leave the seam's own line untested |
| The flight recorder's `jdk.FileForce` and `jdk.FileWrite` events | Chosen. It shows the real calls in order, changes no product code, and takes about a second a class |

Two surprises: JDK 25 records a write at a position only while *read* events are enabled, and it records no `FileDescriptor.sync`. The
test of the one such sync closes the file and expects the sync to fail. The recorder shows no renames, so a folder sync that moved
ahead of its rename would still pass.
