# Slow reads, silent nodes and a rolling restart, on one machine

Five nodes with TLS shared six cores of a busy machine. **Each figure is from one run**, and every run was exact. The aim of 250,000/s was not run.

## Reads without routing, while one node has 50 ms of delay

| reads/s | client | nodes | p50, ms | p99 |
|---|---|---|---|---|
| 1,000 | Takes the nodes in turn | Primed | 12 | 146 |
| 5,000 | The same | Primed | 9 | **2,030** |
| 5,000 | Passes over a node whose requests wait for a connection | Cold, by mistake, with the cores full | 2,277 | 15,622 |
| 5,000 | The same | Primed | 14 | 133 |

The last two rows are of a later build, with other changes too.

The likely cause is the client's queue. The generator reads over 512 connections, 103 a node, with one request on each. A read through the delayed node is delayed twice, on its way to the
leader and on its way back to the client. So those connections carry about 940 reads/s of that node's 1,000. A pool also opens only two at a time. That is arithmetic: the queue itself was not timed.
Passing over a node with a queue should bound the wait. The client now does that. A client that ignores `/health/ready` still pays the delay on the reads that it sends there.

## Routed, at 50,000/s and 1,000 reads/s

| fault | writes p99, ms | slowest click | longest gap | reads p99 |
|---|---|---|---|---|
| `--fault pause --fault-node 2,3`, over 35 s | 32 | 282 | 29 | 28 |
| `--fault roll --fault-for 2s`, over 70 s | **109** | 419 | 216 | 81 |
| The same with one core a node and only the first compiler, over 55 s | 10,043 | 16,941 | 919 | 22,250, and 672 failed |

During the rolling restart the nodes used 5.5 to 5.9 of the six cores, and 2.6 soon after it, when the p99 was 13 ms. So this rig mostly times starting JVMs.
The last row was meant to take that away, and failed: the cores were four fifths full before the first stop, so it timed an overload.
The logs also show a stopping node passing its leads to one that had started 5 s before. Preferring a warm node was not tried.

## An avoided node went on computing

On five machines, a node that stopped for 200 ms in every 300 was avoided, and still computed six replicas at the run's end. A replica's wait before it only stores doubles
whenever it is needed again, and earlier faults had often needed them. On an avoided node that wait is now 10 s at most, unless the replica has failed to store. The gain in the tail was not measured.
