# Power loss on separate machines

## The question

A killed process keeps its page cache, and the simulation's disk loses only what we thought of. Is every confirmed click billed once when a real file system
drops what was not synced, and the node wakes as after a reboot? Three servers and one generator are the fewest machines that can tell.

## How it was tested

Three 4-core virtual machines kept their data and configuration on ext4, mounted with `noauto_da_alloc,commit=30`. A cut killed the node and dropped all unsynced writes.
One to three seconds later, [the rig](../experiments/machines) cleared the run folder and started the node. As a control, a line was appended to a file five times a second with no sync. No cut left a line of it.

The routing generator sent 150,000 attempts/s with voids and reads, for four to five minutes, and repeated what was not confirmed. A billing day ended during each round.
To aim a cut, each node was stopped at a chosen file, and lost its power up to 23 s later. Afterwards the generator compared every advertiser's figures with its own.
Then all clocks were set 25 h ahead, so that the second day was sealed too.

## Results

| round | commit | cuts of one, two, all nodes | aimed at | clicks expected, and sealed |
|---|---|---|---|---|
| A | e7262a79 | 3, 6, 4 | Random moments | 35,573,498 |
| B | e7262a79 | 2, 3, 6 | Five at the renaming of a log file to a spare. Six during a growth from 3 to 12 shards, four of them at a new shard's first checkpoint | 42,780,955 |
| C | e7262a79 | 0, 0, 7 | Five within one seal: in the recount, the copying of its tables, and the invoices. The last of those and two more during a growth | 34,852,164 |
| D | e0ecdcac | 1, 1, 5 | The invoices' draft, and its renaming. A log file's renaming. Two while new shards copied their parents' files | 31,966,904 |

The expected clicks include the generator's 2,000 or so freshness probes, which cost nothing. The sealed cost was equal to the micro too, and no recount made an adjustment.
The cluster resumed with no operator each time, and ended healthy. The exports of A, B and D passed `verify`; C's was not verified.

Two of C's cuts were aimed at the invoices and hit the recount. It starts afresh after each cut, and under this load took over 25 s for 5 million attempts.
Two of D's were aimed between a hand-over's fence and its opening, and came before the fence. No cut is known to have hit that interval.
After two of D's cuts of all nodes, the logs show leaders for every click shard 9 s after the start. Its longest gap, 63 s, spans two stops and cuts in a row.

A last round of 110 s, at a62d3aeb, cut one, two and all three nodes. Every advertiser's figures were exact, with 15,386,057 clicks in all. Its sealed total was not read:
the script waited for two sealed days until its time was up, and this round had only one day.

## What this can't show

The virtual disk keeps every direct write, and tears no block. The log is written with direct I/O, so its torn sectors and a drive's lost cache are left to [the simulation](../../docs/internals/simulation.md).
Any sync on ext4 also saves all earlier renames, which can hide a folder's missing sync. The kernels did not really reboot.
