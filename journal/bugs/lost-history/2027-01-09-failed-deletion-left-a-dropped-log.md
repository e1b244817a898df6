# A failed deletion left a dropped log on the disk until the next start

**Found by** the simulation's [new audit of what is left over](../replicas/2027-01-09-simulation-excused-failures.md): `GrowthTest`, seeds 385 and 407. It was not run on real nodes.

**How it showed.** Long after the faults, a node still had a whole log in `log.dropped/ID.draft`. That costs only disk.

**Cause.** A history is renamed to a draft before it is deleted, and only a replica's start deleted drafts. That the deletion had failed on a faltering disk is inferred.

**Fix.** Each listing deletes drafts, and one follows every failure. No draft is in use then, since all these calls share a lock. Both seeds passed with that.

**Test.** `DropFoldersTest.whatAFailedDeletionLeftGoesWithTheNextListing`, seen failing.
