# After a growth, the manual's SQL repeated each older verdict

K144. **Found by** the independent check of growth, made by a model, on 0.4.0.

**How it showed.** A cluster grew from one shard to three. The query of `docs/explain.md` then gave three rows for a window with one click and one void.

**Cause.** An export has each shard's copy of an inherited verdict. The table `verdicts` of `docs/audit.md` kept them all, where `attempts` keeps one.

**Fix.** That table is distinct by click id and position.

**Test.** `GrownClusterTest` counts the inherited verdicts in that table. The check's script, which runs both pages' SQL, passes.
