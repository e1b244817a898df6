# Disk identity

## The problem

Raft assumes that a voter never forgets. In the trials, C was down, A and B confirmed clicks, B came back with an emptied or an
old disk, and A was away. Ratis then elected a leader that held 0.65 of 3.21 MB of confirmed data. SOFAJRaft and MicroRaft lost
data with an emptied disk too. Yet a bare majority with sound disks must restart with no operator, and to C the two cases
look the same. So B has to find out by itself.

## What to compare a disk with

| option | finds | built |
|---|---|---|
| Ratis's own guard: ignore votes from empty logs | Only an emptied disk, and only if the candidate knows of a commit | tried in the trials |
| Ask a majority of the others at each start | Everything, but two of three nodes can't restart alone | no |
| A counter for the whole disk that ticks each second, copied beside the configuration and to the peers | An old copy, unless it is under a second old. Not a log that was cut short, nor a missing segment | no; it was the plan |
| **The log position itself, for each replica, in the same places** | Any lost vote or acknowledged entry, whatever lost it | yes |

The last costs one unsynced 32-byte write an entry. It needs no fsync, because it is written after the log's: whatever value
survives is true. The page cache keeps it through `kill -9`, and after a power cut it is at most a second old. It must be lowered
before a conflicting tail is truncated, or a crash just then would look like a loss. The peers therefore get only committed
positions.

Identity belongs to a replica and not to the disk, so one flipped bit costs one shard its vote rather than all of them. That is
why each replica has its own Ratis server: a server has one peer id.

## Coming back

The trials had to remove the old peer before adding the new one, because Ratis doesn't check whom a message is for. Our transport
checks, so one change swaps them. Until then the dead incarnation stays a voter. That costs nothing, since the quorum needs the
same nodes either way, and it tells a node with no memory at all which shards it should hold.

The checkpoint and its files outlive the identity. They hold only committed entries, so an old disk copies just what is new.

## Founding

An empty data folder beside a fresh copy of the configuration could be a new cluster or a replaced machine. Each node remembers
the first disk that it hears from every other, and a blank disk founds only if all its fellows name it. A majority is not
enough: B and a C that has never run would found a second history while A is away. The price is that creation needs every
node once.

## Torn or damaged

Ratis either refuses a log with a bad record or silently drops the rest. A torn write after a power cut on all nodes must cost no
identity, and a flipped bit in the last entry must. Ratis fills segments with zeros ahead of its writes, so a torn record has a
sector of zeros or runs past the end, and a flipped one doesn't. A flip in the length can imitate that; undoing each possible
flip and trying the checksum shows it. `SegmentScanTest` tries every bit and every cut. The mark is a second line behind this.

## What failed

- The first version filed each answer under the node that it was about, not the node that gave it, so no cluster was ever founded.
- A newcomer said that it served as soon as it saw the joint configuration. `RandomFaultTest` then stopped another node, and the old
  half of that configuration had no majority. Now it waits for the change to be complete.
- I took a damaged vote file for a rare event that may cost an identity. With the data on a full tmpfs it happened at the first
  election: Ratis renames its draft over the vote file even when writing the draft failed. With all disks full, a majority could
  have been lost for good. The term in the mark is now synced, and stands in: the replica records a vote for nobody in that term.
- After a failed vote write Ratis also stays a candidate with no election thread, or goes on in a term that it never stored. Both
  now restart the replica.
- The full-disk test sometimes left a replica down, with nothing logged. A leader closes its log when a write fails; if Ratis's
  updater meets that while it is being stopped, it spins for ever and closing never ends. Filling and freeing three small disks in
  a loop reproduced it once in 50 rounds. The failure is now held back until the updater has stopped.
- The same loop then found a deadlock that any restart could meet: closing a log waits for its cache thread while holding the lock
  which that thread wants. We stop the thread first.
- With a bit flipped in every file, a replica repaired one file for each restart. A second damaged file now has them all read.

## A loss that the fault tests found late

The scenario that puts back a whole machine, configuration included, had passed many times. Then, on a busy machine, B and the
lagging C made a majority and 3,438 confirmed clicks were lost. Reading the code gave two ways for that to happen; we did not
establish which one it was, and closed both.

- B asked its peers for their marks once, at its start. If C was starting too and not yet listening, B believed its disk and
  never asked again. "Every node that knows is out of reach" was meant to last, not to describe one instant.
- C saved the others' marks only every fifth second, so a kill could take with it the marks that would have exposed B.

| option | verdict |
|---|---|
| Wait at the start for all nodes | A bare majority could never restart. |
| Wait for a majority of the members | In a cluster larger than a shard, that need not include any node of the shard. |
| **Keep asking, and carry no Raft message to or from a node until it has answered and doesn't contradict us** | Chosen. Whoever makes a majority with an old disk has been asked first. It adds up to 0.2 s when a node returns. |

Marks are now saved every second. The test is unchanged.

## Directory fsync

A follower under `strace -f -y -e trace=fsync,fdatasync,rename` while its leader is killed. The two `fsync(current)` calls are ours:
one before the vote leaves, and one before the first entry of the new segment is synced and acknowledged.

```
fsync(current/raft-meta.tmp)
rename(current/raft-meta.tmp, current/raft-meta)
fsync(current)
rename(current/log_inprogress_0, current/log_0-13)
fdatasync(current/log_inprogress_14)
fsync(current)
fdatasync(current/log_inprogress_14)
```
