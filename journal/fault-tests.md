# Real processes under faults: what was checked, and what it found

**Problem.** The [simulation](simulation.md) runs without Ratis, disks, sockets or DuckDB, and the load generator only compares
totals at the end. Neither can see a confirmed click that was lost and then sent again, a revision that went back for a second,
or a refusal that was stored. The checks in `clickledger.faults` were written from the promises and the manual, by someone who
wrote none of the product.

| option | finds | built |
|---|---|---|
| Compare final totals | Losses and doubles that don't cancel | yes: `clickledger load` |
| A general linearizability checker | Any misordering, but its search is exponential, and counts may lag by design | no |
| **Tag each delivery, and hold every answer against the archive** | Which delivery made which row, so every answer has one right value; the checks are a sort and a sweep | yes |

Partitions are made by a TCP proxy, since a firewall needs root. It holds bytes and delivers them late, and can't lose or
reorder packets. Nor can one machine lose power. Both were left to the separate machines.

## Do the checks catch anything?

Six bugs planted in real nodes break all the nine rules that they should, and each of the 27 rules is broken by one forgery in
a sound history. Both run in every build.

## One machine

27 scenarios take about four minutes on 32 cores. They found:

| defect | how it showed | mended by |
|---|---|---|
| **Confirmed clicks were lost** when a whole machine was put back from an image, beside a lagging node, with the third cut off. Peers saved its mark only every 5 s, and a starting node asked them only once | `hard-case-image` passed on its first run and failed on its second: 3,438 confirmed items missing, entries changed, revisions gone back | Marks are saved every second, and a node exchanges no Raft message with one that has not yet said what it remembers. A new scenario starts the witness 5 s late |
| A replica stayed down after all disks had been full to the last byte | `disk-full` failed two of its first three runs, on a crowded machine, and then passed over twenty times on code that still had the bug | Two hangs in closing a Ratis member. A loop of filling and freeing stuck once in 49 rounds before, and never in 175 after |
| A node repaired one damaged index file for each restart, 3 s apart | `flipped-files`: not ready after three minutes, with about 40 segments | Checking all files after a second damaged one |
| A zone such as `+08:31:22` was accepted, and its second period never sealed | A trial of `RemoteCheck`. No wrong total was sealed | Refusing a zone whose days begin inside a minute |

[The final round](#the-final-round) found a fifth. The first two show how little one pass proves. Nor did these tests find the lost commit that "Don't acknowledge entries that a
vote has overtaken" mends, though all the local soaks below ran with it.

One test was wrong, and was corrected before it first landed: it expected two nodes of five to serve nothing, though with three
replicas they were a majority of some shards.

Six more seeds of `RandomFaultsTest` had no violation. Nor had four five-minute runs of `Soak` at 25,000 attempts/s plus about
5,000 recorded items a second, which have no power loss.

## Separate machines

Five 4-core virtual machines with five replicas and TLS, and a 4-core client. Their traffic went through tunnels on the same
cores, so speeds are rough. The generator sent 250,000 attempts/s and the recorder about 5,500 items a second more. A disk of
8 GiB holds six minutes of that, so each run began afresh, had a cut under load halfway, and ended with a second seal.

| run | minutes | rows archived | recorded items confirmed | faults | violations |
|---|---|---|---|---|---|
| 1 | 4 | 64.8 million | 1.30 million | One of each kind, by a list | none |
| 2 | 5.5 | 88.5 million | 2.04 million | 25, drawn at random | none |
| 3 | 5.5 | 88.6 million | 1.91 million | 18, drawn at random | none |
| 4 | 5.5 | 88.6 million | 2.44 million | 6, by a list, with a machine destroyed and replaced | none |
| 5 | 5.5 | 88.5 million | 2.35 million | The same | none |

The kinds were power loss of one, two and all nodes, pauses, two-way and one-way partitions, disks at 30 to 50 operations a
second, delay with up to 10% packet loss, emptied disks, and destroyed and replaced machines. In every run the generator's
totals were exact for the 19,513 advertisers that it sampled, and both seals equalled a recount of the whole archive.

**That is 26 minutes, short of the 30 that we wanted**, and only 11 of them were drawn at random; machines could be had only late.
Runs 2 and 3, and 4 and 5, ran side by side. All began before the last mending of disk identity.

| fault, in runs 1 to 3 | longest gap in confirmations; the aim is 2 s |
|---|---|
| One or two nodes lose power | 0.8 s |
| One node is paused | 0.9 s |
| One node is cut off | 1.6 s |
| Two nodes are cut off | **2.6 s**; over 2 s in 3 of 13 cases. A fourteenth left no majority while a third node started, and took 6.8 s |
| One disk is slow | 1.6 s; two at once, in run 4, **4.0 s** |
| All nodes lose power | 10 to 14 s, starting the JVMs included |

A gap is a time in which no node confirmed a request that touched every click shard. One request may wait longer: p99 was about
4 s in the seconds after a partition.

In run 3 the generator confirmed only about 8,000 attempts/s for its first 45 s, when delay, loss and a power cut met its
warm-up. The recorder had no gap over 0.8 s in that time, so the cause is probably in the generator's client, perhaps its opening
thousands of TLS connections at once. [It was reproduced later](load-generator.md#a-storm-of-handshakes).

## Not covered

- Anything past three days of cluster time: the 60-day limits and cold storage are left to the simulation and their own tests.
- Backups, fraud rules and tokens under faults; more than five nodes; zones; a shard whose majority loses its logs.
- A disk that lies about `fsync`, and a torn block.
- The whole suite on two cores. Only `disk-full` was run there.

## The final round

After the mending of disk identity, 27 of the 28 tests passed. The new scenario, `hard-case-image-first`, lost 20,632
confirmed items on the code before that mending, and none after.

The other, `replace`, had passed twice before, and found this. Node 2 was cut off while a shard's voters changed from 1, 2, 3 to
2, 3, 4. It caught up, was elected, and its first entry named 1, 2, 3 again: **a committed change of voters was undone**. When
node 2 was then destroyed, the shard stayed down although 3 and 4 were up. No wrong answer was seen, but two such sets of voters
have majorities that don't meet, so it could lose clicks. The likely cause is that Ratis forgets every configuration from an
append's first index on, even if the append only repeats entries that the log holds, and so truncates nothing. That is read from
the logs and from Ratis's code.

`RaftInboxTest` then reproduced that behaviour, and such a repeat [now reaches Ratis as a heartbeat](replication-library.md#a-change-of-voters-that-came-undone).
The scenario is unchanged. After that mending all the tests on one machine passed, once. The soaks and the runs on separate
machines came before it, so they do not vouch for it.
