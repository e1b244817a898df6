# `RouterTest` failed when the machine stalled

**Found by** one run at a load of 130, in which `workOnALongAnswerDoesNotHoldUpOthers` failed with "node 2 closed the connection".

**Cause.** The test was wrong. A node closes a connection that passes nothing for 2 s, by design, and its callers ask again. The test used `callNode`, which makes one try, so it
asserted that node 2 never stalls for that long. With node 2's network threads parked for 4 s, it fails with the same words.

**Fix.** The three tests that expect an answer to a single try now repeat it on that one refusal, within their time limits.

**Checked.** With the same 4 s the test passes. With long answers decoded on the network thread, the bug that it is there for, it deadlocks, and the run timed out.
