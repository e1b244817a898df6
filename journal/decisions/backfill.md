# Backfill

A three-day backlog lost 690 of 1,000 clicks as `too_old`, and sending it with fresh times billed one twice.

## The rules

A backfilled row is an attempt with a name, and is compared by event time. Each simpler reading bills some history wrongly, and `BackfillRulesTest` or `RuleLifeTest` has it.

| simpler reading | what goes wrong |
|---|---|
| Compare the row's time with the click's stamp | A late click and its rounded row bill twice |
| Compare it only with clicks | A row with a retry's time bills twice |
| Let the row extend the horizon by its stamp | Today's new click with that id bills nothing |
| A void with no time takes the latest click | It voids the wrong one of two |
| A waiting void takes any later row, or only a new one | It hits another click, or misses its own |
| A rule that is done stays done | Backfilled clicks escape it |

Two points narrow the first plan, in which any two near attempts repeat each other if one is backfilled:

- **An ordinary attempt repeats a backfilled one only if that was also stamped within the horizon.** A click that was backfilled at stamp *s* has a time of at most *s* + 5 min. An ordinary attempt that is valid
  after *s* + 24 h 5 min has a later time than that. So it is no retry, and would be a new click after an ordinary attempt too. The wider rule needs a second day of ids in the fingerprint table and in the recount.
- **An ordinary attempt prefers an ordinary predecessor.** This only chooses whose duplicate it is. The first and last attempt of each day then still tell the recount what it repeats.

With both, [the model](../experiments/Corrections.java) is clean in all 42,689,350 histories of up to four steps, and in 300,000 of up to 14.

## The design

None of the alternatives was built or timed.

| choice | instead of | why |
|---|---|---|
| Only a segment with backfilled rows has the column | A column in every file | Other files keep their bytes |
| An id with a backfilled row has its attempts linked one by one | Widening the search by spans | Its clicks may interleave, which spans can't express |
| A Bloom filter for every 16 old segments, made on demand | Keeping 15 days in the fingerprint table | That costs memory every day for a rare event |
| The gateway tells the control shard before it stores, and again if the clock has leapt | Telling it only afterwards | A crash in between would let clicks escape a rule that is done |
| A waiting void's key is still shed after a day, and found again through its history | Keeping it for 15 days | During an upgrade, both releases must write the same histories |

## What the first version got wrong

Its three-day outage on real nodes showed none of these. Each has a test now.

| fault | found by |
|---|---|
| A void that waited for a shard's first backfilled row, a duplicate, voided that row's own window. The index noted the backfill only after the entry | 1 of 100 simulated schedules |
| The recount thinned out the one repeat of a void that was no tie, and sealed a wrong total. It assumed that an id's two clicks are stamped a horizon apart | The independent check |
| Each pass of the recount loaded all backfilled ids, so dividing the work freed no memory. With 128 MB, 500,000 rows had not ended after 11 min, and now take 17 s | A test of size |
| The recount compared an id's rows each with each, and followed their chain one step a round. It now compares within bands of time, and halves the chains | Reading |
| A void was shown as `expired` after a day, so `void --retract` reported nothing left, though it could still take a click | Reading |
| A void past its id's 200th verdict stopped waiting after a day | Reading |
| A leader that had not yet heard of the upgrade's finish would have logged the rows without their name | Reading |
| The check after a seal reported false mends, once a void or a backfilled row had left the index | 2 of 24 random histories |
| A segment's new field was packed even when absent. Its locator's digest then differed from 0.3.0's, and no rolling upgrade could pass | `RollingUpgradeTest`, only after the change was merged |

## Speed

The target is 100,000 rows a second beside the peak. [The experiment](../experiments/backfill_rate.py) sends requests of 5,000 rows to three local nodes. Each line is one run, on 18 cores that other work kept busy.

| run | load average | result |
|---|---|---|
| 2 million new rows, no history | from 39 | 162,000/s |
| 1 million new rows among 1 million old ones, and 250,000 of them again | over 100 | 42,000/s and 35,000/s. The period sealed in 27 s, with no adjustment |
| 2 million beside 250,000 ordinary attempts a second | up to 157 | Stopped unfinished at the experiment's limit of 110 s |
| 2 million among 2 million old ones | about 160 | The same |

Five of six runs that were to compare ordinary clicks before and after the change gave no result in their time on that machine.

That left open whether the product stalls, so both were repeated on a quiet machine with 32 cores, alternately with the commit before backfill. All ordinary totals were exact.

| | before | with backfill |
|---|---|---|
| CPU of an ordinary attempt, at 1.5 million/s on 10 cores with no `prime`, µs | 3.38, 3.44, 3.33 | 3.19, 3.39, 3.28 |
| Its p99, ms | 26, 32, 57 | 27, 35, 29 |
| 2 million rows among 2 million backfilled ones, beside 250,000/s, rows/s | | 634,000, 723,000, 719,000 |
| The ordinary p99 in the 20 s that hold those 3 s, ms | | 48, 37, 48 |

So the target is met at this size. A real outage has a thousand times the history. There the filters did not fit, and [maps on disk](backfill-at-real-size.md) replaced them.
