# The runbook for lost disks had no folder for a replaced or added node

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Node 3 had been replaced once. Then machines 2 and 3 were lost. From `init`'s folder node 3 was shut out as an earlier generation, and the survivor waited for its answer for good.
An added node has no folder from `init` at all.

**Cause.** Only `nodes add` and `nodes replace` wrote such a folder, and both need the control shard.

**Fix.** `nodes replace --survivor` writes it from a copy of a survivor's configuration, with the roster and the first disks (`StandIn`). The generation stays, since no roster could record a new one.

**Test.** `ReleaseTest.aSurvivorsFolderGivesNewMachinesThePlacesOfLostOnes`. Without the fix the command doesn't exist; the check's script showed the dead end.
