# `import` and `void` dropped rows above the header

**Found by** the independent check of the clients, made by a model.

**How it showed.** Two lists were merged with `sort -u`, which put 47 of 50 rows above the header. `import` sent three, and exited with 0.

**Cause.** Every line above the header was taken for a title, unread.

**Fix.** Once the header is known, those lines are read by its columns. One is a bad row if it has every required value, and either its id has a digit and no space, or two of its values look like data.
It is not sent, since it may be a title or have other columns.

To refuse every line of the header's width would refuse each title of a plain list of ids, and those that a spreadsheet pads.

That rule erred both ways, and [was replaced](2027-01-07-title-taken-for-a-row.md).

**Test.** `FileReadingTest.aRowAboveTheHeaderIsBadAndATitleIsNot`.
