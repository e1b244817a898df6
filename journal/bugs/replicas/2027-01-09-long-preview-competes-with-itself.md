# A long preview of a rule competed with its own first try, and failed

**Found by** the independent check of the fixes for voids, rules and senders, made by a model. The fix of A31 brought it.

**Promise broken.** A preview may take two minutes (`docs/fraud.md`), and what worked with 0.4.0 keeps working.

**How it showed.** The node ran with `-Xint`, so that few clicks stand for many. On one node, 0.4.0's `void` got a preview in 92 s. The new command failed on the same one after 127 s, with "the preview takes too long".
In a second run it failed for 73 minutes of clicks, while one request to a like node got 79 minutes in 67 s.

**Cause.** `ApiCall.nextTry` now gives up the first try of any repeatable request after 20 s. `Previews` goes on with that try, and the repeat shares the line "previews" with it, so it reaches its limit of 105 s.
By the code, the command also holds both of the cluster's places for previews meanwhile.

**Fix.** A `POST` about rules or a lookup keeps its whole time. These need a quorum, and with one the client tells a paused node by its health check.

**Test.** `PatienceTest.aLongPreviewIsNotBegunAgain`. The check's script passed in its one run.
