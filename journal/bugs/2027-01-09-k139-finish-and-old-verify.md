# `upgrade finish` answers early, and 0.3.0's `verify` refuses a new export of its own seal (open)

K139. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it shows.** For up to half a second after a successful finish, a node still refused credits and backfills with 409, and a rule made then got no `withdrawn_clicks`.
Separately, 0.3.0's `verify` failed on a day that 0.3.0 had sealed and 0.4.0 had exported, with words that suggest tampering.

**Cause.** `UpgradeRoutes.raise` answers when the roster is logged, before the nodes have it. `ExportWriter.finish` gives its empty tables the newest columns, whatever the seal's format.

**Suggested fix.** Offer the roster to all nodes before answering, and choose the columns by the seal. It has not been tried.

**Test.** `UpgradeIssuesTest.theOldVerifyPassesANewExportOfItsOwnSeal`. The early answer is a race, and has none.
