# A machine that is put back erases confirmed clicks (open)

**Found by** a fault test, and shown again by the independent check of histories, made by a model (K72).

**How it shows.** Node 3 is down while nodes 1 and 2 confirm clicks. Node 2 is put back from an image, configuration and all, and starts with node 3 while node 1 is away.
900 clicks are confirmed, and 600 are sealed.

**Cause.** Nothing on node 2 shows that it is old, so it votes. When node 1 returns, the new leader overwrites the only copy.

**Not tried yet.** Node 1 knows that those entries were committed, and could keep and resend their clicks.

**Test.** `LostMachinesTest.aMachineThatIsPutBackWhileItsWitnessIsAwayErasesNoClick`, expected to fail.
