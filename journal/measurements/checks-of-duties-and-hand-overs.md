# Checks of duties, recycled logs and hand-overs

A model that wrote none of the product recorded what clients sent and got back while real nodes failed under load. It compared the record with the
[promises](../../docs/promises.md), using the [earlier checker](checks-after-the-fork-rules.md) and its separate implementation of the rules of counting.

**No run lost a confirmed click, counted one twice, or sealed a wrong total. Three lesser conditions failed:** eight rejections named the wrong cause, some writes took over 5 s, and a change of duty makes a recount start again.

## What was checked

All of the earlier table, and these:

| promised by | check |
|---|---|
| [The hand-over](../../docs/internals/hand-over.md) | Each row lies in the shard that owned its id at its stamp. A child's positions go on from its parent's, and inherited files equal the originals. Retries and verdicts of older ids count as if nothing had moved. The growth ends, and every day is sealed, exported and verified |
| [Duties](../../docs/internals/duties.md) | Clicks are confirmed again when only replicas that stored have the whole log |
| [The log](../../docs/internals/disks.md#torn-or-damaged) | A torn write is not taken for damage |
| [Credits](../../docs/credits.md) | Each confirmed one is stored once, with a gapless number, and changes the right invoice |
| [The API](../../docs/api.md#sending-clicks) | Each write is answered within 5 s, unless its own node was paused or ended |
| [Slow nodes](../../docs/internals/health.md) | No node stays avoided |

Bodies were arrays and lines, with shuffled and unknown fields, quoted and 19-digit ids, and both forms of time. `import` sent more clicks through the routing client.

| new fault | what it does |
|---|---|
| Computing | Kills, pauses or empties a shard's computing replicas. Kills and pauses may take all of them |
| Relay | Pauses some computing replicas, and kills the rest as the first wake |
| Growth | Runs `nodes shards`. Once a chosen step's message passes between nodes, it kills or pauses a minority, or all |
| Torn write | A write to a log keeps a random two thirds of its sectors, and the machine reboots. On a minority, or on all |
| Stop and go | Pauses a minority again and again, for 80 to 400 ms |
| Flood | Sends 200,000 attempts for one shard at once, while each disk write takes 250 ms |

## Runs

Each had 210 to 300 s of load, offered at 800 to 2,000 attempts a second. They also drew from SIGTERM, partitions, emptied disks and machines put back.

| commit | nodes | click shards | seed | faults | clicks | rows of ids from before their hand-over | seals | counts and seals | writes over 5 s | recounts that failed |
|---|---|---|---|---|---|---|---|---|---|---|
| 35c7c25c | 3 to 4 | 3 to 6 | 1 | 13 | 226,653 | 3,072 | 6 | right | **14** | **1** |
| 35c7c25c | 5 to 6 | 5 to 8 | 2 | 10 | 235,000 | 3,047 | 6 | right | 0 | **4** |
| c60e6810 | 3 | 1 | 3 | 13 | 255,301 | | 5 | right | 0 | 0 |
| c60e6810 | 5 | 5 to 9 | 4 | 11 | 125,292 | 1,726 | 5 | right | **3** | **1** |
| 03cfd6ae | 3 to 4 | 3 to 7 | 5 | 16 | 154,907 | 4,819 | 5 | right | 0 | 0 |
| 03cfd6ae | 5 to 6 | 5 to 13 | 6 | 17 | 129,042 | 4,270 | 5 | right | 0 | **1** |

Seed 3 had one shard and long rows, so that 38 log files were written over. Two of its six torn writes lay over old records. The other runs recycled few files or none.

Three trial runs don't count, since the rig itself failed in them. In one, a paused node woke and stopped on a signal that the rig had not sent, as the shell that had started it ended.

## A rejection with the wrong cause

In seed 6, eight clicks were answered `too_old`, though the archive shows that their shard had rightly rejected them as `in_future`. Four of five nodes had just restarted, and the manual clock was leaping by two hours.

By reading the code: a node with an old map has a write cut again for parent and child, and `WritePart` joins their answers under the later stamp. The gateway chose the code by comparing the event time with that stamp, and not by the shard's status.
The two stamps must differ by over 5 minutes for that.

The status now decides, and `UntimelyClickTest` holds that. Each item also keeps the stamp of its own shard, for the distance in `detail` and the answer to a void that finds no click (`CutWriteTest`). Those stamps stay on the node that asked, so no message changed. No run was made after these fixes.

## Writes with no answer within 5 s

| of 50,635 requests | |
|---|---|
| Answered in time | 38,641 |
| No connection, since the node was down or starting | 11,075 |
| A kill ended the connection | 788 |
| SIGTERM had ended the connection. Each failed within 0.1 s | 59 |
| The node was paused, and took under 5 s apart from that | 55 |
| **Answered late** | **17** |

The late ones took 5.05 to 5.65 s. Each went to a node that had just started and was not yet ready, on cores that other work overloaded. That is a [known issue](../../docs/known-issues.md#further-faults).

## A change of duty makes a recount start again

A replica that begins to warm refuses for a moment to give its manifest. `RecountService` takes that for a failure, logs a stack trace, and discards what it had counted of that shard.
The same happens when a replica leaves a node, and then the log may say that an archive file is missing. Each such day was counted again and sealed rightly. This is not fixed, and its cost on a full day was not measured.

## The checker

It failed each of eleven doctored records: eight of the earlier ones, a lost credit, rows lost by a new shard, and an answer after 5.1 s.

| change | why |
|---|---|
| A write may take 5 s, not 6, and a fault of another node excuses nothing | Stricter |
| A new shard's positions count from its birth | Documented |
| Between faults, a node that serves but is avoided as slow counts as recovered. At the end all must be ready | A slow node reports not ready on purpose |
| `import` may have rows rejected as ahead of the cluster's time. Changed after seed 1 failed on it | The rig's clock goes on while the cluster is down |

## Not covered

`nodes trust`, real power loss (unsynced writes to other files survived), separate machines, TLS, the real clock, damaged or full disks, sustained overload, removing nodes, upgrades, backups, cold files, the Kafka sink and spend.
Nor freshness, or whether a stalled shard delays the seal. To save CPU the nodes ran with only the JVM's first compiler, so the runs say nothing of speed.
