# Finding a verdict's click

## The problem

0.2.0 gave a void the click with its exact time, or else the id's latest click. Every row below was reproduced on it.

| steps | 0.2.0 |
|---|---|
| Another advertiser uses an id again a day later. Void the first click with a time that is a second off | The other advertiser is credited |
| Void one advertiser's listing, which holds a conflicting duplicate of another's click | The other is credited |
| Void an old click with no time, then again with its time, as the message advised | `duplicate`, exit 0, never credited |
| Void a listing with two clicks of one id; void with a retry's time, two days later | One stays billed; unmatched |
| Void with a key that was retracted | `accepted`, and nothing happens |
| Retract `b/suspects.csv` | The voids of someone else's `a/suspects.csv` are withdrawn |

## The rules, and what each simpler one costs

The rules were first searched in a model of one id, with ticks of 12 h and "60 days" of 8 ticks, which knows what each sender meant. It
also has backfill, repricing and credits, which are not built yet. The corrected rules were clean in all 42.7 million histories of up to
four steps, and in 2 million random ones of up to 14. No sealed period changed. Judging a period afresh looked back up to three times the
60 days. Each row is now a test in `VerdictRulesTest` or `VoidFilesTest`. † rests on reasoning, not on the model.

| rule | without it |
|---|---|
| A time names the click that has it, or else the one with the nearest attempt within the horizon†. A tie is rejected† | A rounded time misses, or hits another click |
| No time names the click with an attempt stamped within the last horizon | The wrong one of several is voided |
| An `advertiser_id` limits it to that advertiser's click† | One advertiser's listing credits another |
| A waiting void takes only a click that it names, through a duplicate too | It hits a later click with that id, or misses its own |
| The same key with other content is rejected | A mended verdict is a `duplicate`, and does nothing |
| `void` puts the row's time into its default id† | A mended file, or an id's second click, is rejected |
| A rejected verdict is archived, and holds no key† | The recount can't mend a wrong rejection |
| Keys last 62 days | A void that came a day before its click returns after its retraction |

Three things were left open, and decided here.

- **Other advertisers' clicks are invisible** to a void that gives one. The alternative was to find the nearest click first and reject a
  mismatch. That loses a void that comes just before its click while another advertiser's is still near.
- **The advertiser is part of a void's content.** Otherwise the void of the right advertiser is a duplicate of the wrong one's.
- **A void after its retraction is a `duplicate` with a code**, not `rejected`. It is stored and holds the key, a retry that crosses a
  retraction is no error, and clients of 0.2.0 can't parse a new status.

Backfill will need two things that are in place: a void that has stopped waiting keeps its time and advertiser for 62 days, and a void's
candidates are a list, so two clicks in one horizon are a tie. It will break the property below, on which the search relies.

## A click is a span

Comparing each void with each attempt is quadratic, and that is a real case: a sender uses one id for a million clicks, and an analyst
voids the listing. But clicks of one id are stamped over a horizon apart, and a valid time lies within a horizon's width of its stamp. So
their attempts' times never overlap, and within a click neighbouring times are at most two horizons apart. The nearest attempt therefore
belongs to the nearest span, and a time inside a span is within the horizon of an attempt. Both the fast path and the recount keep a minimum
and a maximum for each click. The test models and the manual's SQL still compare every pair, which is what checks the argument.

The same bound ends most searches at the first click seen. A full search reads three days of locators, about 3,000 files for a shard
of Lanternfield's, and is left to times that are hours off, and to unknown ids.

A follower looks up nothing, yet a duplicate must bring a waiting void to a click that the follower can't see. Logging the click of each
such duplicate would need reads on the leader's loop. Instead the void remembers its id's latest click while it waits.

## In SQL

A rejected void holds no key, so whether a row is rejected depends on whether earlier ones were, and no window function gives that. A
recursive query follows each key, and jumps to the last duplicate that extends it, so it takes a step for every month or two.

## What it costs

One node, a million clicks, then a void with the exact time for each. The figures are seconds of the node's CPU, from single runs on a busy machine.

| | 0.2.0 | now |
|---|---|---|
| The second 500,000 voids | 7.7 and 8.4 | 9.0; it was 10.9 while three small loops were streams |
| The seal | 19 and 20 | 32, which includes the new checks of the archive's digests |

Judging a million voids that are all inexact took the SQL about 10 s on two threads.

## A file's ids

| stem | flaw |
|---|---|
| The file's name (0.2.0) | Two people's files share it |
| A hash of the content | A mended file voids its good rows a second time, and retracting it leaves them void, with exit 0 |
| The full path | Containers and standard input share paths |
| **The path and the token's name** | A moved file, or another token, must pass `--verdict-id`. That fails aloud |

`--retract` must try 0.2.0's id too. A plain retraction of an id that was never used is reported as unmatched, and cancels the file's next
void. Looking up each row's story first costs a request a row. So there is an action, `retract_if_found`, which the leader drops if there is no void.

## Wrong guesses

- I searched times back to 60 days and a horizon. A duplicate's time can be a horizon before its click's, so it is two. The 40 seeds
  that always run passed; 5 of 300 failed.
- I took it that rows of the two versions can't disturb each other. A version 1 void 60 days and 1 ms after its key was last used is
  new, while a version 2 void a second later still sees the old one, and the recursion jumped over the first. One id in 21,000 showed it.
- With one slice of stamps at a time, the recount looked only at attempts billed to its period. A duplicate that is billed to another can
  wake a void on a click of this one.
