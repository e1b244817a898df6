# Checks after the fork rules

A model that wrote none of the product made this check. It recorded what clients sent and got back while real nodes failed under load, and compared the record with the
[promises](../../docs/promises.md), using a separate implementation of the [rules of counting](../../docs/counting.md).

**No run broke any of the five promises. One further condition failed: rows were set aside after an operator's true word.**

## What was checked

| promise | check |
|---|---|
| 1. Accepted clicks survive, and count once | Each confirmed click and verdict is in the archive unchanged, and its answer fits. Positions are whole, and stamps never go back |
| 2. A seal equals a recount | Totals, lines, invoices and rounding equal the separate count. All nodes give the same seal, and the hashes chain. Each period is exported, and `verify` passes |
| 3. Entries never change | Two feeds and all ledger reads agree. Revisions are gapless, equal the separate count, and none is a `recount` entry |
| 4. Dashboards only move forward | Each figure is the ledger after some publish. No figure or watermark goes back |
| 5. It refuses rather than errs | Nothing refused or unsent is stored. With no proven majority, nothing is confirmed or shown. The cluster recovers |
| Others | Rules, explanations and tokens are right. Nothing is mended or set aside |

Ids were gclids, UUIDs, numbers with leading zeros, and twins that differ in case, a space or one character. Texts had CJK, Arabic, emoji, quotes and line breaks.
The load had retries, conflicts, late clicks, a viral ad, voids and retractions.

## Runs

Each run had 270 to 420 s of load, offered at 1,500 or 4,000 attempts a second, and sealed six periods. Together they made 17.8 million checks.

| commit | nodes | seed | faults | of these, witness away | clicks | promises | set aside |
|---|---|---|---|---|---|---|---|
| 30a49fc9 | 3 | 1 | 13 | 1 | 121,376 | held | nothing |
| 30a49fc9 | 5 | 2 | 13 | 1 | 139,021 | held | nothing |
| 30a49fc9 | 3 | 3 | 19 | 6 | 412,779 | held | nothing |
| 30a49fc9 | 5 | 4 | 20 | 5 | 471,554 | held | nothing |
| 736212e4 | 3 | 1 | 19 | 1 | 187,170 | held | **2 rows at the end** |
| 736212e4 | 5 | 2 | 19 | 2 | 182,412 | held | **31 rows at the end** |
| 736212e4 | 3 | 6 | 16 | 4 | 341,796 | held | nothing |
| 736212e4 | 5 | 7 | 14 | 4 | 320,992 | held | nothing |

All runs had kills, pauses, emptied disks, reboots (a kill and an emptied run folder), and machines put back from a copy of both folders.
Seeds 1 and 2 also had partitions, a kill and a reboot of all nodes, and a true `nodes trust`.

In *witness away*, a minority is killed, one node is copied, and the majority confirms over 40 requests. That node is then put back, the rest of that majority is killed or paused, and the minority returns.
In all 24 cases nothing was served until the witnesses were brought back, 12 s after the others had begun to listen.

## Rows set aside after a true word

Under load, kill a minority, reboot another node, and trust it. Writes that the kills cut short may then be set aside, with an error in the log, and `status` exits with 1. Nothing confirmed was lost.
This is what fe2b231a intends, since a node [can't tell a true word from a false one](../../docs/internals/resend.md#a-logs-last-write). On the three nodes, `set-aside resend` stored nothing and made `status` healthy.

## The checker notices errors

- It failed each of ten doctored records: a lost click, a lost void, a normalised accent, a stored refusal, a figure one too high, a changed entry, an earlier watermark, a seal off by one micro, service in an outage, and a set-aside folder.
- With a false `nodes trust` during *witness away*, on 30a49fc9, it found 3,095 confirmed attempts missing. So that fault does lose history once the doubt is overruled.
- In each run, `verify` refused an export with one flipped bit.

## Corrections to the checker

It was written for an earlier release, and was taught beforehand that turns share a watermark. It then failed three of the first four runs for documented behaviour. Each rule was corrected, and the same records were checked again.

| false alarm | the rule now |
|---|---|
| `void_came_later` is not archived | It must not be stored, and must follow a `retract_if_found` that may have missed |
| A rule's limit counts whole minutes at the ends of its range | So does the checker |
| A preview gets 409 | Allowed only if the rule that it names was asked to retract |
| A node warns that its disk is old | Allowed only on a node that was put back |

## Not covered

Real reboots and power loss, separate machines, TLS, `init` and `found`, the real clock, damaged, slow or full disks, sustained overload, changes of the nodes, upgrades, backups, the Kafka sink and spend.
Nor freshness, or whether a stalled shard delays the seal. The machine was busy with other work, so the runs say nothing of speed.
