# `upgrade finish` answered early, and 0.3.0's `verify` refused a new export of its own seal

K139. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it showed.** For up to half a second after a successful finish, a node still refused credits and backfills with 409, and a rule made then got no `withdrawn_clicks`.
Separately, 0.3.0's `verify` failed on a day that 0.3.0 had sealed and 0.4.0 had exported, with words that suggest tampering.

**Cause.** `UpgradeRoutes.raise` answered when the roster was logged, before the nodes had it. `ExportWriter.finish` gave its empty tables the newest columns, whatever the seal's format.

**Fix.** The route hands the new roster to every node, and answers once each has it. It waits 2 s for a node that has fallen silent since the survey, and then succeeds: the finish is
logged, and that node hears of it with its next trade. An export's empty table of attempts has the column `backfill` only if the seal has format 3.

**Tests.** `UpgradeFrom030Test.whatWaitedForTheFinishIsServedAtOnce` and `theOldVerifyPassesANewExportOfItsOwnSeal`. Both failed without the fix. The first can't force its race, so without the fix it may pass by luck.
