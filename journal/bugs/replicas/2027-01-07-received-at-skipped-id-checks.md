# A field `received_at` switched off the checks of ids

**Found by** the independent check of the clients, made by a model. In a sender's JSON log with that field, 100 rows with ids like `undefined` were 4 clicks and 96 duplicates, with exit 0.

**Cause.** A listing from `clicks --json` must be read back whatever its ids are, and was known by that one name.

**Fix.** An object is a listing's only if it also has a listing's `status`, and no field that a listing lacks. It costs nothing.

**Test.** `FileReadingTest.onlyAListingsOwnJsonMayHaveAnyId`.
