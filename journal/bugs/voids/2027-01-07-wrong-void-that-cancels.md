# A wrong void and its retraction stayed in a click's story

**Found by** the simulation. `WrongDecisionTest` failed once at seed 3, and passed again when the seeds moved. At c9752da0, seeds 403, 466 and 571 of the first 800 fail so. It has not been seen on real nodes, since it takes a wrong lookup.

**How it showed.** A leader missed a void's click, or took another, and the void was retracted within the same billing period. The bill was right, but the click's changes lacked the void and the reinstatement for good.

**Cause.** Histories were judged again only when a digest differed from the recount's. The terms of a void and its retraction cancel, on both sides. Nor has any term a void that took no click, so one that waited where it should have been rejected as a tie stayed too.

**Fix.** When the digests agree, each replica still judges again the ids of the period's retractions, and of its voids with a time that were not accepted at once. A void with no time can't tie, so the digest covers it.

| option | why it lost |
|---|---|
| Terms that don't cancel | The digests are in seals, and the recount computes them in SQL. It would need a third one, and would miss the ties |
| Judge every verdict again | A void with no time costs a read in each of two days' locators, and nearly all voids are proven by the digest |

**Cost.** After each seal, every replica looks up the clicks of that day's retracted, repeated and unmatched voids once more, off the loop and at low priority. Nothing on the click's path, and no format changes.

**Tests.** `UnseenVerdictsTest` has both cases, and both failed before. The three seeds pass. `SoundHistoriesTest` passes 100 seeds, so no right history is replaced.

**A fault of the test.** Seed 516 failed with replicas that answered differently. The plant is meant to strike all replicas alike, but one had rebuilt a lost verdict run from the archive, and so was rid of it.
From such a rebuild on, the test now treats the fault as it does those of one replica: answers may differ, and the audit at the end is unchanged.
