# A Raft core of our own

2027-01-06. It replaces [Ratis](replication-library.md). [Its checks](2027-01-06-consensus-checks.md), [the log](raft-log.md) and
[disk identity](disk-identity.md) have pages of their own.

## The problem

Six ways to lose confirmed clicks were found in the replication layer of two releases. Two of them were still in 0.2.0: in `zombie` and
`usurp`, two leaders commit different entries at one index. In a third case a sound majority elected nobody. All had one cause. Ratis ran
elections and changes of voters, while we had replaced its log, appends, commits and reads, through 10 private methods and 4 private
fields. Neither half could keep the other's invariants. Of the 3,539 lines that did this, 808 adapted Ratis, 1,117 replaced or corrected
its protocol, and 998 replaced its log. The simulation ran none of it, so each bug was found by luck in a real process, or by reading.

## Options

We need a core that one seeded thread can drive, that pipelines entries, and that leaves the disk to us through its public API.

| option | verdict |
|---|---|
| Keep Ratis, and mend the three cases | Its threads, timers and files keep it out of the simulation, so the next bug would again be found late |
| MicroRaft 0.9 | Ran under a seeded scheduler: 16 safety violations and 4 stalls in 3,000 seeds. It commits on 2 of 4 voters, which diverges while voters change; with that line patched all 3,000 passed. Its flush blocks, it has one append in flight, and its log is a ring in memory. 1.6 to 2.5 µs and 8.2 messages an entry |
| SOFAJRaft | From its source: its own threads, and a static clock |
| Aeron Cluster | From its source: no changes of members |
| Kafka's KRaft | From its source: the seedable constructor is package-private, flushes block, and it can't hand the lead to a chosen member |
| **A core of our own, in the manner of etcd/raft** | A trial of 292 lines was clean in 30,000 seeds, at 0.6 to 0.7 µs and 4.4 messages an entry |

Those 30,000 clean seeds missed a real bug in the trial, in which a candidate asked for votes before its log was synced. So seeds alone are
not the evidence for the core that ships: it also has scripted counter-examples, planted bugs and an exhaustive search.

## Choices in the core

| choice | instead of | why |
|---|---|---|
| An entry holds a `Payload` that the core never opens | The core reading the log | The host can drop bytes from memory and read them back off the loop, and the core has no I/O even in its interface |
| Each slot carries the voters in force | A stack of changes | Two of the old bugs were voters that outlived a truncation. Now there is nothing to keep in step |
| Two states for a follower: probing and streaming | etcd's third, for a snapshot | A follower fetches a checkpoint from any replica by itself, so the leader only says `Trimmed` and goes on asking |
| A lost append is found by an empty one | Sending again on a timeout | A slow disk or a follower that holds appends back gets no second copy of 32 MiB |
| An acknowledgement names the entry's term | The index alone | A follower may have taken a checkpoint that a later term committed, and a deposed leader must not count that as its own entry |
| Followers stand in turn, and at random only after a failed election | Always at random | It is what made 0.2.0's failover 0.4 s rather than 0.7 |
| A candidate counts votes until its term ends, and a member with unsynced writes refuses pre-votes | A wait that doubles while terms pass with no leader | The doubling still left stalls on slow disks, and [with these two rules](2027-01-06-consensus-checks.md#what-was-found) no schedule needed it |

## Choices in the host

**Where the members run.** The aim is one loop that owns sockets, members and replicas. But today's replicas block their loops: a start
loads the id table for seconds, and lookups read files. On such a loop a member would miss heartbeats and delay acknowledgements. So all of a node's
members share one thread that never waits, which is also a thread of the peer sockets, and each replica keeps its own. That costs a hand-off at each
end of an entry. Moving a replica onto the node's loop later changes nothing in the core.

**The member outlives the replica.** In 0.2.0 any trouble stopped both, so a replica that copied a checkpoint for a minute didn't vote for a
minute. Now only trouble with the log stops the member. A replica that restarts gives up the lead, so that it never meets its own
undecided proposals.

**Any believed log may apply to vote.** 0.2.0 needed a replaced incarnation never to vote again, because it swapped voters in one step.
With joint consensus that rule, its flag and its ruling are gone. A disk that was swapped out while it was unmounted just catches up and is swapped in.

**Copies are futures, not threads.** Catch-up, repair and scrubbing blocked a thread each, which no simulation can run. They are now chains
of short blocking steps. That is harder to read than the loops that it replaced, and it is the price of simulating them.

**One log for each replica, still.** The core reports writes by count, so one sync can serve many groups. Whether to share a file is a
question of speed, and is left to that work.

## What the first runs found

| finding | how | fault |
|---|---|---|
| A machine that was rolled back with its marks, by less than a second, passed as sound | An existing fault test. Ratis's leader had noticed by chance | Product. Peers heard marks once a second; now each Raft message carries one |
| A late application from an incarnation that had gone was swapped in for the live one. The group was a voter short for some seconds | About 30 of 84,000 schedules never recovered, once a second disk was lost in those seconds | Product. No voter that answers is swapped out now |
| A node that heard nobody slewed the cluster time toward its own wrong wall clock, and the others followed it later | 1 of 200 restores | Product |
| A replica with a damaged file that the others had merged away restarted for ever | 8 of 58,000 | Product, and 0.2.0's too. It couldn't read their newest parts to see that their checkpoint was the cure; now it fetches those first |
| Two replicas had each begun to copy a checkpoint when its source lost its disk. Their logs were whole, but the shard never served again | 13 of about 900,000 | Product, and 0.2.0's too. Beginning a copy gave up the replica's own checkpoint. Now that happens only when a file of it is about to be replaced |
| After a power cut an intact log was taken for damaged | 6 of about 1.1 million | Product. A torn record had lost only its first byte, whose one set bit looked like a flipped one. Kinds of record now have several bits set |
| A click was answered "certainly not stored" for being ahead of the cluster time, though an earlier try had stored it | 2 of 200,000 | Product. The answer is now "may be stored" |
| A committed entry was lost: two nodes lost power, and one came back on a copy of its disk from half a second before | 1 of 2,000 | Neither. The power cut took both copies of the mark back, which is the case that [no scheme helps](../../docs/internals/disks.md). The simulation now keeps a mark when it puts an old disk back |
| A machine replaced before the founding had ended kept the cluster from ever being founded | 2 of 1,000 | Neither. It had never served, and the log says to create it anew |

I expected the first runs against real sockets to fail widely. 68 of the module's 70 tests passed at once, and so did the fault tests on real
processes. I had also guessed that leaving Ratis would save CPU by itself. It saves none that shows: the entries are few and large, as before.

## Long runs

Separate machines ran these, 640 cores for ten minutes in the last row. Each row is on the code that the failures of the row before had changed.

| schedules of the consensus and identity layer | of the whole system | failed |
|---|---|---|
| 47,892 | 35,934 | 62 |
| 85,278 | 57,748 | 60, of which 49 by a new invariant that took a half-deleted log for an intact one |
| about 900,000, stopped early | about 200,000 | 24 |
| **1,000,060**, with 401 million confirmed writes | **200,160**, with 47 million confirmed items | **none** |

None of these failures was a lost entry or a stale read. The rarest two would not have shown in 30,000 schedules. The simulation has since gained
a fault, in which a whole machine is put back with its marks, and an invariant against old disks. With those, 175,822 and 44,913 other schedules
were clean.

## Speed and failover

Three nodes on 10 cores, alternating with 0.2.0 on an otherwise idle machine. The candidate also had the archive's new checks. Every run was exact.

| | 0.2.0 (c03bed4) | the new core (acc3e65) |
|---|---|---|
| Offered 3 million/s: confirmed, million/s | 2.27, 2.79, 2.36 | 2.41, 1.89, 2.39 |
| CPU an attempt, µs | 4.25, 3.44, 4.01 | 4.01, 5.14, 4.05 |
| A kill at 250,000/s: longest gap, ms | 497, 462, 461 | 416, 477, 404 |
| p99 of those 12 s, ms | 406, 374, 365 | 316, 383, 304 |

The same comparison with all the later changes, among them the new rules for verdicts, the checks of the ledger and of logged duplicates, and
each ledger replica's own publishing. The kill came after a shorter warm-up.

| | 0.2.0 (c03bed4) | 67106d8 |
|---|---|---|
| Offered 3 million/s: confirmed, million/s | 2.27, 2.34, 1.88 | 1.98, 1.95, 1.63 |
| CPU an attempt, µs | 4.27, 4.10, 5.12 | 4.91, 4.95, 5.92 |
| A kill at 250,000/s: longest gap, ms | 445, 430, 530 | 417, 518, 500 |

So the failover is as it was, and the top rate is 13 to 16% lower in each pair. That came in after acc3e65.

Profiles of both at 1.2 million/s, on a busy machine, showed where, in ns an attempt: the second replica's check of each archive file 280, the entries' digests 59, ledger
replicas that no longer borrow a publish about 200, the new verdict rules about 130, and the peer threads 160. All but the last are safety that was asked for, so the rate had to be found elsewhere.

| alternately with 0.2.0, million/s when saturated | 0.2.0 | this code |
|---|---|---|
| 3099de4: a scanner for JSON, hand-packed messages, the check by columns. Unprimed | 0.53 (the host kept its cores waiting), 1.99, 2.30 | 1.89, 2.01, 2.03 |
| 3f74d99: also Parquet by pages, cheaper lookups and sums, a leaner gateway. Primed | 2.49, 2.64, 2.71 | 2.40, 2.85, 2.46 |

I had expected the second row to gain a quarter, from the small benchmarks of its parts. At 1.5 million/s it does take 12% less CPU than 0.2.0, but saturated it takes as much, and its median
rate is 7% lower with the ranges overlapping. The saturated runs were not profiled. They last 35 s from a node's start, in which the compiler has taken up to a quarter of the CPU in other profiles.

## Review of the host

An independent reading of all that surrounds the core: the packages `group`, `host`, `log`, `identity`, `machine`, `migration`, `node` and `net`,
and the changes to `members`, beside 0.2.0's host and log. It looked for what the simulation can't see: real threads, the real kernel, Netty
and `Error`s. Each fault has a test that failed first.

| fault | harm | test |
|---|---|---|
| Netty writes what an encoder made before it threw. After a failed allocation, the next frame's head took the orphaned payloads, and every checksum passed. 0.2.0 has it too | A follower stores other bytes than its leader | `FrameCodecTest.aFrameThatIsWrittenInPart…` |
| One failed read deleted the checkpoint. 0.2.0 deleted it only for a wrong checksum | With a trimmed log and no other replica, the shard is lost. It now stays until it is replaced | `DiskFaultTest.aCheckpointThatIsUnreadable…` |
| Damage was known by the words for EIO. Linux fails a direct read of a bad sector with ENODATA, and words follow the locale | The replica tries the same log for ever. Any failed read of an open file is now damage | `DiskFaultTest.aLogThatOpensButCannotBeRead…`, with EISDIR. ENODATA is from reading the kernel; no failing device was at hand |
| Netty looked up a peer's name on the thread that connects, which now drives Raft | A slow name server stops all of a node's shards | `RouterTest.aSlowNameServer…` |
| Only `RuntimeException`s were caught. The JVM exits for a full heap, but not when threads or direct memory run out | The core went on half changed, or a log or a keeper waited for ever | `ErrorTest`, `LocalMachineTest` (written with its fix) |
| Each entry that had left memory cost an open and a direct read. 0.2.0 read runs | A replay or a catch-up goes at one entry a seek. 2,000 entries took 2,000 reads, and now take at most 20 | `PhysicalLogTest.entriesThatAreReadInOrder…` |
| A start looked only for logs, so it missed the files of a half-deleted replica | They stayed for good | `ReplicationTest.aStartFinishesTheDeletion…` |

Suspected and found sound: the hand-overs between the node's loop and a replica's (status before entries, proposals across a restart, read
barriers), calls that come back into the core from a failing connection, scrubbing a segment while it is written or renamed, a failed sync,
the order of a stop, and offsets past 2³¹. That is by reading alone.

Left as they are:

- A file that can never be *opened*, as with wrong permissions, counts as passing trouble. It ends each of the scrubber's passes over its shard
  with a warning, and a part of a checkpoint keeps its replica from starting. 0.2.0 copied such a file again. ([Since fixed](../bugs/replicas/2027-01-07-part-that-may-not-be-opened.md).)
- `Disk.exists` says no when the system can't tell. ([Since fixed](../bugs/cold-storage/2027-01-07-cold-links-dropped.md).)
- A connection that dies silently on the data lane alone is left to TCP, as in 0.2.0.

**The tests' changes since 0.2.0** were read for strictness. Five had lost some, and have it back:

- `CrashAtEveryStepTest` took a log's deletions for a replica's.
- `ArchiveProtocolTest` let a replica stop itself in every test.
- The simulated writers dropped an early item, where they now send it until it is judged.
- A simulated node's service, and any read of its logs, could fail unnoticed. Only a log file that is missing is excused now.
- `NodeClockTest` lacked the exact stamp, and the node that has heard nobody.

`TokenCacheTest` changed with the product: a node that has never heard a control leader answers 503 for a token that 0.2.0 took from any
replica. A test now holds that. The simulation stops checking a node's checkpoints once its disk has been full, faltering or damaged, which are
all new faults.
