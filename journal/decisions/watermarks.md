# Watermarks from the log

## The problem

A dashboard must say how complete it is, and a period may seal only when nothing more can be billed to it. Three reported
faults show what goes wrong with the usual event-time watermark: one client clock a day ahead moves it and drops honest
clicks; an idle partition stops it; and an idleness timeout, the usual cure, takes a blocked partition for an idle one and
closes a window without its clicks.

## Options

| watermark | idle partition | blocked partition | wrong client clock | built |
|---|---|---|---|---|
| Highest event time, less a bound | Stalls | Holds back | Moves it | no |
| The same with an idleness timeout | Goes on | Skipped: wrong | Moves it | no |
| The ledger's own clock, less a delay | Goes on | Skipped: wrong | No effect | no |
| **Stamps of ticks in each click shard's log** | Goes on | Holds back | No effect | yes |

The watermark speaks of arrival and not of event time. That is the only thing that the cluster can know, and since a click
is valid for 24 h, no event-time watermark could be both true and recent. Late clicks become revisions.

## How a tick works

A tick is a flag on a log entry. It closes a numbered batch, whose `throughMs` is the shard's stamp. Stamps never go back, so
nothing earlier can follow. Every ledger shard gets its part even when that is empty, so silence always means trouble.

- **Two ticks a second.** An entry costs about 2 ms of CPU over three nodes, so an idle shard costs about 0.004 core. Under load
  a tick rides on an entry that is going anyway. Once a second would add 250 ms to mean freshness, of a 3 s budget.
- **Ticks go per shard and not per partition.** An idle partition is then no special case at all.
- **The cut needs no command.** The first entry stamped at or after a cut closes the batch before its own rows apply.
- **The watermark is strict:** *before* W. More rows can get the stamp W itself, which is why a test on the manual clock
  advances by 1 ms. A move of the manual clock is itself a tick, so a replay doesn't wait for the timer.
- **A leader with no trusted clock proposes nothing,** ticks included. The watermark then stands still, truthfully.

`bench --scenario idle-and-storm --duration 80s`, three nodes at 250,000 attempts/s on a busy shared machine, 20 s a phase:

| phase | greatest watermark lag | freshness p99 | confirmation p99 | memory of all nodes at the end |
|---|---|---|---|---|
| One partition idle | 8.5 s | 8.6 s | 53 ms | 13.9 GiB |
| One shard idle | 8.6 s | 8.2 s | 25 ms | 14.0 GiB |
| Only clicks 5 to 6 h late | 14.9 s | 42.4 s | 26 ms | 14.1 GiB |
| Ordinary traffic again | 34.7 s | 27.5 s | 43 ms | 14.2 GiB |

The heaps, 12 GiB together, were touched beforehand, so that column shows only growth outside them. The totals were exact.
The limits are 15 s when idle and 75 s in a storm. In the storm the ledger lengthens its publishing interval, and the lag
that this causes shows mostly after it.

## Keeping batches for a ledger shard that is away

| option | cost | built |
|---|---|---|
| Keep the Raft log until all is delivered, and replay it | Needs the dedupe index as it was then; the log is 3 times the batches | no |
| Write every batch to disk | An fsync per batch and replica, for data that is delivered within a second | no |
| **Keep batches in memory, and write at a checkpoint what still waits** | Usually one or two batches per checkpoint | yes |

Until the checkpoint, the log can produce the batches again. Delivery positions ride on ticks, so followers can forget batches
without an entry of their own. A checkpoint may record a later position than its log index knew, which is harmless: the
position is a fact about the ledger, and no decision depends on it.
