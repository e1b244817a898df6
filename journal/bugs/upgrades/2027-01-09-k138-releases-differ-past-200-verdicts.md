# 0.3.0 and later releases differed past an id's 200th verdict

K138. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it showed.** Both cases take an id with over 200 verdicts, and a further void that finds no click for a day. Amid an upgrade from 0.3.0, one more verdict had the new node outvoted and mended, though it was sound.
After the upgrade, such a void missed its backfilled click. The dashboard showed the click until the recount corrected it, so the bill was right.

**Cause.** 0.3.0 sheds that void's key after 24 h, and 0.4.0 keeps it, with no logged entry to start the change. `Verdicts.recallWaits` finds a shed key only among the first 200 verdicts.

**Fix.** Both releases are out, so neither way can be the only one. The entry's own format chooses (`Upkeep`): an entry of format 2 sheds as 0.3.0 does, and a later one keeps the key.
Before a leader admits a backfilled row whose id has a full list and shed keys, `StrayVoids` reads the shard's verdicts since that list filled, off the loop. If it finds a void that still waits, it logs the history
with that key, in the entry that mends use. So nothing is searched while an entry is applied, and no format changes.

**Not chosen,** and not built:

- Always shedding, as first suggested. That differs from 0.4.0 in the same way.
- Leaving such runs out of the comparison. Replicas would then hold different keys, and a backfill would void the click on only some.
- One search of all verdicts at the finish. Every upgraded cluster's backfills would wait for it.

**Cost.** The leader asks the verdict store about each backfilled row once more. A history doesn't show which release shed its keys, so a backfill of any id with 200 listed verdicts waits for
that search, once a term, and gets 429 after 3 s. Neither was timed.

**What remains.** 0.4.0 keeps the key under format 2 too. So an unfinished upgrade from 0.3.0 to 0.4.0 should be finished before this release joins. By the code, a mend of such an id amid an
upgrade from 0.3.0 can still differ, since its entry is the same in every format.

**Tests.** `BusyIdTest.aVoidThatWaitsPastTheListTakesItsBackfilledClick`, and `UpgradeFrom030Test.thatVoidTakesABackfilledClick` with the real 0.3.0. Both scripts of the check pass.
