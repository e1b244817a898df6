# A reinstatement and a void shared one entry (K57)

**Found by** a fault test on separate machines, and shown again by the independent check of histories, made by a model.

**How it showed.** A void click was reinstated and voided again within one publish. The ledger got one entry of zero, with the reason `reinstated`. Totals were right.

**Cause.** A delta had no order, and a publish gives a window its `fraud` entry before its `reinstated` one. Where that would take a total below zero, `DeltaCoalescer` netted the two.

**Fix.** Each void and reinstatement has a *turn*: how many of its click's voids were withdrawn before it. A batch carries later turns apart, and the ledger makes one publish for each
turn that is pending. So a publish still has one entry for each window, period and reason, and rows, runs, the hash chain, exports and the verifier are unchanged. The publish names its
turn, and an explanation finds a change's turn from the history with the same function.

The click shard logs where turns begin. Without that, a publish that spans the end of an upgrade could not tell which of its changes had come with a turn. `DeltaCoalescer` still
nets what format version 1 has logged, as every replica must make the same entries of it.

| lost | why |
|---|---|
| Reinstatements first, when voids first would go below zero | Void, retract, void on a window's only click goes 1, 2, 0 or 1, -1, 0. |
| End a batch and a publish before each void that follows a reinstatement | A file that gives 5,000 clicks a new verdict id, row by row, would take 5,000 publishes. With turns it takes two. |
| Several entries of one reason in a publish | The chain orders a publish's entries by reason, and each entry would have to store its turn. |

**Cost.** Changes of later turns are not summed before the ledger. A history tells 200 verdicts; past those the position is the turn, so each further turn of that click is a publish.
One node with a heap of 256m entered 240,000 turns of one click in 9 s. A ledger's leader publishes at once when 1,000 turns are pending, which bounds the runs in memory.

**Tests.** `NettedVerdictsTest`: the first case, random turns whose causes and entries must lead to each other, and 300 turns of one click. `VerdictRequestsTest` crosses the change of
version. `ENTRIES_EQUAL_RECOUNT` is again as it was before b3d754f.
