# The upgrade from 0.2.0 outvoted sound replicas

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After a plain upgrade a replica gave up its state, "since the state after entry 1 differs from a majority's", or since a `histories-*.run` did. `status` listed a mend for a week. No figure was wrong.

**Cause.** Claims compare bytes, and the two releases write the same state differently. A replica that had saved an entry under 0.2.0 kept that release's bytes, in its control checkpoint or its verdict runs. One that
had stopped a moment earlier replayed the entry, and wrote today's.

**Fix.** Neither is compared. A control checkpoint makes no claim if it isn't in today's encoding, which holds only for the translated one. A verdict run with puts from a translated entry gets the name of a rebuilt
run, which was already left out of the claims, with all that it is merged into. Replicas that kept 0.2.0's run still compare it among themselves.

Giving each form a claim of its own would have kept the comparison, but merged runs mix the forms, and a checkpoint would have had to say how. That is a new format.

**Cost.** The verdicts of the last minutes before the upgrade, and runs of up to 8 days that they merge into, are checked by the recount's digests but not between replicas.
In place of that, each such run is made twice on its replica, which finds an error of writing or merging, though not one that was already in memory.

**Tests.** `ControlClaimsTest` and `LoggedBoundariesTest.noRunThatIsMadeFromALogOf020IsCompared`.
