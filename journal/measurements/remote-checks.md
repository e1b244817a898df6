# Runs of `RemoteCheck` on separate machines

These were made on earlier releases. [Fault tests](../../docs/internals/fault-tests.md) says how to run it.

The present consensus has had three runs of `RemoteCheck` on separate machines, ten minutes in all, with power cuts of one, two and all nodes.
None lost or doubled a click, or sealed a wrong total. Confirmations resumed 15 to 20 s after all nodes lost power at full load.
[The journal](../decisions/fault-tests.md#after-consensus-was-replaced) has them. Two later schedules struck clusters of three and five at 250,000 attempts/s, and broke no rule either.
But [no day sealed](../decisions/fault-tests.md#after-mending-and-the-second-redesign-of-the-clicks-path) while their faults and load went on, and two emptied nodes of five needed 85 s for 2 GB each. The figures below are of release 0.2.0.

Nine runs of `RemoteCheck` beside `clickledger load --scale 1`, at 250,000 attempts/s: 52 minutes in all, on clusters of three and of five
4-core virtual machines, with TLS. Their traffic went through tunnels on the same cores, so times are rough. **No rule was broken**, over 798
million archived rows and 16 million recorded items, and every seal equalled a recount of the archive.

A *gap* is a time in which no node confirmed a request that touched every click shard. One request may wait longer: with these faults
every 15 s or so, the generator's p99 was 11 to 27 s. The aim is a gap of at most 2 s when a minority is killed, paused or cut off.

| fault, drawn at random | longest gap |
|---|---|
| One or two nodes lose power | 1.7 s |
| They are paused | 1.5 s |
| They are cut off, one way or both | 2.0 s |
| Their packets are delayed by 60 ms, and 8% are lost; or their clocks step | 0.8 s |
| A node is emptied or destroyed, or has bits flipped | 2.04 s |
| The replicas go from five to three and back | 1.3 s |
| One or two disks do 40 operations a second | 1.5 s; but **6.9 s** under a leader while two other nodes caught up |
| A second node of three fails while the first is being rebuilt | Until it is back: 13 s |
| All nodes lose power | 9 to 13 s, starting the JVMs included |

## A large id index

`clickledger load --scale 1 --scenario dedupe-state`, on three 8-core machines with 32 GB, and `memory.ids=200m`, so that about 730 MB of
fingerprints spilled to disk. During the replay one node was killed, and then another was emptied.

| figure | result |
|---|---|
| Attempts, and duplicates among them | 267 million, and 30 million |
| Totals | Exact for all 400,001 advertisers |
| Confirmation p99 while filling at 250,000/s | 45 ms |
| The killed node was ready after | 7.0 s; the aim is 30 s |
| The emptied node, with 12 GB to copy, after | 59 s |
| A node's greatest resident memory | 5.3 GB |
| Rate while every second attempt repeats an old id | **206,000/s** of the 250,000 offered. The rest was refused or waited |

On 4-core machines and earlier builds, the killed node took up to 17 s, the emptied one up to 261 s, and the replay ran at 130,000 to
169,000/s. [The journal](../decisions/fault-tests.md) has every run.
