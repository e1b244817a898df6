# `void` voided the rows that a sheet left unmarked (K105)

**Found by** the independent check of the clients.

**How it showed.** A sheet had `Void` in the `Action` of 10 rows, and `None`, `#N/A` or nothing in 90. All 100 clicks were voided.

**Cause.** The readers left out a cell with no value, so such a row looked like one from a plain list of ids, whose action is `void`.

**Fix.** An `action` cell is kept whatever it holds, and only `void` and `retract` pass. JSON had the same fault with `null` and `""`, and with writers that leave a null out.
It has no header, so `JsonActions` first reads a file through to see whether any object has an action.

**Limit.** A pipe can't be read twice. There, JSON objects with no `action` at all are still voided if they come before the first that has one.

**Tests.** `MoneyColumnsTest.anUnmarkedRowOfASheetIsNotVoided` and `anUnmarkedObjectIsNotVoided`.
