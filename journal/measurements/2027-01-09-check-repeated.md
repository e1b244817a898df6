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
bb0ffab6 sends the request once. That fix was read, and the trial was not repeated on it. A single request that waits in a paused node can still arrive late.

In the same outage the command once chose the paused node, and waited all 120 s without trying the live one. With a quorum, four other commands went round a paused node.

**The broken connections were Python's.** All came within 9 s of a kill, on connections to the other nodes. After a failed TLS write, Python 3.12 raises the same error for the thread's next socket.
Two sockets and a toy server showed that without the product. The sender now clears OpenSSL's error queue before each request, and the run was made again with the same seed and options. Nobody else has reviewed that change.

A node dropped one peer connection with `SSLProtocolException` just as it ceased to trust the old authority. No promise suffered, and the cause was not traced.

## Not covered

- Code after 07907d6f: the holding of checkpoints (81d54fb2), the refusal `shut_out` (99a66464) and the fix above.
- TLS, backfill or a restore at 250,000 a second, and more than six nodes or three replicas.
- The Java client under load, and a `Retry-After` over 1 s. The rig has its own senders, which never aim at an overload.
- Heartbeats that move between loops, which needs 12 cores: only the last run's nodes saw so many.
- Expiring tokens, running totals, changes after a seal, `state.dir` and containers.
- All that the earlier page leaves out, except TLS.
