# Background work gives way

## The problem

At high rates the slowest confirmations follow the roll of a segment. Writing and checking its files, taking its ids into the table and merging
the ledger's runs keep several threads busy for tenths of a second, and a thread that serves clicks then waits for a core behind them. A
confirmation passes a dozen such threads. [An earlier trial](jvm.md#threads) of nice values had found nothing.

## Options

Three primed nodes shared 6 cores of an 8-core virtual machine, with the generator on the other two (Linux 7.3). Within one run, every 5 s, the
background and compiler threads were given the next policy (`experiments/scheduling.py`). Each figure is the median p99 of five such periods, in ms.
Every run was exact.

| policy | 850,000/s on 3.2 cores | 650,000/s on 4.0 | 650,000/s on 4.5 |
|---|---|---|---|
| Ordinary | 65 | 94 | 191 |
| A time slice of 100 ms | 79 | 114 | 169 |
| That, and nice 5 | 49 | 96 | 116 |
| Nice 10 | 54 | 66 | 106 |
| **SCHED_IDLE** | 29 | 51 | 61 |

The three machines differed by 1.8 times in speed. Taking turns flatters the low priorities a little, since they can leave work to the next period.

I had expected the long slice to win: the kernel lets a waking thread with a shorter slice preempt, and the background keeps its fair share, so
nothing starves. It did nothing. A likely reason is that only SCHED_IDLE makes a busy core count as free when a waking thread is placed.

As built, on 10 cores at 1.5 million/s (3f74d99, primed, three alternating runs), with the right to go back taken away to turn it off:

| | p99, ms | CPU, µs |
|---|---|---|
| On | 27, 29, 26 | 3.78, 3.75, 3.52 |
| Off | 38, 52, 34 | 3.32, 3.46, 3.31 |

So it takes a third off the tail, and costs 6 to 14% more CPU. The run with it off always came second. One run at 80% of six slow cores had a p99 of 700 ms and more with it on, and had no
pair without it. The fingerprint table's updater holds a lock that lookups need, which may explain that.

## Why not always

Beside a thread that never sleeps, one under SCHED_IDLE gets 0.3% of a core. The archive and the ledger would fall behind under overload, and on a
machine that other programs fill, a collection would wait for a starved thread with the whole node stopped. So `GivingWay` reads each second how idle
the node's cores were in the last two. Below 3% the threads run at the ordinary priority, and the node behaves as it did before. A program that
suddenly fills the machine can so stall a node for up to three seconds, which the cluster takes as a pause.

Going back needs `RLIMIT_NICE` of 20, which the systemd unit grants. Where that is missing the threads never give way, and the node logs so. Nice 10 was
not taken as a second best, since it can't be undone either.
