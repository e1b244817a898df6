# A log of our own

Superseded in part by [recycled logs](recycled-logs.md): files are now written over, and a torn tail is known by trailers in the sectors.

## The problem

With [Ratis's log](replication-library.md), a 50 KB entry cost 3.0 ms of CPU over three replicas. At 1 million attempts/s Ratis's
threads took 0.70 core, and at 250,000/s 0.40. The profile showed four causes: each segment was first filled with zeros, all bytes
went through the page cache, the CRC was summed in Java, and every commit woke three more threads.

## What a durable append must cost

[LogFloor](../experiments/LogFloor.java) on ext4 without a journal, in a busy 32-core VM. CPU of the writing thread in µs, of which
about 45 are its own wake-up. One run.

| way | 4 KB | 48 KB | 488 KB |
|---|---|---|---|
| Zeros ahead, through the page cache, as Ratis does | 328 | 278 | 1,829 |
| Appended, through the page cache | 311 | 280 | 1,825 |
| Over an old file, through the page cache | 214 | 208 | 1,058 |
| Appended, direct I/O | 268 | 272 | 396 |
| Over an old file, direct I/O | 207 | 180 | 281 |

I had blamed the zeros. They cost almost no CPU; the first touch of fresh pages does. And three syncs take 0.6 ms before anything is
sent, which leaves little of the 1 ms an entry that we aimed at, whatever the library.

## Options

| option | verdict |
|---|---|
| Tune Ratis's log | It has no setting for direct I/O or the CRC |
| MicroRaft 0.9 over a log of ours | Read, not built. It snapshots only at the entry last applied, while our checkpoints finish behind that; it keeps the log in a ring of fixed length; it finds a follower's end one round trip an entry; and it answers each commit with another message. Each needs a workaround, as Ratis did |
| Raft of our own, in the seeded simulation | Not built. It would leave the least code, but elections and changes of voters are where a library's years of use count most |
| One log and sync for all of a node's shards | Not built. It could save at most two thirds of 0.24 core at 250,000/s, needs a migration, and makes one flipped bit cost every shard its vote |
| Recycled segments | Not built. Old bytes in place of zeros would hide the difference between a torn write and damage |
| **Ratis over a log of ours, in Ratis's file format** | Chosen. Nothing migrates, and the checks at start stay as they were |

The price is reflection, since Ratis has an interface for its log but no way to supply one. In return six workarounds went: the
directory sync after a roll, the sync of the vote's folder, the marks around a truncation, stopping the cache's thread before a
close, holding back a write's failure, and the dozing updater.

Zeros ahead came back for small syncs only. They made a sync of 4 to 120 KB about 20% cheaper (208 to 231 µs against 260 to 307 at
40 KB, three runs each), and double the bytes written just when those are few.

## Results

Other work loaded the machine, on which the old entry took 3.0 ms when quiet. Threads are in cores over three nodes, from single runs of
`clickledger bench`.

| | Ratis's log | ours |
|---|---|---|
| A 50 KB entry over three replicas, all threads, ms ([EntryCost](../experiments/EntryCost.java), medians of three) | 3.8 (3.4 to 4.2) | 2.5 (2.5 to 2.6) |
| Log and Ratis threads at 1 million/s | 0.70 | 0.35 |
| The same at 250,000/s | 0.40 | 0.26 |
| p99 through the minute of a kill | 296 ms | 51 ms |

The last row's first figure is the release's, from a quiet machine. The second also owes to a pre-touched heap, and to followers that stand in turn after 330 ms. Ratis's timer took 300 to 1,000.

The aim of 1 ms an entry is missed. Of the 2.5, the network threads take 1.3, the logs 0.8 and the replicas' loops 0.3, mostly in
wake-ups and cold caches. At 1.5 million/s the logs take 0.15 µs an attempt. In 27 s at that rate, 34 log writes or syncs took over 15 ms
and none over 40, so the log is not what makes the tail there.

## What lost

[Sending to a bare majority](../experiments/bare-quorum.patch) at once, to the rest with the next heartbeat, and to all if a commit takes
4 ms. At 250,000/s the log threads fell from 0.24 to 0.19 core and the network threads from 0.46 to 0.43, 3% of the whole. The p99
rose from 25.3 to 28.5 ms, past its target. One run each. Followers that merely *apply* once a heartbeat cost no latency, and stayed.

## Two more ways to lose data

Replacing the log meant reading all that Ratis does around it.

- When a follower replaces an uncommitted tail, Ratis first notes the changes of voters that the append carries. Its log then reports
  each dropped entry, and Ratis forgets all changes from there on, the new ones included. The follower keeps the old voters, and if it
  wins an election it logs them again. `RaftInboxTest` reproduces this on 0.1.0. Our log makes no such report.
- Ratis leaves its lock between winning an election and taking the lead, and then checks only that it is a candidate. A thread that is
  held up for an election timeout could lead a term that it never won. This is from reading, and was not reproduced. The log now
  refuses a leader's entry unless the stored vote of that term is for itself.

An append no longer waits for anything, so it now runs wholly under Ratis's lock. A vote can't overtake it, where before we noticed
afterwards that one had.

## Majorities that could elect nobody

Ratis lets a member vote only if its own log names it, and only for a candidate that its own log names. Both strand a sound majority.

- A leader logs the change that adds a newcomer, and dies. The newcomer has not heard of it and refuses to vote, though the new voters
  need it.
- C is down while A's replica moves to D. Then B is lost and C returns. C refuses D, whom it doesn't know, and D's log is later than C's.

Both came from reading, and each now has a test that failed before. `Ballots` answers those requests itself. Voting for a stranger is as
safe as any vote; a removed member can't use it to disturb a group, because it is given only when no leader has been heard.

On 0.1.0 a third stall was seen in a fault test: a newcomer was wiped while it caught up, and no later change was accepted. Ratis gives
up on such a newcomer only after half a second with nothing to commit. The usual commits no longer pass through it, so it now does.

## A test for the glue

All three of 0.1.0's late bugs were races that whole-node fault tests met only now and then. `RaftChaosTest` runs five bare members
that change leader or voters several times a second, under lost, late and repeated messages. It catches a planted commit by a minority.
It missed a planted read without a majority until half of its faults were aimed at the leader. Ratis's threads keep it from being seeded.
Three runs of 1,000 faults, from before that change of aim, went through 1,255 leaders and 275,000 entries with no violation.

## A format of our own (2027-01-06)

With Ratis gone, nothing held the log to its format: a vote file without a checksum, and truncations that renamed and deleted
files. [Marks that count records](disk-identity.md#marks-that-count-records-2027-01-06) need a log whose count never falls, so
ballots, truncations, resets and trims became records. A vote now shares a sync with the entries around it, where it took a file,
a rename and three syncs. Direct I/O, the zeros ahead and the rule for a torn tail stayed.

| question | options | choice |
|---|---|---|
| What happens to a torn tail | Cut it off and append; or begin a new segment | A new segment for each run. Its first record says how many records came before, so the torn bytes are never read as damage. Recovery changes nothing, and a log that is not believed is kept exactly as it was found |
| A checksum for the length | It would tell a flipped length at once | No. A sector that was half written with a record's head would read as damage. Undoing each of 40 possible flips still works |
| Zeros at a record's edge | A length begins with zero bytes, and one checksum in 256 ends in one. At a sector's border, a flipped record would pass for a torn one | The first and last byte of a record are never zero |
| A thread for each log | 0.2.0 had one | One batch at a time goes to a shared pool. The seeded simulation can run that, and it is still one hand-off each way |
| Damage that the checkpoint covers | Always a new incarnation, which is simpler | Trim past it, as 0.2.0 did. A cluster of one node has nobody to be swapped in by |
| What is damage | Every failed read; or only what the system calls an I/O error | The second, by the error's text, since Java gives no number. Taking a shortage of descriptors for damage would cost all nodes their votes under one flood |

`LogCrashTest` runs random ballots, appends, truncations, resets and trims over three starts, and ends them at every step in turn,
in four ways: a power cut that tears sectors, a kill, a kill with a power cut after the next start, and a full disk.
`PhysicalLogTest` flips every bit and tries every cut. One limit remains from 0.2.0: a flipped bit in a record that holds a whole
sector of zeros reads as a torn write, and only the mark shows it. ([Since fixed](../bugs/replicas/2027-01-07-lone-bit.md).)
