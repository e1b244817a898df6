# `nodes add` took the address of a drained node, and added nothing

**Found by** the independent check of the operator's tools, made by a model, on real nodes.

**How it showed.** A node was drained and stopped. `nodes add` with its address exited 0 and wrote a second folder for its id. The node stayed drained.

**Cause.** A node that is down and votes nowhere was taken for one that had never started, and the request for a repeat. Neither the command nor the control shard looked at its duty.

**Fix.** Only an active node's address can be a repeat. The control shard refuses any other, and the command points to `nodes replace`.

**Test.** `RosterChangeTest.addingTheAddressOfADrainedOrLeavingNodeIsNoRepeat`, seen failing.
