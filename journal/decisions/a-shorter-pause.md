# Where a hand-over's pause went

**Problem.** Growing to thirty machines had a p99 of 219 to 240 ms, against a target of 100. [Five fixes from reading the code](growing-in-one-plan.md#shortening-the-pause) had not moved the usual pause. So we [traced](../experiments/growth) it.

## The trace

Thirty machines at 250,000 attempts/s. Times are ms from the fence, as the median of the hand-overs under load: 19 in one run before, and 27 in each of three after.

| | before | after |
|---|---|---|
| Rows in the last segment | 18,900 | 8,100, 5,700, 6,700 |
| It is written | 17 | 13, 13, 13 |
| A follower has copied it | 74 | 32, 33, 33 |
| It is checked and listed | 86 | 51, 48, 55 |
| The checkpoint is compared and stored | 104 | 73, 68, 78 |
| The child has the seed | 114 | 100, 76, 86 |
| It has the files, and has logged its opening | 197 | 133, 126, 127 |
| It answers its first entry | 300 | 202, 184, 173 |
| The slowest write, at a gateway | 306 | 193, 185, 176 |

The log's "opening took" ends at the third row from the bottom. So it had hidden a third of the pause.

## What was changed

No rule of the model changed, and no format.

| wait | cure | its own gain |
|---|---|---|
| A follower paced its copy of the segment at 12 MiB/s, though it had asked for all of it at once | A file that fits the window of 2.8 MiB is not paced | That step fell from 57 ms to 20, partly through the smaller segment |
| Warming stopped at the first round under 400 ms | It goes on while rounds shrink by 30%, down to 50 ms, and still six times at most | A third of the rows. Not timed alone |
| The child fetched one file at a time | Four | About 20 ms, on one machine |
| Each poll for the seed brought three whole checkpoints, and waited for the slowest node | `CheckpointPoll` asks each node every 4 ms, for a newer one only | About 5 ms, on one machine |
| A new node began to lead in the interpreter, with a backlog | The child [rehearses](../../docs/internals/hand-over.md) on 200,000 made-up clicks | From the start of its logic to the first answer: 30 to 47 ms in four runs, and 88 in one without it. That run's slowest write took 716 ms, against 351 in an equal one with it |
| It loaded the hand-over's classes while clicks waited | `prime` adds three shards | None shown: a new node's first hand-over still cost 363 to 508 ms on one machine, against 457 to 594. That led to the rehearsal |

The figures of one machine are from three alternating pairs of growths from three nodes to six, with the third, fourth and last change together. Each is read from its own step of the trace.

We had blamed polls and ticks. They were the smallest part.

## What remains

About a dozen round trips and as many syncs follow each other, on machines where those take 2.5 and 0.5 ms, with p99s of 15 and 6. No single step takes a third of the pause now.

| not built | why |
|---|---|
| The child copies the segment while the parent checks and lists it | By the trace it saves up to 30 ms, but the child would hold unconfirmed files |
| The child opens from the parent's log | It replaces the seed, and so the model's rules |
| A gateway answers a batch's other clicks first | The sender would have to repeat the rest, which then waits longer |
| Resting between hand-overs | It lowers the p99, and delays as many clicks |
