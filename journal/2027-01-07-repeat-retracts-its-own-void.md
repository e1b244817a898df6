# A repeat withdraws the void that its first sending gave (open for the API)

**Found by** the independent check of this round's first fixes, made by a model. Send `retract_if_found` and then a void with the same key. The first time gives `no_void`, and the
click is void. The repeat finds that void, and the click is billed. A file with a `retract` row above the `void` row did the same.

**Cause.** `no_void` leaves no trace, so `retract_if_found` is not idempotent against a later void.

**Fixed for files.** Such a `void` row is a bad row, each time alike. With a `verdict_id` it always was without effect.

**Open for the API and the Java client.** Two promises meet here, and I found no way to keep both.

| tried on paper | why not |
|---|---|
| Store the missed retraction | That is `retract`, and cancels the void. |
| Reject a void that follows such a retraction in its request | The request no longer does what its items do one by one, and two requests still have the fault. |
| Answer `no_void` if the request goes on to repeat the stored void | It is false when that void came from an earlier request. |
| Mark the void as having followed a missed retraction | A new stored format under the replicas' claims and in the recount. |

A sender avoids it by not sending a void after a `retract_if_found` with its key, or by using `retract`.

The check's script still fails: for the request, and also for the file, whose click it expects to be void and not its row refused.

**Tests.** `FileReadingTest.aVoidBelowItsOwnRetractionIsRefused`. `RuleCommandsTest.aRepeatedRequestKeepsTheVoidThatFollowsARetraction` is expected to fail.
