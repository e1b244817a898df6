# A drained witness that is low on disk deletes a fork's only copy

**Open.**

**Found by** the independent check of the fix for [a drained witness](2027-01-07-fork-witness-drained.md), made by a model, on real nodes.

**How it shows.** After a fork one node alone has 200 confirmed clicks. It is drained while away, and the leader's log moves past its end. It returns below `disk.reserve`, and deletes its replica at once, with no warning.

**Cause.** Only a copy of the leader's checkpoint can tell whether its rows are there, and a node that is low on disk makes none. `ForkWatch.firstLacking` then takes "cannot tell" for "lacks nothing".

**Why it stays.** No fix was tried. Keeping the folder would leave a full disk full after every such drain, so the archives should be compared without a copy.

**Test.** `ForkTest.alsoIfTheDrainedWitnessIsLowOnDisk`, expected to fail.
