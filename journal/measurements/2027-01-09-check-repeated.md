# The check of every promise, repeated

[The earlier check](2027-01-09-check-of-every-promise.md) ran again on 07907d6f, after the changes to hand-overs, Raft, copying, recounts and the client.
A model that wrote none of the product ran it, with the checker and its limits unchanged.

**No run under load lost a confirmed click, counted one twice or sealed a wrong total. Four writes took over 5 s. Reading the changes found one request that was unsafe to repeat.**

## Runs

They stored 32.8 million attempts, and `verify` passed on all 43 seals. All had voids, rules and credits. Up to five shared 16 cores, and the machine's load average was 45 to 85, so they say nothing of speed.

| nodes | click shards | confirmed/s | attempts | backfilled | seals | faults | result |
|---|---|---|---|---|---|---|---|
| 3 | 3 to 4 | 251,570 | 29,777,427 | | 1 | Kill, two pauses, two cuts, emptied disk, slow disk | held |
| 3 to 6 | 3 to 6 | 3,444 | 478,957 | 212,623 | 5 | Kill, SIGTERM, pause, short stops, cut, emptied disk, machine put back | held |
| 3 | 3 to 5 | 2,884 | 719,860 | 310,422 | 6 | Kills of one, two and all, SIGTERM, pause, short stops, one-way cut, emptied disk, hung disk, machine put back while its witness is away | **4 late writes**, all else held |
| 3, TLS | 3 to 5 | 3,362 | 796,601 | 337,503 | 8 | Kill, pause, cut, emptied disk, a new certificate authority | **56 broken connections, of the sender's making**, all else held |
| 3, TLS | 3 to 5 | 3,432 | 558,848 | 232,343 | 6 | The same, with the sender mended | held |
| 3 | 3 | 3,546 | 477,001 | | 1, empty | Pause, cut, emptied disk, two faults of the bucket, restore | held |
| 3 | 3 | 4 | 254 | 105 | 16 | Two kills, pause, cut, on nearly empty days | held |

| of 82,927 write requests | |
|---|---|
| Answered in time | 70,025 |
| No connection, since the node was down or starting | 11,895 |
| Its node was killed or stopped | 790 |
| Its node was paused, and took under 5 s apart from that | 107 |
| A backfill, within its documented 16 s | 50 |
| Broken at once by the sender's TLS library | 56 |
| **Late** | **4** |

Those four got 503 after 5.2 to 5.4 s, from a node that had just started and had no quorum. That is the [known issue](../../docs/known-issues.md) on busy cores, and is still not fixed.

## Finds

**`nodes trust` could vouch for a later disk.** The request names no boot, and the command had come to repeat it for two minutes. In a trial with no quorum, it was given for a node that was down with its current disk.
That node started from an old copy 30 s later. A repeat trusted it, and a confirmed click was then accepted as new. The repeat must arrive some seconds after the start, which the trial forced by a pause. Unforced, it came too early to do harm.
bb0ffab6 sends the request once. The trial was [repeated on it](#once-more-on-the-final-code). A single request that waits in a paused node can still arrive late.

In the same outage the command once chose the paused node, and waited all 120 s without trying the live one. With a quorum, four other commands went round a paused node.

**The broken connections were Python's.** All came within 9 s of a kill, on connections to the other nodes. After a failed TLS write, Python 3.12 raises the same error for the thread's next socket.
Two sockets and a toy server showed that without the product. The sender now clears OpenSSL's error queue before each request, and the run was made again with the same seed and options. That change is reviewed below.

A node dropped one peer connection with `SSLProtocolException` just as it ceased to trust the old authority. No promise suffered, and the cause was not traced.

## Once more, on the final code

Two runs and the trial of `nodes trust` were repeated on ee4eeca1, one after another and once each. The runs had new seeds, and the rig was unchanged.
The build was not primed, and the nodes saw 16 cores, which they shared with CI.

**No confirmed click was lost or counted twice, no total was wrong, and `verify` passed on all 17 seals. The checker failed one run, for one reset connection.**

| seed | load average | confirmed/s | attempts | backfilled | seals | faults | result |
|---|---|---|---|---|---|---|---|
| 42 | 40 to 99 | 3,490 | 842,262 | 366,580 | 6 | The ten kinds above, a cut, a slow disk, a reboot and a machine put back, with growth from 3 to 5 click shards | **1 unexplained reset** in 17,342 writes, all else held |
| 45 | 8 to 49 | 4 | 223 | 105 | 11 | Kill, two pauses, two cuts, on nearly empty days | held |

**The reset came from a node that had been killed.** The connection was opened 152 ms after the SIGKILL and reset 2 ms later, along with eight older ones.
The rig had recorded the node's end 4 ms before it was opened, while the kernel still held the listening socket, and the checker excuses only connections from before that record.
That flaw of the rig is not mended, and the run was not repeated. No write passed its time limit, which doesn't show that the known issue is gone.

**`nodes trust` no longer reaches the later disk in that trial.** It failed with a 503 in 2 s. The node that then started from the old copy was not trusted, and the confirmed click got `retry`.
A second trial went on to resume the paused node, and the click was then a `duplicate`. A single request that waits in a paused node was not tried.

**The change to the TLS sender is sound**, by a review of someone who didn't write it. It repeats no request, and the checker is as it was.
Against a toy server, the rig's sender lost a healthy connection after a broken one 10 times in 10 without the change, and never with it.
It still reported a broken pipe, a reset, a close, half an answer, a bad TLS record and silence.

## Not covered

- On code after 07907d6f, all but the runs above. None aims at the refusal `shut_out` (99a66464), or plants the wrong statement that 81d54fb2 guards against.
- TLS, backfill or a restore at 250,000 a second, and more than six nodes or three replicas.
- The Java client under load, and a `Retry-After` over 1 s. The rig has its own senders, which never aim at an overload.
- Heartbeats that move between loops, which needs 12 cores: only the nodes of the first table's last run, and those on the final code, saw so many.
- Expiring tokens, running totals, changes after a seal, `state.dir` and containers.
- All that the earlier page leaves out, except TLS.
