# Scrubbing and moving five years of files

## The problem

After five years a click shard has 1.8 million files, and a Lanternfield node with five replicas 135 TB. At the default 16 MiB/s one
pass over that takes three months. Reading the scrubber showed what that does to a design with one pass:

- The logs were read on every sixth pass, so every year and a half. A new file waited for the next pass.
- The pass began again at each start, so a node that is patched monthly never read the last two thirds of its history.
- Any error but damage, such as EACCES, ended the shard's pass at that file, every time.
- Parsing a day's manifest and rereading the checkpoint were not counted toward the rate.
- The search for a file that a reader reported parsed every day's manifest. So did each try to cure a file that no replica has.

## Options for what is read daily

| option | why not, or why |
|---|---|
| The last three days' manifests, and all that the checkpoint lists itself | My first plan. The checkpoint itself lists 62 days of locators and every ledger file, which has no bound |
| All that has not moved to the cold folder | 62 days of archive are 4.6 TB, and a day's scrubbing is 1.4 TB. It would also hang on a setting |
| A number of bytes for each replica | Must know how many replicas share the rate, and is wrong if the disk is slower than the rate |
| **Newest first by the file's time, for at most 12 hours** | Built. Daily by construction, whatever the rate, the disk and the traffic. A wrong file time costs only the order |

The whole pass runs beside it and not in turns with it. In turns, a node that restarts more often than the turn is long would never reach
the old files. It goes by name, because a name is the one place that means the same after the checkpoint has changed.

A file that nobody could repair used to be met again by the next pass, seconds later. Now that may be months later, so those files are
saved with the pass's place and retried on their own. Without that, a restart would have silenced the alert.

A file that may not be opened is copied again, since a rename over it needs no right to read it. It doesn't stop the replica, as other
damage may: a start could only [fetch it](../bugs/replicas/2027-01-07-part-that-may-not-be-opened.md) too.

## Measured

`bench --scenario aged`, one run on a busy machine. An idle node read 3% of `scrub.rate` at three days and 7% at five years. The fabricated
files are tiny and each counts as 64 KiB, so this shows only that nothing large goes uncounted; `ReplicaScrubTest` holds the rate itself.
The idle node used 13% of a core at three days and 63% at five years. I guess that is the 256 tiny files a second, where real files would
be about one, but I did not profile it. [The profile](../measurements/2027-01-06-aged.md#the-rows-that-still-missed) later showed that this was a third of it.

By hand, on three nodes under load, one archive file was made unreadable by its mode, one had bytes changed and one was deleted. All three were
copied again within seconds.

## The cold mover

It parsed every day's manifest and looked at every file each hour, and every 10 s for two minutes after any change. A saved position
ends that, but a repair or a copy puts old files back on the data disk behind the position.

| option | why not, or why |
|---|---|
| A slow sweep behind the position | After the loss of a cold disk, terabytes come back faster than a sweep sheds them |
| A queue in memory from the copier | A crash loses the backlog, which then stays on the data disk for good |
| The copier lowers the position | One repaired old file costs a look at all later ones |
| **The copier leaves a note on disk for each file** | Built. Two more syncs for each copied file, and only once something has become old |

A crash between a file's arrival and its note leaves that one file on the data disk. The routine copy of a new archive file leaves no note.
