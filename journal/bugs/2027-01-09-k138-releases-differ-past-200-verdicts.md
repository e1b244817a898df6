# 0.3.0 and later releases differ past an id's 200th verdict (open)

K138. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it shows.** Both cases take an id with over 200 verdicts, and a further void that finds no click for a day. Amid an upgrade from 0.3.0, one more verdict had the new node outvoted and mended, though it was sound.
After the upgrade, such a void missed its backfilled click. The dashboard showed the click until the recount corrected it, so the bill was right.

**Cause.** 0.3.0 drops that void's key after 24 h, and `VerdictHistory.shedKeys` now keeps it, with no logged entry to start the change. `Verdicts.recallWaits` finds a dropped key only among the first 200 verdicts.

**Suggested fix.** When a backfilled row meets such a history, read the id's last 15 days of verdicts from the index. Keys could then be dropped as in 0.3.0, which mends both. It has not been tried.

**Test.** `UpgradeIssuesTest.thatVoidTakesABackfilledClick`. The outvoting has none.
