# The seeded simulation: where to cut

**Problem.** Real processes under faults give a few dozen failovers an hour, and a failure that doesn't repeat. The mistakes
that cost money need two or three things at once, such as a leader change between a seal's compare and its close.

| option | finds | cost | built |
|---|---|---|---|
| Real processes only | Everything, rarely | Minutes a schedule; no replay | yes, as the second layer |
| Ratis inside the simulation | Our use of Ratis too | It has its own threads, timers and files, so no seed would repeat | no |
| A small Raft of our own under the replicas | Bugs in a Raft that we don't ship | More events per entry | no |
| **What Raft guarantees, without Raft** | All that is above `ReplicaContext`, storage code included | About 0.1 s of CPU a schedule | yes |

The simulated log is one committed sequence per shard. It keeps the awkward parts of the real thing: a deposed leader that
doesn't know, proposals that fail as unknown and commit anyway, followers that lag, and catch-up from another's checkpoint.

The oracle is the archive. Each delivery carries a serial number in a field that the rules ignore, so every answer can be
matched with its row. The plain model of the rules then says what every status, window, invoice and seal must be. A
dashboard read must equal the sum of some prefix of each click shard's changes that reaches at least to its watermark.

Days pass by jumps of the clock, since a day of real ticks would be 170,000 entries a shard. Each seed draws its own subset
of faults, because with all of them at once little gets done between failures.

## Does it catch anything?

Eleven mistakes are planted around the real replicas, and each must break a named invariant. When they were added, eight fell
to the first seed. Confirming after a lost leadership took 13 seeds, reading without ReadIndex 37, and calling an unknown
outcome "not stored" 60.

## What it found

| finding | how often | whose fault |
|---|---|---|
| The verdict store deleted the archive's `verdicts-*.parquet` files | 98 of 100 | Product; it lost data |
| A slow archive write threw when another's files overtook it | 2 of 1,000 | Product |
| A seal waited out the 10-minute timeout of a lost recount request | 1 of 1,000 | Simulation: it lost a message and kept the connection, which TCP can't. The transport fails the calls of a silent peer, so now an unanswered call fails after 20 s |
| A request that its client had given up on was stored during the audit | 1 of 1,000 | Simulation: the audit now waits 8 s after the last timeout |
| The audit asked a replica to lead before it could win, and waited for ever | 6 of 100,000 | Simulation: it now waits for the election, and fails if that never comes. The six seeds pass on the same product code |

## Long runs

| product code | schedules | time | result |
|---|---|---|---|
| `104dfea`, before tuning | 100,000 | 19 minutes on 8 busy threads | The six failures of the audit above, and no other |
| `e2160c0`, with retention and backup | 30,000 | 10 minutes on 4 | None failed. Stopped because the click log changed |
| `e0203b3`, with the followers' shortcut | 60,000 | 23 minutes on 4 | None failed. Stopped because the shortcut was taken out |
| `89ce8dc`, after tuning | 30,000 | 10 minutes on 4 | None failed. Stopped for lack of time |
| `85430de` and `bbf3169`, during the redesign | 30,000 and 40,000 | 4 and 8 minutes on 8 | None failed |
| `185d903`, after it | 100,000 | 16 minutes on 8 | None failed, over 23.6 million confirmed items and 360,000 seals |
| `e686dba`, two small fixes later | 55,000 other seeds | 9 minutes on 8 | None failed |

We expected many more product bugs. The likely reason is that each part had been tested against the same model by itself
before they met, and that every request was idempotent from the start. The simulation doesn't see Ratis, threads or DuckDB,
so it says nothing about those.

## Moving the cut below consensus

2027-01-06. The table at the top chose wrongly: all the bugs that lost clicks were below the cut. With [a core that has no thread](consensus.md),
the simulation now runs the shipping host, logs, marks, membership and cluster time, and the ideal log is deleted.

| question | answer | why |
|---|---|---|
| How does it see inside? | A wrapper around each replica, and one around each disk | The product has no switch or hook for tests. The one concession is that a `Machine` says how large a log segment is |
| How does it learn of a bug that the node survives? | It is the nodes' logger, and any logged exception that no injected fault explains ends the schedule | A keeper restarts a replica after any failure, which would otherwise hide it |
| How do days pass? | Wall and monotonic clocks jump together, as in a suspend | Cluster time no longer follows the wall clock alone |
| How many disks may it harm? | One at a time, or two of five, until the leader counts on no incarnation that is gone | More is past the promise, and would only show as a stall |

A schedule of the whole system now costs about 0.3 s of CPU where it cost 0.1, and one of the consensus layer alone 0.2 s. I expected the
latter to be ten times cheaper. Heartbeats, ticks and encoding are most of both.

Most failures of the first long run were the simulation's own: it skipped hours while a clock was wrong, audited before the scrubber had
come by, or took a second disk before the first was really replaced. [The rest](consensus.md#what-the-first-runs-found) were not.
