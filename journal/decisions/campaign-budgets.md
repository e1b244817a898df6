# Budgets cap the bill at the seal

With a budget of $100 that the ad server kept, late clicks made an invoice ask $105, and later voids left $85. Only the ledger knows a day's final cost, so only it can cap a bill.
Nothing may be added to a click's path. [The manual](../../docs/internals/budgets.md) has the design.

## The rule

[`budgets.py`](../experiments/budgets.py) came first: 20,000 random histories and 688,032 seals kept every invariant. These simpler rules bill wrongly. The limit is $100 a day unless stated.

| rule | history | bills | right |
|---|---|---|---|
| The day's last limit | Spend 100, lower it to 1 | 1 | 100 |
| max(0, cost − limit) | Lifetime 100. Spend 130, days later raise it to 200 | 130 | 100 |
| Add both excesses | Also lifetime 150. Spend 130 on two days | 90 | 150 |
| Each invoice alone | Spend 130, later void 20 | 80 | 100 |
| Redo only the changed day | Lifetime 100. Spend 100, next day 30. Void 20 of the first | 80 | 100 |
| 60 days of memory | Spend 130. Void 20 on day 59, retract on day 118 | 120 | 100 |
| Billing days, or hourly sums | Kathmandu: 100 at 00:03 and at 06:45 | 200 | 100 |
| The ad's present campaign | Spend 130, move the ad, void 20 | 80 | 100 |
| A move takes its own minute | Spend 100; at second 57, move to a limit of 0 | 0 | 100 |
| Credits before the cap | Spend 130, goodwill 10 | 100 | 90 |
| No versions | Lower 500 to 100, the old request is retried, spend 500 | 500 | 100 |

Building it changed the model once: a day whose entries cancel gets a row too, since `verify` has no other source for its borders. No amount changed, and 2,000 histories held again.
A ledger shard gave the model's lines and cents in the 15 stories and 1,500 histories, with restarts. The tests keep 50 of those.

## Options

None of the losers was built, so their figures are estimates.

| question | chosen | not chosen |
|---|---|---|
| Where changes live | The ledger shard's log and sorted runs. It then needs what credits have: a scanner for dropped histories, and a backup's check | The control shard, which has both, but would post 4 million settings at each seal, and all the time for pacing |
| What an export holds | The changes that are new or used | All of an advertiser's: that grows with each ad it ever had |
| A period's new changes | Found in runs that don't merge with older ones before the close | A scan of whichever run has them, which may hold years |
| A large advertiser | Passes over slices of 75,000 ids | Sorting its entries twice; a limit on ads |
| The feed's cursor | One number a shard that only rises, so a new leader just sends all again | An order by publish as for ads, which a change or a midnight doesn't have |
| Days' borders in `verify` | The seal's own, if they can be a day's | The reader's zone rules, which would fail sound seals once a country changes its clocks |

Before the seal, the read-back checks limits, bills and totals with its own code, but not which campaign a window belongs to. Two replicas must agree on that, and `verify` works it out again.

## At size

[The scripts](../experiments/budgets-at-size/) have a million campaigns, 3 million ads and 200,000 changes a day. Three nodes and the sender shared four cores of a busy machine. Each figure of the cluster is from one run.

| on three nodes | without budgets | with |
|---|---|---|
| Loading both files | | 31 s + 51 s |
| The first seal, which has all 4 million changes | 9.4 s | 25.4 s |
| The next two, with clicks in 100,000 campaigns | 4.2, 3.2 s | 8.2, 4.3 s |
| A click on every ad, the changes, and 100,000 voids three days old | 16.8 s, 66 s of CPU | 26.9 s, 88 s of CPU |
| Export and `verify` of that day | | 63 s, 44 s |
| All campaigns from the feed: its first reader, and a second | | 22 s, 11 s |

| one twelfth on one thread, voids 59 days old: CPU of three closes | without | with |
|---|---|---|
| At 60 days, first run | 0.38, 0.23, 0.21 s | 2.33, 2.08, 1.86 s |
| Second | 0.47, 0.26, 0.23 s | 2.57, 1.93, 1.85 s |
| Third | 0.42, 0.24, 0.22 s | 2.42, 1.91, 1.88 s |
| At 365 days | | 2.62, 2.20, 2.14 s |

Each ad had one entry. A real day has hundreds, and the meter reads them twice; that was not measured.

## A wrong guess

Pacing first went past every advertiser whenever the watermark moved, since one with no news costs only a few seeks. With a million advertisers, a click then showed after 24 s at the median and 51 s at worst,
and the ledger's leaders kept changing. It now goes past those with new entries or changes, and past all only after a close or a midnight: 4.0 s, and 15.6 s at worst. A compiler shared the cores in both runs.
A new leader sums all again, and sends all its campaigns.

## Pacing's worst case

A profile of one node, with a million campaigns and only 2,000 clicks a second, showed work that had nothing to do with those clicks.

| cause | cure | samples of `Pacing`, before and after |
|---|---|---|
| Changes that no checkpoint had filed yet counted as news in every round, up to 32,000 a shard | A cursor leaves out a table that has nothing after its number | The rest: 456, 314. What is left is mostly first sums |
| Each page walked a tree of all advertisers, with a cache miss for each, to find the few that had changed | `PacedRows` keeps their moments in one array, and each campaign's row is kept packed | Pages: 205, 37 |
| The cursor came after the rows, rows were written by reflection, and the client built a tree and parsed a time for each | As for [ads](spend.md#toward-a-snapshot-in-2-s) | A second reader took 6.4 s, and then 3.0 |

On four shared cores the worst age did not follow: its p99 was 4.6 s in one run before, and 14.8 s in one run after. In the second, the profiled node began to sum many more campaigns with no node down, as it does when leads move to it.
Its compilers were at work for 175 s in a run of 110. So the earlier 15.6 s probably came of starved young nodes too. [Further runs](../measurements/2027-01-10-spend-pacing-and-reads.md) have their own page.

## Overdelivery before a seal

`invoice changes` showed a late click as +5.00 where its invoice billed nothing, and a running total could not be held against the seal. Both now work out the open periods' lines.

| option | trouble | built |
|---|---|---|
| Take them from `Pacing` | It sums all open periods as one, and between midnight and the seal there are two. It would also fill the heap for one look | no |
| Add them to the tally's own step | That step is bounded by entries and can stop within an advertiser. The meter can't | no |
| Only sealed lines | The last day's changes, which are the ones that people ask about, would still not add up | no |
| **An unsaved close through the period, less one through the period before,** at the watermark of the other figures | It reads the entries of advertisers with campaigns twice more for each | yes |

`BudgetHistoriesTest` holds both against the close that follows, in the model's stories and 50 histories.
A line belongs to the day of its date, as in the journal for finance. So in another zone than the billing zone, some hours' clicks have their line under the neighbouring day.

One advertiser is metered in one step. At the scan's 84 ns an entry, twice, the largest advertiser of a full day takes about 8 s by estimate, so these reads and the console's page of campaigns wait 25 s and not 4. That size was not run.
