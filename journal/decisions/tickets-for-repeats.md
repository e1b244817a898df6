# A shard knows a node's repeat by its ticket

## The problem

On 96 machines with no fault, the archive held 420 million attempts for 388 million sent, and new clicks were answered `duplicate`. Nearly all of that was in the runs at 4 and 6 million a second.
That run does not tell the nodes' repeats from the senders'. By the code, a node sends a write again in three cases, and busy cores cause each:

1. The lead moves. At all times 3 to 19 of those nodes were avoided as slow. The router follows a new claim at once, and the old leader answers `UNKNOWN` for its entry in flight.
2. `SilenceWatch` replaces a connection whose far end has read nothing for 1.5 s.
3. A heartbeat takes 2 s, and all connections to that node are dropped.

Each repeat was looked up, logged, applied and archived again, just when there was no time for it. Its duplicates also count toward the share by which `ClickLanes` takes a token for one that replays.

## Options

| option | |
|---|---|
| Wait longer before a repeat | Slows every failover, and only makes the repeats rarer. Not built |
| Wait for the old leader's answer while it is up | It says `UNKNOWN` itself if it hears of the new term first. It does nothing for cases 2 and 3. Not built |
| The leader remembers its calls | Needs no format, but misses case 1, the likeliest. Not built |
| Know a repeat by its rows' digest | The log has only the entry's. And a sender's own repeat would be `accepted` twice. Not built |
| **A ticket for each call, in the log** | Covers all three, and a dead leader too. It costs about 14 bytes a message in the log, and changes no timer. Chosen |

A leader is told that it leads only once it has applied every earlier entry. So when it admits a repeat, the first try is either in its memory or in no log that can win.

The memory is no part of the shard's state. A checkpoint doesn't have it, and forgetting is safe: the repeat is stored again, as before. The opposite error would confirm clicks that were never stored.
So a ticket is a random number for the node's run, plus the call's number, scattered over 64 bits, plus a hash of the items.

The 6 s cover an ordinary write's 4. A backfill is repeated for 12 s, so after a cut of 8 s its rows were still stored twice and answered `duplicate`. Keeping answers for 14 s would end that.

Verdicts have tickets too. The log names a request only if it holds it whole, since only then is its answer the entry's outcome. Credits have none: their repeats are not stored, but may be answered `duplicate`.

## Measured

Three real nodes on four shared cores took 1,020,305 new clicks through node 1, at 30,000 a second. Nodes 2 and 3 were paused in turn, eight times for a second (`experiments/overload/repeats.sh`).
The builds alternated. The sender repeated nothing, and all totals were exact.

| | 0.4.1 | with tickets |
|---|---|---|
| Answered `duplicate` | 260, 1,297, 336 | 0, 0, 0 |
| Longest gap, ms | 267, 482, 380 | 432, 330, 341 |

The run on 96 machines was not repeated. Three overloaded nodes on one machine seldom repeat a write, so tickets showed no gain in their rate.

## Tests

`RepeatedWriteTest` loses every first answer, moves the lead twelve times under load, and pauses a leader. It expects no `duplicate`, and each item once in the archive. With no tickets, 8 of its 13 cases failed;
in the others no write was cut off after it was logged. The clients of every seeded schedule now have tickets, so the audits hold remembered answers against the archive under all faults.
