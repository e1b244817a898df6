# `import` made no headway on a slow link (K48)

**Found by** the independent check of the clients, made by a model. At 2 Mbit/s, 60,000 rows should take 33 s. After 150 s the link had carried 36 MB, and the
cluster had 1,363 of them.

**Cause.** A hundred batches left at once and shared the link, so each ran out of its 7 s part-sent, and all started again.

**Fix.** `SendWindow` keeps the bytes under way to what the link carries in 5 s, learned from the answers.

| option | why not, or why |
|---|---|
| Time out only when no byte moves | A batch fits in the socket's buffer, so the client sees nothing move. And a node gives up on a body after about 10 s. |
| Halve on a timeout, grow on any answer | It grows until all time out again, and loses about every other round. |
| Aim for a delay well under 5 s | A shard that is away makes every answer take 4 s. The window would close on the other shards' clicks. |
| Narrow only past 5 s, which no node takes; widen to the measured rate | **Built.** It at most doubles in a round, since a shaped link passes a first burst at full speed. |

Two more things would have undone it. One large batch could never pass in 7 s, so after a timeout it gets as long as a node would give it. And on a link with
one queue, the health checks wait behind the batches and fail, on which the client dropped and repeated its requests. It now does that only if another node
answered a check in half the time, and checks get longer while they fail.

| link | rows | took | carried |
|---|---|---|---|
| 2 Mbit/s, shared evenly | 60,000 | 38 s | 8.6 MB for 8.1 |
| 2 Mbit/s, one queue | 60,000 | 37 s | 8.0 MB |
| 256 kbit/s, one queue | 8,000 | 43 s | 1.27 MB for 1.09 |

These are relays. The machine's kernel lacks the queueing discipline that I wanted for shaping real TCP, so packet loss was not tried.

**Cost.** A new client starts at 256 KiB, and needs about six round trips to have 16 MB under way. If it starts while a shard is away, it widens by only a
quarter in each round of 4 s. Each request sets one more timer.

**Tests.** `SendWindowTest` in simulated time, and three tests in `SlowLinkTest`.
