# A node of format 1 that missed the upgrade is not told of its removal (open)

A41. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows,** by the code. The node still runs a build of format version 1, and returns after it was removed. It goes on trying, and `/health/live` answers 200, where a removed node says `shut_out`.

**Cause.** A node learns of its removal from the roster. Any change of the nodes adds the sizing to that, [which such a build can't decode](../decisions/format-1-is-only-read.md).

**What it costs,** by the code too. The others refuse all but its questions about the roster (`Directory.admit`), so it gets no vote and reaches no leader. It confirms nothing and shows no figure.
Started on this release, it reads the roster and shuts itself out.

**Not fixed.** The fault is in the old program. The others could only send it a false roster, with the sizing left out, and that is code for old programs alone. The steps of the upgrade already say to upgrade every node.

**Two trials did not reach the case.** They created four nodes with 62b83da, and started three on this release. That start counts as a reboot, so the shards that had lost a replica waited for `nodes trust`, and the trials timed out there.

**Test.** None.
