# What counts as a second opinion, and what the promises must assume

[Derived state](../../docs/internals/derived.md) describes the result. It changes [the rule](comparing-replicas.md) in three places where one computation passed for two.

## A leader that serves alone

| option | |
|---|---|
| Believe it, as 0.4.0 did | An entry that was read can change, which breaks promise 3 |
| Believe it after a time | The same, later |
| Have it replay, and show what it makes twice | It confirms no clicks during each replay |
| **Withhold its output** | Promise 4 lets freshness lag |

**Cost.** One node of three down costs nothing new, since the other two compute. It takes a second fault, in which a replica stores the log but doesn't serve: it can't open, stands still for 5 s, lags by 30 s, or warms for over 60 s.
Clicks are then confirmed as before. Figures stand still, a click shard keeps its batches on disk up to 4 GiB, and a new ledger leader answers no reads.
With one node down, a second dispute within an hour of a replay holds figures back until that hour ends or the node returns. Nothing was added for each click.

An output that the others have left behind still passes. They will never make it, and an idle shard makes no later one that could vouch for it. A logged entry that has all of them make a fresh digest could close that; it was not built.

## A copied file

| option | |
|---|---|
| Copy only confirmed checkpoints | With one node down there may be none, so the shard would have no second replica |
| Store a checkpoint only once all its files are confirmed | Replicas merge at their own pace, so a quiet shard's backup would wait for a replay |
| No file of a stored checkpoint votes after a start | It needs no note, but after a restart of all nodes nothing could outvote a wrong stored file |
| A copy has no vote | One stands against one for good. The two wrong replicas then make later files of the wrong one, and outvote the third on those |
| **A copy has no vote, and its holder sides with what was computed twice** | It mends both, at the cost of one replay |

These were weighed by argument; only the last was built.

A replay proves a file only if its inputs are right, so it counts only while all files that the run started from are confirmed. It never adds a vote against replicas that computed the file.
It does trust that an error doesn't repeat. A machine that makes the same error twice now wins against one sound file and its unconfirmed copy, where it used to lose.

**Cost.** One small file is written for each copied checkpoint, and for each repaired file that is not of the archive. An unconfirmed copy is asked about every 5 s. A storing replica can't take a checkpoint whose new file
has one maker and one copy, so it may compute for 16 minutes. None of that was measured. The answers use names that an earlier release ignores, so no message changed.

## The one assumption that stays

*A majority of a shard's replicas don't make the same error.*

Take a run in which a majority makes the same wrong figure from the log, and a minority is down. Every message between the replicas then agrees, as in a run in which they are right. Any check that they apply is made by those same replicas, and so can be part of the error.
The system must show figures in the sound run, since it promises to go on without any minority. It can't tell the two runs apart, so it shows them in the other too. With one replica, the majority is that replica.

Only a separate program can tell, and the recount is that program. It shares no code with the fast path, and guards each seal. Showing nothing before it would leave no live dashboard, and would only move the assumption to both programs' sharing an error.

## What 0.4.0 assumed besides

| exception | unavoidable? | now |
|---|---|---|
| An error of the only replica that serves | No | Fixed |
| A leader's wrong lookup | No: followers could look too. [One attempt](../bugs/replicas/2027-01-07-believed-leader.md) failed, since it made replay depend on archive files | A known issue |
| A leader's wrong sum of a batch | No: followers could sum too | A known issue |
| A total below zero from a shared error | No, though the figure would still be wrong. One attempt failed | A known issue |
