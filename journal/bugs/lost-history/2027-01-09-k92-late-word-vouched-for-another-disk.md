# A late `nodes trust` vouched for another disk (K92)

**Found by** the repeated check of every promise, from the code (A1). The independent check of leads then showed it on real nodes. Both were made by models.

**How it showed.** A true word for node 1 was posted to a paused node 3. Node 1 started from an old copy, and node 3 resumed. The two served, and accepted 100 confirmed clicks as new.

**Cause.** The word had no fields, so it ended whatever doubt it found on arrival. An earlier fix had only stopped the command from repeating it.

**Fix.** Each process draws an id. `GET /v1/nodes/{node}/trust` gives it, and the node refuses a word that doesn't name it.
The command reads the id first. That read can be held up or repeated too, so the command gives no word for a run that began after it asked.

**Cost.** A post with no body gets 400. It can't be kept for old programs, since it is the bug. Amid an upgrade, no word passes between a node of 0.4.0 and one of this release.

**Tests.** `PutBackTest.aWordHoldsOnlyForTheRunThatItWasGivenFor` failed in all 12 schedules before the fix. `NodesCommandTest` has the command, and `DiskInDoubtTest` the answers of real nodes.

The script that first showed the bug posts no body, so it now passes for too simple a reason. A copy that names node 1's true run got 409 from the resumed node, and the 100 clicks got `retry`.
