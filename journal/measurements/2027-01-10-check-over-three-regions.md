# The recorded check over three regions

Detours, near leaders, entries in flight, witnessed reads and the packed wire were checked on real nodes at `deb44000`, by the record of what clients sent and got back.
No click was lost or counted twice, no read went back, nothing was set aside, and every seal was exact.

## Method

[The recorded check](../experiments/check-of-tables) has gained three things. Its proxy is now a delay line, with round trips of 10, 60 and 70 ms between regions. It tells each hop's
caller by its address, so a cut link can be gone round. And the Java client sends and reads beside plain HTTP.

```
python3 load.py --out run.pickle --nodes 5 --regions aabbc --java --light region,border,thin,relay,leader,link,oneway,split,reset --heavy killleader,killrelay
python3 check.py run.pickle
```

| promised | checked by |
|---|---|
| 1. A confirmed click or void survives, and counts once | Each answer against the raw archive, which the checker judges by its own reading of the rules |
| 2. A seal equals the recount | Totals, invoices, lines and hashes on all five nodes |
| 3. Entries never change | Two readers of the feed, and all reads of the ledger |
| 4. Revisions and watermarks only move forward | A reader at each node and three in the Java client, ordered by real time |
| 5. Refused is not stored, and a minority serves nothing | The archive against the refusals, and the answers of nodes that were cut off |
| No false report of a lost history | Health and the set-aside lists at the end |

## Runs

Backfills, voids, retries, rules and credits ran in all. The machine was overloaded several times over, so rates were low and a restart took 30 to 70 s. No time here means anything.

| run | faults | rows | seals | facts | result |
|---|---|---|---|---|---|
| Links, regions, relays and kills | 15 | 22,835 | 6 | 208,689 | The client's code, below |
| The same with thin links, and ids drawn from 60,000 | 27 | 81,554 | 6 | 635,889 | Kept |
| Leaders paused or cut off, with many reads | 35 | 156,008 | 5 | 1,395,660 | Kept |
| From 0.4.1: five nodes forward, one back and forward, `upgrade finish` | 92 | 397,172 | 8 | 3,458,870 | The client's code, below |

The first three took 94 detours. In the upgrade each node was its own zone, at the same distances.

[closing.py](../experiments/check-of-tables/closing.py) closed 90 clients with full buffers under nine writers, while nodes paused. No future stayed open, and the counts equalled the 34,043 clicks and 5,059 voids that were confirmed.

## Found

- **The Java client gave up with its last try's code.** After a try in doubt and then `unavailable`, the item came back as `RETRY` with `unavailable`, which in the API means "not stored". It was stored.
  The status was right, so only a program that reads the code could be misled. With every `RETRY` of the client read as `unknown`, both records keep all promises.
- A download that is cut off for want of a leader logs its warning, and then a needless error: "work that nobody waits for failed". `ReplyWriter.pull` passes on a failure that it has handled.

A node's repeat was stored again as a duplicate for 9 to 16 items a run, which [the gateway's page](../../docs/internals/gateway.md) allows for.
