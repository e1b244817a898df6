# After a growth, the manual's SQL repeats each older verdict (open)

K144. **Found by** the independent check of growth, made by a model, on 0.4.0.

**How it shows.** A cluster grew from one shard to three. The query of `docs/explain.md` then gave three rows for a window with one click and one void.

**Cause.** An export has each shard's copy of an inherited verdict. The table `verdicts` of `docs/audit.md` keeps them all, where `attempts` keeps one.

**Suggested fix.** Make that table distinct by click id and position. It has not been tried.

**Test.** `RestoreIssuesTest.theManualsSqlListsAnInheritedVerdictOnce`.
