# A restored click can lead to an entry that lacks it (O1, open)

**Found by** a reading of the manual, made by a model.

**How it shows.** The fast path takes a click for a duplicate, and the recount restores it. If its window got an entry in the same publish, the click leads there and not to the `recount` entry. That entry lists it as a
cause and is not `complete`, which is true: the fast path did miscount it. The bill is right.

**Cause.** A mend writes the right decision over the wrong one, and causes are found from decisions.

**Why it stays.** No fix was tried. Once mended, nothing tells the restored click from the others of that publish, so a fix has to store the first decision as well. The mended locators would need a new format, and it would not help
a day that is mended already.

**Test.** `RestoredClickTest`, expected to fail. On three real nodes, with a false duplicate planted, the restored click doesn't lead to the `recount` entry.
