# Two rules on a hung cold disk delay all others (open)

A25. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** On a small heap, the other rules and previews wait behind them.

**Cause.** `ClickLogs.turnsFor` allows two searches at once there, and a hung one keeps its turn for 10 s.

**Suggested fix,** not tried. Keep one turn for the rules whose last search did not time out.

**Test.** The known issue in `RuleMemoryTest`.
