# The main job, and why it needs a cluster

**The job:** confirm a click durably, count it exactly once on the dashboard, bill it in a sealed period, and explain every later
change. **The number** that we optimise is confirmed attempts per second per server core, with every replica and the archive
included, in requests of 100 clicks, while the totals stay exact.

## Why not one machine

| need | figure | what one machine does |
|---|---|---|
| A confirmed click outlives a machine | the first promise | It can't. This reason alone decides it. |
| Confirmations go on when a machine is lost | within 2 s | It stops until the machine is back. |
| Exact dedupe over a day | 2 billion ids: about 8 GB of fingerprints and 100 GB of files | It fits, at today's size. |
| Raw clicks kept for 62 days | about 60 GB a day, 3.7 TB | It fits, but one copy is no archive. |
| Ten times the peak | 2.5 million attempts/s | CPU would do; the disks and a day's ids (20 billion) would not. |

So throughput is the weakest of the reasons. At the peak of 250,000/s the real work is well under one core, and what a cluster adds
is mostly consensus. That shaped the rest: few Raft groups, large entries, and no service beside the nodes.

## The boundary that everything is built on

A shard's logic is a `Replica`. It sees the world only through a `ReplicaContext`: a serial loop, a log to propose to, a folder of
immutable files, and calls to other shards. We first meant to put only the *state machines* behind that boundary, and to leave the
leaders' work (batching, ticks, delivering batches, archiving, sealing) in the server. But the bugs that lose data are usually in
that work, in what a new leader does after a crash half-way. Behind the boundary, the seeded simulation runs it too. The cost is
that this logic is written with futures rather than blocking calls.

Messages, log entries and checkpoints are records encoded as CBOR by Jackson, with the clicks inside as one packed byte array.

| option | for | against | chosen |
|---|---|---|---|
| A hand-written codec for each message | No copy | Some 60 message types, each a place for a bug | no; not built |
| Protobuf or SBE | Schemas, evolution rules | A generator in the build, and a second set of types to map | no; not built |
| Records as CBOR, clicks as packed bytes | A new message is one line | A few more copies of 40 bytes a click; field names are part of the format | yes |

The first version of the codec hid all getters, to keep helper methods out of the format. That hid the record components too, and
every record decoded as zeros. Nothing failed to compile. The first round-trip test found it.

## Time zone rules are frozen at creation

Replicas must agree on where a day ends, and two nodes can have different time zone data. The plan was for the control group to
log borders some days ahead, and for every shard to stop stamping where its borders ran out. That puts the control group, slowly,
on the path of a click, and makes a manual clock that jumps 60 days a three-step protocol. Instead `init` writes the zone's offsets
for a hundred years into the cluster's definition. The price: if a government changes its rules later, periods keep the old
borders. They still tile time, so no click is lost or billed twice, but a day may start an hour off local midnight.
