# The manual contradicted itself in fifteen places

**Found by** the independent listing of every promise in 0.4.0's manual, made by a model (D1 to D15).

| row | the statement that was wrong | settled by |
|---|---|---|
| D1 | A write is 200 only with no rejected item | The promise names `on_rejected=continue` |
| D2 | Every write is answered in 5 s | Backfills are excepted. Starved cores are [still open](2027-01-09-a32-slow-answers-after-a-start.md) |
| D3 | Bodies other than clicks and verdicts end at 64 KiB | Backfills and credits have 16 MiB too |
| D4 | No failure costs a click while most folders are left alone | The runbooks link to the promises' list |
| D5 | The control shard is never on a click's path, and `admin` needs no quorum | Both pages link to the rules for tokens |
| D6 | A true outage ends with no operator | The page links to the known issue of old clicks, which is open |
| D7 | A set-aside click can be billed only for 24 h | The fix of `set-aside resend`, which backfills older ones |
| D8 | One ledger shard a node | At least 12, as `init` does |
| D9 | Overload costs a third of the rate | A quarter: the benchmarks have 68 to 77% of the top rate |
| D10 | An added node takes no replicas off the others | A fourth does |
| D11 | A drain may need a spare node | It never does |
| D12 | Recounts read 62 days back | Most do, and some 190 |
| D13 | A void that names no click always waits | One with a time over 60 days back is rejected |
| D14 | Other columns are ignored | [The columns that are refused](../clients/2027-01-09-k104-charge-entered-as-credit.md) |
| D15 | The table of what fails `status` was whole | It gained backups, buckets and set-aside rows |

In D7 and D14 the code was wrong. The others have no test.
