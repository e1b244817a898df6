# `--retract` took a neighbour with a long or non-ASCII name for itself

**Found by** the independent check of the clients, made by a model.

**How it showed.** `bots.csv` and then `verdächtig.csv` voided one click. Retracting the first failed, and offered to withdraw the second's void.

**Cause.** A neighbour's path was rebuilt from its stem, which holds only 72 ASCII characters of the name. Its hash is of the real path.

**Fix.** `UndoneFiles` lists the folders once, and keeps the paths that a stem names only in part.

**What stays.** Such a neighbour that has been deleted since can't be told from the file itself, so the retraction still fails, aloud.

**Test.** `VoidFilesTest.norThoseOfAFileWhoseNameItsStemCannotHold` failed without the fix.
