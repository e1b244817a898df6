# Fair shares for tokens

## The problem

A token sent 2,000 clicks a second, and alone had a p99 of 34 ms. Beside another's flood of 2 million, six runs on 0.4.1 gave 0.7 to 19 s, and it got 429 in four.
Admission knew shards and no tokens, `Retry-After` spread the flood's waits over everyone, and a loop read sockets in the order in which they were found.

## Options

| question | option | why, or why not |
|---|---|---|
| Who is modest | Under an equal share of the active tokens | 10,000 dashboard tokens would shrink every sender's share to nothing |
| | **Under three quarters of the token behind the average byte** | One pass of sums, ten times a second. A lone token is never modest, so it pays for nothing |
| Admission | Count each token's items at each shard | A map lookup for every few clicks on a wide cluster, and a new rule in `ItemLimit` |
| | **A second lane with its own limit,** as replays have | No new rule. It is used only while the first is crowded, since it doubles the messages |
| Sockets | Select again after each 4 ms, and sort what is found | A select gives 1,024 of thousands, and costs a saturated loop an estimated 7% |
| | **A second selector that has only the favoured sockets** | It is asked only while the loop is behind |
| `Retry-After` | A record for each token | A thousand equal flooders would each stay under the rate at which waits grow |
| | **One second for the modest** | |

Only the chosen options were built.

## Measured

`experiments/fair-tokens/flood.sh`: three primed nodes on four cores, data in memory, 2 million a second offered, and 0.5 to 0.8 million confirmed. The builds alternated.
Another test ran on other cores, and from the third run on so did processes that a failed one had left, so the times are rough. The flood's totals were exact.

| the modest token, within the flood | before | after |
|---|---|---|
| 429s | 360, 201, 131 | 0, 0, 0 |
| p50, ms | 706, 758, 707 | 219, 320, 284 |
| p99, ms | 5,071, 4,587, 3,375 | 904, 1,125, 1,005 |
| p99 from before the flood began | 4,422, 5,669, 4,342 | 1,401, 1,900, 1,270 |

**The target of 150 ms is missed.** What is left was not traced. By the code, a modest message still waits behind the flood's in the link to the leader and in the leader's queue, and shares
its entry, which under overload is large. A leader that has over 1.5 s of writes waiting refuses all alike, and did so on starved cores.
The next step is to time those waits; taking small messages first needs no new format.
