# After a fork, a rescued duplicate was billed as a second click

**Found by** the independent check of the fixes, made by a model.

**How it shows.** 200 clicks are confirmed. 23 h later the same ids come with new event times, and are answered `duplicate` in the history that loses a [fork](../../../docs/internals/forks.md).
Their holder returns 2 h after that and stores them again. 400 clicks are billed.

**Cause.** `ClickSalvage` keeps every valid attempt, whatever the losing history had decided of it. At its new stamp the repeat is still valid, but past the first attempt's horizon of 24 h 5 min.
An unchanged retry would be too old by then, so it takes a repeat with a later `event_time`.

**Fix.** A rescued attempt carries its first stamp. The leader leaves it out if its id has a valid attempt that was within the horizon then, and is not now.

**What lost.** Dropping what the losing history had called a duplicate: the archive holds no decisions, and the click that it repeats may be too old to come back.

**Cost.** Such a duplicate is not archived, so it is in no report of conflicts. The check needs format version 2.

**Test.** `SalvageTest.aRescuedDuplicateIsNoSecondClick`.
