# A seal outlived the files that it carries

**Found by** the simulation of [survivors on both sides of a seal](../lost-history/2027-01-07-survivors-on-both-sides-of-a-seal.md), in 4 of 150 schedules.

**How it showed.** A click shard loses its history between a day's cut and its seal. The bill is right, but that day's export lacks the old rows that the seal names.

**Cause.** `SealBasis` compared only the rows before the cut. Carried files are logged after them.

**Fix.** It also asks whether the archive names the carried files of the last seal that has any. If not, the seal is withdrawn and made anew.
Asking only for the newest seal's files would miss the case in which that carries nothing.

**The option that lost.** Writing the files again would keep the seal, but no second recount is sure to give the same bytes.

**Cost.** Such a day gets a new hash. Each check asks one more question of each click shard. Unless the control shard changes its leader, the loss may be found only at the next cut. It needs format version 2.

**Tests.** `LostSealTest.aSealThatStaysHasItsCarriedFiles` and `alsoIfTheNewestSealCarriesNothing`. The mixes of that class now check every seal's files.
