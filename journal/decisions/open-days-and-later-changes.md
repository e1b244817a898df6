# Open days, other calendars, and changes after a seal

## The problems

- Finance first saw a day's total when it was sealed, too late to void a runaway ad onto the same invoice.
- An agency reports by month and in its own zone. It had to fetch minutes and add them up, with one request for each ad.
- A day's dashboard drifts from its invoice as late clicks and voids come. Neither said so, or where the difference was billed.

All three are new reads of the ledger. Nothing new is stored, so they cover days that earlier releases sealed, and cost clicks nothing while nobody asks.
Only the options in bold were built. The others were ruled out by reasoning.

## The running total

| option | against it |
|---|---|
| Add up two days of [spend](spend.md) | That goes by the clicks' day, so it misses a million voids for last week, which is what finance most needs to see. Yesterday would also compete for the ad server's memory |
| Keep each advertiser's sums at every publish | Every replica pays for every entry, and it is more state to compare and mend |
| Cache them in the leader, like spend | People ask a few times a day, so nearly every read would be cold all the same |
| **Sum on request, in steps whose state travels with the request** | Every request reads the day |

The day before is taken whole, from its statement. Comparing with the same time of yesterday would mean summing its entries too, and yesterday has late clicks that today still lacks.
At noon, one list by size would then show only large advertisers at half their usual cost. So rises and falls are listed apart.

Roll-ups have no billing period, which seemed to rule them out. But each names its newest publish. If that was recorded before the day's cut, all its entries are billed to that day.

## Zones and ads by day

| choice | instead of | why |
|---|---|---|
| The gateway sends the zone's offsets around the range | Its name | No replica may consult its own zone data |
| The ledger sums by that calendar | The gateway adding up hours | Kathmandu's days don't begin on an hour, and years of minutes would cross the network |
| A date as `to` excludes its day | Including it | One rule for times and dates. The likely mistake, the same date twice, is refused |
| Ads by day come in order of id | Each day by cost | A page then reads only its own ads, where a ranking needs all of the day's |

## After the seal

The changes are a document of their own, and the invoice has only a constant link to it. As a field of the invoice they would have made two reads of one invoice differ.
They are summed by period and reason, so the answer stays small however many clicks changed.

## Void previews

A preview read each row's whole story, with its attempts, in a request of its own. A lookup now takes 200 rows, and a shard finds their clicks in one sweep of its segments.
A row that it leaves unread is read alone as before, and so is a whole batch that fails. That keeps one path for errors and for unfinished upgrades.

## Measured

`LedgerBenchmark DIR reports TRAFFIC DAYS ROWS_A_DAY` times one shard of 133,333 advertisers, on one core of a busy machine. The figures are medians of CPU ms, from one process
each: of 3 running totals, and of 21 other reads. Every running total equalled the sum of its period's close.

| read | 2 days of 0.2 million entries | 31 such days | 2 days of 14.7 million | 2 days of 11 million; one advertiser has 250,000 ads |
|---|---|---|---|---|
| Running total | 128 | 150 | 897 | 714 |
| The same, while the day before is open | 302 | 407 | 1,837 | 1,536 |
| The same, once both are closed | 72 | 70 | 80 | 104 |
| For scale: the period's close | 211 | 193 | 2,838 | 3,120 |
| The largest timed advertiser's counts by month, at +05:45 | 0.9 | 3.5 | 1.4 | 0.8 |
| A page of its ads by day | 2.8 | 13 | 1.9 | 8.1 for 10,000 rows |
| The same at +05:45, where days cut the roll-ups | 2.9 | 12 | 1.8 | 53 |
| Its changes after the seal | 0.6 | 0.2 | 0.6 | 220 |

That is 61 ns an entry, so a full day's 100 million a shard would take about 6 s, and 12 s before yesterday's seal. That size was not run.
Splitting the advertisers among four threads would cut the wait, but take cores from clicks.

[month_end.py](../experiments/month_end.py) previews 20,000 voids among 400,000 clicks on three nodes, old and new command in turn. The machine's load average was 70 to 150 on 32 cores.
The times include the command's start, and every sum was exact.

| rows | before, s | after, s |
|---|---|---|
| Today's, with no time | 41.0, 39.1, 28.3 | 8.3, 6.6, 8.3 |
| Yesterday's, with exact times | 30.6, 25.2, 21.2 | 7.2, 5.3, 4.0 |
