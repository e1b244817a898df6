# Two rules on a hung cold disk delayed all others

A25. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** On a small heap, each search of the other rules and of previews waited behind them.

**Cause.** `ClickLogs.turnsFor` allows two searches at once there, and a hung one keeps its turn for 10 s. No caller gets all turns, but each rule was a caller.

**Fix.** In `SearchTurns`, all whose search has taken 5 s within the last minute are one caller. That alone would leave the first hung searches of a new leader, so the rules that have yet to finish a search are one caller too.
Rules that worked and then begin to hang together still hold all turns, until the searches that they had queued have timed out.

**Test.** Three cases of `RuleMemoryTest`. Its hung searches now time out, as real ones do. It was not shown on a running cluster.
