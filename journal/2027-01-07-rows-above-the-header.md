# `import` and `void` dropped rows above the header

**Found by** the independent check of the clients, made by a model.

**How it showed.** Two lists were merged with `sort -u`, which put 47 of 50 rows above the header. `import` sent three, and exited with 0.

**Cause.** Every line above the header was taken for a title, unread.

**Fix.** Once the header is known, those lines are read by its columns. One is a bad row if it has every required value, and either its id has a digit and no space, or two of its values look like data.
It is not sent, since it may be a title or have other columns.

To refuse every line of the header's width would refuse each title of a plain list of ids, and those that a spreadsheet pads.

**Left.** An id with no digit, or with a space, that is alone on its line is just what a title is, and is still taken for one.

**Cost.** In a plain list of ids, a title such as `report-2027` is now a bad row. The other rows are sent.

**Test.** `FileReadingTest.aRowAboveTheHeaderIsBadAndATitleIsNot`.
