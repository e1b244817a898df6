# Upgrades without a stop

## The problem

Nodes of 0.1.0 and 0.2.0 refused each other, so each upgrade stopped the cluster, and the only way back was a backup.

## Options

| question | options | choice |
|---|---|---|
| When new formats start | As soon as the last node is upgraded; when an operator says so | The operator. A bad release usually shows itself only after it runs everywhere, which is just when the automatic way ends the way back |
| Where the version lives | In each connection's greeting; in each shard's log; in the roster | The roster. A greeting says nothing of a node that is down and will read the log later. An entry in each log would make finishing a job over all shards that can stop halfway. The roster is decided once by the control shard, and each node already keeps a copy that it can read before it starts |
| A node that is down at the finish | Assume that it was upgraded; refuse | Refuse. The change also names the roster that was checked, so a node that is added meanwhile fails it |

Replicas hear of the new version at different moments. That is safe because the version steers only what a leader proposes, and every node can read the
new formats by then. A node that is put back in the instant between the check and the finish shuts itself out when it hears the roster.

`context.log` refuses an entry that is too new. The same refusal for checkpoints would stop sound replicas: one whose copy of the roster is late may rightly
save a newer one. So such a save waits until the roster allows it. A late replica loses seconds, and a release that writes new state too early keeps its log
in place of a checkpoint that the release before could not read. The test's second build makes that mistake. New kinds of files are still unguarded.

## Measured

Three local nodes with 2 GB of heap, primed, took 25,000 attempts a second for 200 s (`experiments/rolling_upgrade.sh`). The second build differed as
`NextRelease` makes it: a field in a message and one in a log entry. There were five restarts, one of them a step back, and then the finish. The machine has 32 cores,
and other work ran on it throughout.

| run | machine's load | p50 | p99 | longest gap | totals |
|---|---|---|---|---|---|
| no restarts | about 25 | 24 ms | 39 ms | 248 ms | exact |
| upgrade | 38 to 67 | 28 ms | 165 ms | 491 ms | exact |
| upgrade, right after the run with no restarts | 19 to 27 | 24 ms | 83 ms | 351 ms | exact |

The target is a p99 under 100 ms. Three later runs on a quiet machine (3099de4, unprimed, default heaps, 25,000/s for 150 s, the same five restarts) had
36, 37 and 35 ms, with longest gaps of 137, 145 and 103 ms and exact totals. One run at 250,000/s, on a busy machine and with the load ending before the last restarts, had 349 ms.
A node that has just started takes its share of requests while its code is still cold, which is the likely cause. The full rate has not been timed on a quiet machine.
