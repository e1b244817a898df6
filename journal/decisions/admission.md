# Admission: one full shard, and overload that feeds itself

One full shard got every request refused. And offered 4.2 million attempts/s, 0.3.0 once confirmed 1.7 million where it had just done 2.4.

## What to refuse

| option | why not, or why |
|---|---|
| Whole requests while any shard is full, as before | One slow shard stops all |
| Only the full shard's items, always | Every body is parsed. Worse, the manual's own Python sender repeats whole requests. If each of *n* shards takes half, a request gets through once in 2^*n* tries, and each try stores its other parts again |
| **The full shard's items, but whole requests while most shards are over half full** | The median shard then paces the senders, and only a slower one refuses by item |
| The same, weighted by each shard's traffic, so that routed requests are refused unread too | A node's routed senders would get its other senders refused. The routing client's own window keeps refusals few instead |

This table is reasoning. Only the chosen option was built.

## Voids that overtake their clicks

The overtaking happens at the senders, so a node can know of it only by answers of `pending`.

| option | result |
|---|---|
| Refuse verdicts whenever clicks are refused | Reasoned away. A refused verdict is late by a second, while the clicks fall ever further behind. It would also starve the voids for a flood of fraud |
| Each waiting void holds its token back until 500 more clicks are stored | With 3% of the voids waiting for good, each burst had all but its first request refused. Verdicts had a median of 12.5 s, against 4.7 s for their clicks |
| **The same, with credit for 1,000 waiting voids** | 6.0 s against 3.4 s, with the routing client |

It keeps step only for a sender that sends in order. The plain generator repeats thousands of requests in any order, and its verdicts still ran ahead: 2 to 3 s against 7 to 10 s.

## What really fed the overload

I had blamed the voids and the compiler. Counting the reason for each repeated request showed something else.

1. **The client sent everything twice.** A network thread with thousands of readable sockets answers nothing for a second or more, not even a health check. The client took that for a stall,
   dropped the node's connections, and sent 5,728 requests elsewhere, of which the node stored many all the same. Duplicates were 5 to 10% of the attempts, where the traffic has 3%. A node now gets four times the usual time of its writes.
2. **The limit forgot too soon.** It returned to rest after one second with no refusal, which is just the time that `Retry-After` keeps senders away. They came back together, to a limit of two or three seconds of work. It now waits for three.
   This one was found by reading, and `ItemLimitTest` has its model.

Three nodes on four cores, offered 2.4 million/s, in this order on each cluster. The machine had a load of 40 to 190, and equal runs differ by a quarter. *Bounded* is the same offer with a buffer so small that nothing is refused, and stands for the top rate.

| build | plain | bounded | plain | routing | duplicates, plain |
|---|---|---|---|---|---|
| Before those two changes | 842,000 | 912,000 | 673,000 | 1,301,000 | 3.0%, 4.3% |
| After, with other changes to the nodes as well | 648,000 | 742,000 | 844,000 | 1,645,000 | 3.0%, 3.0% |

So plain senders got 92% and 74% of the top rate before, and 87% and 114% after. **That is too noisy to show that 90% is kept.** The two changes were not timed apart. Routing has requests of 500 clicks, and plain of 100.
Refusals had a median of 0.4 to 1.1 s, **which is not at once**. That includes the generator's wait for a connection or its window, and the node's own share is not known.

## Not built: refusing when the network threads are behind

A refused request must still be read and answered, which was about 350 of a network thread's 780 ns a click. A thread that is offered twice its capacity *C*, and refuses the rest at once, takes *x* with
780 *x* + 350 (2 *C* − *x*) = 780 *C*. That is 19% of *C*. Leaving the rest in the sockets keeps all of it, and the senders' connections bound the wait.

## An overload in `prime`

The rehearsal ends with 1.5 million clicks at once to the recorded node, which took 14 s on a busy machine and had 2,307 requests sent again. **Its gain is not shown.** In one pair, the first overload took the compilers 12.3 s without it and 11.1 s with it, with 410
and 527 deoptimizations. In a pair with a burst and no refusals, 14 and 7 of the gateway's compiled methods were thrown away. Most of the compilers' work is probably methods that become hot only at the higher rate.
