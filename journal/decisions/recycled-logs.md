# Recycled log files, with a trailer in each sector

## The problem

At high rates the slowest entries waited for a log's sync: 89% of the slowest 2% overlapped a slow one. A prototype that wrote over old
files of 32 MiB took the confirmation p99 at 1.8 million/s from 441, 92 and 621 ms to 29, 37 and 44 on a busy Xeon. That did not repeat on an
EPYC, it mixed two changes, and its logs could not be recovered, since a torn write had been known by its zeros.

[A trace of every call](../measurements/disk-roofline.md) then showed the cause. Of the slowest 1% of log syncs, 43 to 80% ran beside the
deletion of a trimmed log file, against 6 to 8% of all syncs. The file system is mounted with `discard`.

## Which change helps

`log_syncs.c` on a quiet EPYC, ext4 with `discard` and no journal. Nine writers each write and sync 200 KiB every 6 ms. Three runs of 2 s.

| files | p99, ms | longest, ms | CPU a sync, µs |
|---|---|---|---|
| Fresh, 8 MiB, as before | 6.4, 9.9, 7.6 | 17, 23, 17 | 129, 182, 155 |
| Fresh, 32 MiB | 11.0, 15.6, 14.9 | 54, 85, 52 | 125, 180, 165 |
| **Recycled, 8 MiB** | 1.1, 1.6, 1.6 | 1, 2, 2 | 96, 140, 124 |
| Recycled, 32 MiB | 1.2, 1.7, 2.0 | 2, 2, 3 | 98, 159, 148 |
| Recycled, 8 MiB, `O_DSYNC` and no `fdatasync` | 0.9, 1.4, 1.6 | 3, 2, 2 | 119, 140, 127 |
| Recycled, 8 MiB, through the page cache | 1.3, 1.6, 2.0 | 2, 3, 4 | 155, 169, 198 |

Recycling is the whole gain. **Larger files alone make the tail worse**, and with recycling they gain nothing, so they stay at 8 MiB.
With writes of 8 KiB a sync took 79, 91 and 70 µs of CPU; 80, 89 and 79 with `O_DSYNC`; and 95, 100 and 97 through the cache. So the writes stay
direct, with `fdatasync`. This disk has no forced unit access, and `O_DSYNC` may gain on one that has.

## Telling a torn tail from damage

Only the last option was built. The others lost on what they can't tell.

| option | a bit flips in the last sync | an earlier write is lost | cost |
|---|---|---|---|
| Fill a spare with zeros, and keep the old rule | Damage | Looks torn | Each log byte is written twice |
| The generation under each record's checksum | Looks torn | Looks torn | None |
| The same, and each record says how much was synced before it | Looks torn | Damage | A search for records at every byte behind the first bad one |
| **A trailer in each sector** | Damage | Damage | 3.2% more bytes, and a second checksum and copy |

A record's checksum says only that something in it is wrong. Over old contents, a sector that never arrived and one that rotted are then alike.
A power cut works in whole sectors, so a checksum for each sector separates the two exactly: an old sector is sound and has another generation, and a rotten one is not sound.
The rule needs none of the plain format's devices: no count of zero sectors, no trial flips of the length, no search for a lone bit.
Those stay only to read plain files.

Trailers rule out writing an entry's buffer as it is. Direct I/O needed an aligned copy anyway.

What no format can tell: a disk that loses a sector of the very last sync leaves the same bytes as a power cut during it. The marks show that, as before.

Smaller choices, of which the first two were [a bug](../bugs/replicas/2027-01-09-torn-sector-ends-shard.md) and are undone:

- **The last sector is written again by the next sync.** Beginning a new sector each time would cost an idle log 512 bytes a tick, several times the tick itself.
  The price is that a reader may meet that sector while it changes. So readers check only its generation and place, which stay, and the record's own checksum.
- **A sync always ends with a sector that is not full,** even an empty one. Rot or garbage behind the end of the records then costs no vote.
- **A spare takes a later segment's name at once.** Renaming it when it is needed would put a folder's sync before a write. So there is no `log_inprogress` any more, and a
  spare is simply a file with no sector of its own number.
- **No segment is numbered right after a spare.** At first a start read every spare through, up to 256 MiB a log, and one bad block in any of them cost the log its vote.
  Now it reads one spare, and 4 KiB of each other. Only the first block of the next spare can still cost the vote. Two ways to close that were not built. A closing record in
  the file before puts one more sync in front of a write. Leaving it to the marks could delete a real last segment, after a power cut and a passing read error, since marks lag by a second.
- **A disk at its reserve keeps no spares.** At first it did, so the trim that should have ended a refusal of clicks freed nothing for 10 minutes.
- **A file with a torn first record is deleted, not kept as a spare.** Its sectors have the number that the next writer would use.
- **Plain files and files with a bad sector are deleted.** A write that tore just before such a sector would look damaged.
- **No estimate of the rate.** Each trimmed file is kept for 10 minutes. A file is created only when there is no spare, so a log's peak size is what it was, and an idle log's too.
- **Marks are still written by system calls,** at 16 µs a sync in one profile. A mapped file was not tried: a kill could tear a slot, and a failing disk would raise a signal and not an error.

## Evidence

`RecycledRecoveryTest` builds random logs over old records, half of them with old and new records at the same offsets. It tries every subset of the last sync's sectors, every earlier
content of every sector, every misplacement, and flips and garbage in each sector. It passed with 1,000 seeds. The simulation's files have 2 KiB, so they are recycled all the time, and it has a new fault that loses a synced sector.

The bugs of `experiments/log.bugs`:

| planted bug | the log's own tests | 300 random schedules | `LogRecoveryTest` |
|---|---|---|---|
| An old sector passes for a new one; an old sector is damage | Found | Found | Not run |
| A bad sector is a torn tail; a lost write is a torn tail | Found | Missed | Found |
| A sector vouches for what is only written; records go on behind a sector that is not full | Found | Missed | Found |
| A torn file is kept as a spare | Missed at first. Found by 3 seeds of 60 once the second torn write was shorter | Missed | Missed |
| A sector may lie anywhere; a reader ignores the generation; a plain or a rotten file is recycled; a spare that was passed over is used later | Found | Not run | Not run |

`UnfinishedUpgradeTest` finds the last one, an ignored gate. I had expected the random schedules to be enough. But their writes seldom span sectors, and marks
make up for damage that passes for a torn tail. So `LogRecoveryTest` cuts one node's power amid twenty syncs in a row, damages its last file, and asks the log alone.

Two things went wrong on the way:

- The property test first tore a sync that held a trim, after the trimmed file had been recycled. No power cut leaves that, and the rule rightly called it damage.
- The shifted seeds found an older bug. A node was paused with eight pings under way, took all eight for round trips of six hours, and set an election timer to twelve.
  `Distance` now ignores a round trip that is longer than the call's timeout.
