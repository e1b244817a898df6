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

## Marks that count records (2027-01-06)

One mark a shard had three faults. A start of all nodes without their data volumes overwrote every mark, and the intact disks were
refused when they came back: the cluster was gone. A replaced machine that booted again became the newest incarnation at its
peers, and its replacement dropped all its logs at the next restart. And by reading, a mark held an index but not that entry's
term, so an old disk with an equally long, conflicting tail passed.

This time the rules were searched before they were built. The model was one node that pipelines writes, truncates, crashes at any
step, and starts from an empty disk, an old copy or its intact disk, against any leaders. It had two properties: a disk that lacks
a promise is never believed, and an intact one always is.

| rule | what goes wrong | the test in `MarksTest` |
|---|---|---|
| One mark a node, and another incarnation is refused | An empty start overwrites it, and the intact disk is refused | `anEmptyStartOfEveryNode…` |
| One mark a node, and another incarnation is believed | After an empty start an old copy passes | `anEmptyStartLetsNoOldCopyPass` |
| A mark of term and index | With pipelining, an append's mark lands after a later truncation, and an intact disk is refused | `noPowerCutDuringPipelined…` |
| A count with no run id | A restored machine runs on to the same count | `aRestoredMachineThatRunsOn…` |
| Marks by timer | An old copy passes | `aCopyThatLacksOnlyTheLast…` |
| No mark at a start | A vote is synced, the node dies before marking it, grants it again with no write, and an old copy passes. 30,000 random seeds missed this | `aStartMarksWhatTheLastRun…` |
| A replica that is made again reuses its incarnation | Two histories | `aReplicaThatIsMadeAgain…` |
| **A run id and a count of records, for each log** | Nothing in 6.6 million states, nor in 5.6 million with a peer and marks that go back | |

The search covered up to three terms, logs of two entries, three writes in flight and three faults. It left out trimming and torn
records, which `LogCrashTest` covers on the real code.

What the model didn't decide:

- **A run begins with its first record, not at the start.** A start then writes nothing to the data disk, so a full disk still
  opens, and a node that crashes before it writes adds no run.
- **The list of runs ends at 1,000.** Each segment repeats it. Refusing the mark of a forgotten run would end a shard whose two
  nodes restarted all night while the third was away, so such a mark is believed. An old copy would have to be believed for 1,000
  starts to gain from that.
- **Marks are never deleted**, not even with their log. An old copy of a removed voter could otherwise make a majority with
  another member that missed the removal. They cost 64 bytes an incarnation.
- **A peer's objection is stored beside the node's own mark, not over it.** Unstored, the next start would take the log back while
  that peer is away. Stored over it, what the old copy had promised since would be forgotten.
- **A log that was set aside can return.** Treating an I/O error as damage ends the endless restarts on a bad sector, but a storage
  network that fails for a moment would then cost every node its vote. So a newcomer that no leader takes in rereads its
  predecessor, after 2 s and then ever more rarely. Both logs are sound members, so preferring either is safe. My first version
  trusted that second reading, and a log that failed again was set aside and taken back for ever. Real reads that were made to fail by
  their path showed it; the simulated bad sector had followed the file.

### Founding

| rule | what goes wrong |
|---|---|
| A majority knows the disk as its node's first | Two histories |
| All fellows are blank now | Two histories: a node's second disk founds with a fellow that is slow |
| All fellows know it as the first, and the incarnations derive from the cluster's id (0.2.0) | If every folder is fresh, disks of two foundings take each other for one group |
| All founders have recorded the same list, whose random ids are the voters | Safe in all 13,871 states. But if A has founded and C is replaced before it has answered B, B waits for ever, and A has no majority |
| **The same, and a node takes the word of one that knows of the agreement** | Neither fault in 75,965 states |

[founding.py](../experiments/founding.py) searches the last two, with three nodes and two faults. `FoundingTest` scripts each row.

### Marks of 0.2.0

An old mark is a ballot and an index, which no single count can order. Their sum misses an old copy with a long uncommitted tail.
Ballot first and index second misses only a copy with a later ballot and fewer entries, so that was chosen for the peers' marks.
A node's own old marks are kept as they are and checked exactly, since the data volume may be missing at the upgrade's first start.

### Marks on every message

A fault test puts back a whole machine from less than a second before. The marks that are sent each second missed it,
so each Raft message now carries its sender's mark.
It comes without the runs, and is taken only within the run that is held, or the one that the sender has announced as its next.

### Replaced machines

| option | verdict |
|---|---|
| Revoke the old machine's certificate | A local cluster has none, and the list would have to reach every node just as the roster does |
| Tell machines apart by address | A replacement usually keeps the address |
| A higher generation in the roster alone | A node with an old roster would take both machines for one until it caught up |
| **The highest generation heard, from the roster or from any connection** | Chosen. Both ends are checked, since the old machine may also answer at its successor's address |

A machine that is shut out keeps running and answers 503. If it ended, its service manager would restart it for ever, and a sender
would see only a closed port.
