# Before `upgrade finish`, going on from a survivor billed clicks twice

Superseded in part by [never serving format version 1](../../decisions/format-1-is-only-read.md).

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Four nodes run this release, and still write format version 1. One is down over a seal, two others are lost, and the runbook is followed.
1,000 clicks were invoiced as 1,000 and 453, and the first day's export failed `verify`. With other survivors the day stayed `closing`, "comparing again", and nothing named the cure.

**Cause.** Withdrawing a seal and reopening a close are entries of version 2, and the checks that lead to them were skipped with them. So the old seal billed what a click shard had lost,
and the next day billed the repeats. A later `upgrade finish` came too late, since only the newest seal is checked. A fork did the same, and a watching rule had the same gate.

**Fix.** The checks run under version 1 too, with requests that the earlier release answers: the manifest, and a ledger shard's status. A loss holds sealing, and `waiting_for` asks for
`upgrade finish`. Nothing new is stored, so the way back stays open. A rule starts over if it finds a log shorter than it was. The runbook finishes the upgrade before senders repeat.

**The option that lost.** Letting no survivor go on until the upgrade is finished. Finishing needs the control shard, which may be among the lost, and a fork asks nobody.

**Cost.** Under version 1 each seal now reads the manifests as it does under version 2. Nothing is on a click's path.

**What stays,** until the upgrade is finished:

| case | why | test |
|---|---|---|
| A node of the earlier release leads the control shard, and seals the next day | That release has no check | None: the tests run no earlier release |
| A click shard keeps a sealed day's rows, and loses only its carried files. The bill is right, and the day's export is not whole | Version 1 has no request that asks for them | `LostSealTest.inFormatVersion1ASealThatStaysHasItsCarriedFiles` |
| A log has regained its length before a watching rule looks, so the rule skips clicks | Version 1 has no place for a pass's marks | `RuleAfterForkTest.inFormatVersion1ItNoticesALogThatHasCaughtUp` |

**Tests.** `LostSealTest.inFormatVersion1SealingAsksForTheUpgradeToBeFinished` runs all 15 mixes, with and without the other history's return. Without the fix, 9 of 15 failed each way.
`RuleAfterForkTest.inFormatVersion1ItNoticesALogThatIsShorter`. The finder's cluster now holds the second day, and invoices 547 and 453 after the finish.
