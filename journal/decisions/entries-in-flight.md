# Several entries in flight, when the wait is distance

**Problem.** A click leader looked up an entry's ids only once it had applied the entry before. So a click waited one and a half of its leader's round trips, and not one.
Far leaders made 13 to 28 entries a second. The gateway also took the round trip for load, and kept its beat at 10 ms. It never limited its calls in flight.

## Options

| option | verdict |
|---|---|
| Apply early, and revert on a lost term | The index, the verdict store and the batches would all need an undo. Not built |
| Let followers look up for themselves | Gives up the [logged findings](../../docs/internals/click-shard.md#findings), and puts reads of files on every loop. Not built |
| Make a void wait while its click is in flight | The simplest, but a quarter of the generator's voids come at once, so nearly every request of verdicts would wait. Not built |
| Show the entries in flight to every search, lineages too | Much code for cases that are rare. Not built |
| **Show them to the index, and wait if an id's history is needed** | Chosen. Retries and voids of the latest click pass. `ClickMachine` notes which ids' histories it has read, so it needs no list of the hard cases |

Nothing is undone, because a term's entries commit as a prefix, and a refused proposal means that the term is over. The one entry that applying may refuse is one with foreign ids.
The keys change only at a fence, which waits for an empty pipeline and refuses what is queued.

**When to send a further entry.** A time limit on commits would also fire on busy cores, where more entries make things worse. So the leader takes the heartbeats' least round trip off its recent commits, and
spaces entries by the rest. Below 3 ms it keeps one entry in flight, as before. The gateway takes the same view of its writes.

## The model

`InFlightPropertyTest` runs the real shard with commits that come late, and a follower that looks each entry up again. Their findings must be equal in every field, across verdicts, stale groups, tickets, rolls, cuts,
backfills, fences, clocks that go back, and lost terms. Eleven rules were then removed one at a time. The random traffic noticed nine. The other two got examples: a retry in flight at the horizon's last millisecond, and a day of 25 hours.

Two things went wrong.

- **The first model failed with nothing in flight.** Its follower never let go of rows past 62 days, and so knew of backfills that the leader had forgotten. Runs now end before that.
- **The set-aside relied on one entry in flight,** which neither the design nor the model knew. It took any write with a successor for committed. In 5 of 40 simulated schedules, a plain failover was reported as lost history.
  Now each entry says how many were in flight before it. Nodes of 0.4.1 would ignore that number, so the pipeline waits for the end of the upgrade.

## Measured

Five nodes placed 2+2+1 with five replicas, round trips of 10, 60 and 70 ms, Cubic, and 250,000 attempts a second. They shared 13 cores of one quiet machine, with no TLS and their data in memory, so a real disk adds its sync.
Old and new took turns, three times each: 50 s of warm-up, then 20 s. Cells are ranges over the runs, in ms. All totals were exact.

```
unshare -rn ./clickledger bench --zones 2,2,1 --round-trip 10,60,70 --tcp cubic --rate 250000 --warm-up 50s --duration 20s [--routing]
```

| sender | entries in flight | p50: a, b, c | p99: a | b | c | µs of CPU an attempt |
|---|---|---|---|---|---|---|
| Plain HTTP | One | 38-39, 39-40, 98-99 | 53-57 | 54-59 | 112-116 | 14.0-16.6 |
| Plain HTTP | **Several** | 33, 33-34, 93 | **46-48** | **46-49** | **104-107** | 16.7-18.7 |
| Routing | One | 34-35, 37-38, 94-95 | 52-55 | 56-58 | 113-114 | 13.1-15.0 |
| Routing | **Several** | 23-24, 29, 84-85 | **38-42** | **40-44** | **98-102** | 15.7-17.4 |

So the p99 falls by 7 to 16 ms, for about a sixth more CPU at this rate. The pipeline and the shorter beat were timed only together. A lost region, the top rate and one site were not timed.
