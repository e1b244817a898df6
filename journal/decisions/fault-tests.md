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

[The last round](#the-last-round-before-010) found a fifth. The first two show how little one pass proves. Nor did these tests find the lost commit that "Don't acknowledge entries that a
vote has overtaken" mends, though all the local soaks below ran with it.

One test was wrong, and was corrected before it first landed: it expected two nodes of five to serve nothing, though with three
replicas they were a majority of some shards.

Six more seeds of `RandomFaultsTest` had no violation. Nor had four five-minute runs of `Soak` at 25,000 attempts/s plus about
5,000 recorded items a second, which have no power loss.

## Separate machines, before 0.1.0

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

## The last round before 0.1.0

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

## While the hot paths were redesigned

After 0.1.0 the log, the id index, the archive and the ledger's publishing were all rebuilt. Someone who wrote none of it read
each change, the replication layer against the source of Ratis 3.3.0, and soaked the builds as they came.

| found | how | outcome |
|---|---|---|
| After a damaged archive file, a shard refused every verdict for good, while its status said healthy | `flipped-archive`. The leader had begun to read files before proposing; a read threw inside a future's stage, and its requests were never answered | The requests are refused and the replica restarts. It was never released |
| `seal-stalled` was too loose | Reading. Its early correction was right, but dropped every check of refusals, and it could pass with no read of the period | Neither side may now confirm an item for a shard whose majority is on the other. With the sides swapped, that fails 999 times |
| `hard-case-barely-old` was wrong | It failed with 352 reads served in an outage. Ledger shards now log once a round, and had logged nothing in the 200 ms after the copy: their logs ended at the same entry on both disks. A replica that has forgotten nothing may serve | It waits until every shard has committed after the copy, which took 140 ms. With the check of the local mark taken out of the product, it loses 342 confirmed items and fails |
| Two slow disks paused confirmations for 2.5 s | The leader noticed its stalled disk after 1.4 s | The log is trimmed on another thread than the one that watches |
| Old retries cost a leader about 45 µs each | [The dedupe state](#the-dedupe-state) | A batch's reads are shared among the cores |

Reading found no way to lose a confirmed entry or to serve a stale read. That says little: the log's author found one in 0.1.0
that this reading had passed over, in which a follower that replaces its log's tail keeps outdated voters.

Each of these runs had a fresh cluster of 4-core machines, 250,000 attempts/s for up to six minutes, and a cut under load. **None broke a rule.**

| build | nodes in each cluster | faults | what was special |
|---|---|---|---|
| `626ca14`, which is 0.1.0 | 5, 3 | 23 | |
| 0.1.0, then `fd92bf2` | 5, 3 | 25 | All nodes lost power under load, and came back on the new build |
| `0454eb3` | 5 | 26 | Two nodes at a time, flipped bits, and replicas from five to three and back |
| `d9f2d3c` | 5 | 26 | Two nodes at a time |
| `4e024d5` | 3 | 5 | Aimed at commits without the leader's disk: one disk is slowed, that node and a second lose power, and they return while the third is cut off |
| `332b8cf` | 3 | 17 | |
| `211ac49` | 5, 3, 5 | 20 | A machine of the third cluster was destroyed and replaced |
| 0.1.0, then `bbf3169` | 5, 3, 5 | 7 | The same upgrade, with one node 12 s behind the others |

On one machine, three click replicas were made to replay a whole log of 0.1.0 with `--ids long`, whose segments end by
size. Afterwards all nodes held the same files, byte for byte. Of three runs of `Soak` at `9ac7c7d`, one passed, and two ended early
because a restarting node found its port taken: that machine gave outgoing connections the ports from 16384 on, which include the tests'.

## After the last change

Three schedules of faults were drawn at random. Each struck three fresh clusters at once, of five, three and five machines, for 350 s of load.
So the nine runs make 52 minutes, of which 17 are distinct schedules. Faults of two nodes at a time spared the cluster of three.
`log.keep=64m` made a node that was away copy files sooner than it would by default.

| build | faults | rows archived | recorded items confirmed | violations |
|---|---|---|---|---|
| `185d903` | 23 | 265 million | 4.7 million | none |
| `e686dba`, two small fixes later | 20, with a machine destroyed and replaced. That delayed the last two past the load | 266 million | 5.9 million | none |
| `e686dba` | 23 | 266 million | 5.9 million | none |

[The summary](../measurements/remote-checks.md) has the gaps. Those over 2 s, other than after all nodes lost power, were:

| gap | when | why |
|---|---|---|
| 6.6 and 6.9 s | One slow disk, under a click leader, while two nodes that had just started caught up | **Not mended.** The leaders logged the stall only after 5 to 6 s. Our guess is that their loops waited for a read, so that no entry waited for the log, which is all that the check looks at |
| 13.0 and 8.2 s | A second node of three failed while an emptied one was still copying | There was no majority |
| 2.6 s | 32 s after all nodes had lost power during a change of replicas | Not looked into |
| 2.04 s | Just after a node was emptied, 15 s after a change of replicas began | Not looked into |

Ledger publishes at this rate are far above the size from which followers borrow them, though we did not count the loans. The fault
tests on one machine may stay below it.

Two claims of the changelog were tried on one machine. A node of 0.2.0 and two of 0.1.0 refused each other, and the two went on serving. 0.1.0
refused the click shards' data of 0.2.0, which 0.2.0 then opened again.

## The dedupe state

`clickledger load --scale 1 --scenario dedupe-state` ran three times on separate machines, with `memory.ids=200m`. About 730 MB of
fingerprints spilled to disk on each node. It sends 219 million attempts at 250,000/s; then, for 216 s, every second attempt repeats any earlier
one. Early in that replay one node was killed and started, and then another was emptied.

| build | machines | attempts | duplicates | killed node ready | emptied node ready | replay, of 250,000/s offered | result |
|---|---|---|---|---|---|---|---|
| `0454eb3` | three, 4 cores, 16 GB | 242 million | 19 million | 9.9 s | 177 s | about 130,000/s | **The generator gave up**, two minutes behind. The seals then needed no adjustment |
| `9ac7c7d` | five, the same | 258 million | 26 million | 16.6 s | 261 s | 169,000/s | Exact for all 400,001 advertisers |
| `211ac49` | three, 8 cores, 32 GB | 267 million | 30 million | 7.0 s | 59 s | 206,000/s | Exact for all |

No duplicate passed, but **no run kept up with the replay**. Each old retry reads a spill file, a locator and a page of Parquet, and
new clicks wait behind those reads. Only the last run shared them among the cores; it did about 260,000/s once all three nodes served. Its
machines also had room to cache all 12 GB of files, so we can't say which of the two helped more. The emptied nodes of the first two runs copied only 40
to 60 MB/s. We did not establish why, but in such rebuilds the shards tend to copy from the same node.

## After consensus was replaced

2027-01-06. Consensus, the log, disk identity, cluster time and the verdict rules were all new. Someone who wrote none of them went through
[the promises](../../docs/promises.md) to see what the recorded histories no longer covered.

| not covered | added |
|---|---|
| The second version of the verdict rules: every void had its click's exact time or none | Voids that are a second off, at the horizon's border or past it; that name the right or a wrong advertiser; or that change an earlier void. The checks' own recount says which must be rejected |
| Separate entries for a window's voids and reinstatements: only their sum was checked | Each is held to the recount |
| A leap of all clocks under `STAMP_IS_TRUE` | A fault of the runs on separate machines. No build records one; see below |
| Two of the six planted bugs no longer fired, because reads now come wrapped with their caller | They are unwrapped. `ChecksCatchBugsTest` had rightly failed |

The runs on separate machines had 4 cores a node, TLS, no primed JVMs, `log.keep=64m`, 250,000 attempts/s offered, and a cut under load.

| run | build | nodes | seconds | faults | rows archived | recorded items confirmed | violations |
|---|---|---|---|---|---|---|---|
| 1 | `8623c56` | 5 | 240 | 18 drawn at random, then all nodes lost power | 59.3 million | 898,000 | One window, by a check that was wrong |
| 2 | `8623c56` | 3 | 130 | 7 by a list: two nodes lose power, one with a slow disk, and return while the third is cut off; all clocks leap three days; all nodes lose power twice in 9 s; a node loses power while it is rebuilt | 3.4 million | 439,000 | none |
| 3 | `34c25ac`, after the last fixes | 5 | 215 | 13 in a random order, with power cuts of one, two and all nodes and an emptied disk; then all clocks leap 25 h | 55.3 million | 613,000 | none |

- **The check that was wrong** was the new one for separate entries. A window's only click was voided, reinstated and voided again within
  100 ms. Separate entries would have taken the total below zero, so the ledger [netted them](ledger-checks.md#voids-and-retractions-in-one-window), as
  the manual allows. The check now sums the two only in windows where a click turned void twice. That is still stricter than before, as a second person
  confirmed. Run 1 broke no other rule.
- **Run 2 had its load for only about 20 s.** The generator ended on a status that had a watermark and no time, which is documented
  for an outage. It is mended. The recorder went on to the end.
- **A leap of all clocks can't be recorded on one machine.** A scenario that put all three 25 h ahead broke five rules, and was dropped. The rig's cluster is
  `local`, where any click pulls the time forward, and the recorder sends clicks from 24 h ahead. So the time leapt a day, as [documented](../../docs/time.md),
  and later clicks fell past the last period that the checks read. `ClockLeapTest` has the leap, without a history.
- **A power cut on these machines keeps direct writes**, and tears no block. So it tests the marks, checkpoints and archive files, and the log's
  recovery, but not that the log flushes the disk's cache. Only the simulated disk tests that.

| fault | longest gap in confirmations |
|---|---|
| One or two nodes lose power; one is paused, emptied or cut off one way, or has a slow disk | 0.9 s |
| Two nodes are cut off | **2.7 s** in one of three cases; the aim is 2 s |
| In run 3, two nodes fail while a third starts or is rebuilt | 3.9 and 6.8 s, and 22.6 s with a power cut of all nodes 8 s later. We take it that there was no majority, but the logs don't say when the rebuilt node voted again |
| All clocks leap | **2.4 s**. We did not look into it; the leaps were not quite simultaneous |
| All nodes lose power | 8 s with little load. **15 and 19.6 s** at full load, of which starting the JVMs took 6 to 9 s; 0.2.0 took 9 to 13 s |

On one machine, three nodes of 0.2.0 were killed under 30,000 attempts/s, after a seal, and started on the new build. All 140,140 clicks that a recording
sender had seen confirmed were there. The generator's totals were exact for 40,001 advertisers; entries, invoices and the seal were unchanged; the exports
of both releases verified; and a file and a rule that 0.2.0 had voided could be retracted. 0.2.0 then refused the folders.

## After mending and the second redesign of the click's path

2027-01-06. The JSON scanner, the packed messages, the lookup of old retries, the followers' sums, the Parquet writer, the recount of old voids,
mending, outvoting and the overload limit were new. A model that wrote none of them ran `RemoteCheck`, with its checks unchanged, on separate machines.

Each schedule struck a cluster of five and one of three at once. They had 4 cores a node, TLS, no primed JVMs, `log.keep=64m` and 250,000 attempts/s offered.
Traffic went through tunnels on the same cores, so times are rough. A fault hit one node of three, and one or two of five. Each run ended with two sealed days.

| build | seconds | faults | nodes | rows archived | recorded items confirmed | violations | mends |
|---|---|---|---|---|---|---|---|
| `652c4b1` | 80 | A power cut, a partition and an emptied disk | 5 | 20.5 million | 298,000 | none | none |
| | | | 3 | 20.5 million | 240,000 | none | none |
| `3f74d99` | 490 | 21 in a random order: 7 power cuts, 1 of all nodes, 2 emptied disks, 5 partitions, 4 pauses, slow disks and packet loss | 5 | 124.8 million | 810,000 | none | none |
| | | | 3 | 125.4 million | 1,400,000 | none | none |

The generator's totals were exact for the 19,513 advertisers that it sampled. The whole-system simulation of `3f74d99` passed 67,741 schedules,
and the consensus simulation of `652c4b1` passed 1,001,000. Later commits are not in these figures.

The longer run had these gaps of over 2 s:

| gap | nodes | when |
|---|---|---|
| 19.6 and 17.9 s | 5, 3 | All nodes lost power, and were started 4 s later |
| **18.6 and 10.4 s** | 5 | A third node lost power, or was cut off one way, while two emptied ones were still copying. There was no majority |
| 10.6 s | 5 | Two nodes lost power 3 s after two others had started |
| 6.4 and 6.6 s; 5.9 s | 5; 3 | Nodes failed 5 to 6 s after others had started, which were still behind. In two of the three cases the logs show them copying a checkpoint |

- **Rebuilding is slow when the survivors are saturated.** Three nodes of five could not quite take the load, and the two emptied ones needed 85 s for about 2 GB each.
  The emptied node of three needed about 15 s. We did not find out whether the low priority of background threads is the cause.
- **No day was sealed while the faults went on.** The cut came 200 s into the longer run. Both clusters were still recounting when the load ended 290 s later,
  and sealed within 80 s of that. Promise 5 allows the delay, but this run shows no seal that completes under load.
- **`status` blamed the clocks of two nodes that were only restarting.** It said that they were down, and also that their clocks were over 2 s off. No clock had been moved.

## Not covered

- Anything past three days of cluster time: the 60-day limits and cold storage are left to the simulation and their own tests.
- Backups, fraud rules and tokens under faults; more than five nodes; zones; a shard whose majority loses its logs.
- A disk that lies about `fsync`, and a torn block.
- Top ads, and counts by hour or day. The recorder reads only minutes.
