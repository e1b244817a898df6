# A founder that is lost before the founding ends leaves a cluster that is never founded (H13, open)

**Found by** the simulation, in 2 of 1,000 schedules.

**Cause.** Each node records the first disk that it hears of from every founder, for good, and all the lists must agree. A founder that returns with fresh folders has another disk, so they never do.
No click can be confirmed before the founding, and the nodes' logs say to create the cluster anew. No fix was tried.

**Test.** `FoundingTest.aClusterIsFoundedThoughAFounderLostItsFoldersBeforeTheAgreement` is expected to fail. `nodesThatRecordedDifferentFirstDisksFoundNothing` pins today's refusal.
