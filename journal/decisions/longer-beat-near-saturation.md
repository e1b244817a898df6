# A longer beat saves 4% near saturation, and is not built in

[Later](click-path-of-0.5.0.md#the-beat) the 10 ms beat became the usual one at lower rates too. One of 20 ms is still not built in.

**Problem.** Each round costs messages, log entries and syncs, whatever it carries. [One run](../measurements/click-path-of-0.4.1.md#each-prototype) had a beat of 20 ms save 80 ns an attempt, and raise the p50 from 20 ms to 30.
Equal runs differ by ten times that gain.

**Measured.** So the beat changed between 10 and 20 ms every 2 s within each run, at 2.2 million attempts a second ([the method](../measurements/click-path-after-streams.md#method)). These are the nanoseconds an attempt
of the threads that take part in rounds: the network loops, the peers', the replicas' and the blocking ones. Each cell has two windows.

| run | 10 ms | 20 ms | gain |
|---|---|---|---|
| 1 | 2,309, 2,251 | 2,087, 2,302 | 86 |
| 2 | 2,544, 2,541 | 2,160, 2,315 | 305 |
| 3 | 2,246, 2,188 | 2,073, 2,095 | 133 |
| 4 | 2,600, 2,674 | 2,455, 2,567 | 126 |
| 5 | 2,088, 2,053 | 1,958, 1,898 | 143 |
| 6 | 1,922, 1,970 | 1,877, 1,775 | 120 |

**The gain is real: about 130 ns, or 4% of an attempt.** The four runs that kept up had a p99 of 41 to 49 ms with both beats mixed. Latency was not timed by beat.

**Why it is not in the product.** What was timed is a fixed beat. No rule for when to lengthen it has been built or timed, and a wrong one costs 10 ms where the p99 is already near its limit of 50.

| rule | by reasoning |
|---|---|
| The last rounds' writes took long | Fires on long round trips at any load |
| Many writes a round | Misses senders with large requests |
| A loop has left sockets unread for 250 ms | It [did not seem to fire](what-feeds-an-overload.md) even in an overload |
| The loops were busy for over a quarter of the last beats | The likeliest. A loop reads for only 4 ms before it ends a round, which must then grow too |

`Linger.NEXT_BEAT_MS` must follow the beat. `experiments/overload/switches.patch` has the change that was timed.

`BeatLength` now takes round trips off a write's time, which removes the objection to the first rule. But once commits take 20 ms, entries are that far apart anyway, so by reasoning only the gateways' messages would be saved. It is still not built.
