# Spend, pacing and dashboard reads

[at_size.py](../experiments/spend/at_size.py) starts three young, unprimed nodes with 12 ledger shards, and reads with the Java client. A follower pauses for 1 s between calls, and its age is that of its last watermark, sampled every 20 ms.
CPU leaves out the compilers. Snapshots and pacing check their sums.

## On four shared cores

One run each, with the sender and the reader on the same cores.

| case | result |
|---|---|
| Spend's age at 20,000 late clicks a second, p99; the same from a node's kill on | 3.4 s; 4.3 s |
| Dashboard reads beside that load | 2,550 a second. Their CPU was lost in the noise of the load's |

A profile of reads is flat. Of about 700 samples that belong to them, finding the figures has 77, writing JSON 57, and CBOR between nodes up to 190. The rest is HTTP, routing, witnesses and futures, in many small parts.
