# After a rebuild of its verdicts, a shard falsely answered `void_came_later`

A15. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** For 62 days, every `retract_if_found` that had a void got that answer. The review did not run it.

**Cause.** The archive lacks the retractions that found nothing, so `Verdicts.hasMissed` assumed that each may have been one. The refusal was safe, but its code said that there had been a miss. It also logged a miss, as if it knew.

**Fix.** The shard now tells a miss that it has noted from one that it may have lost, and the second is answered `may_be_repeat`. Its repeats renew a note of that doubt, and not of a miss.
`void --retract` follows either code with a plain `retract`. Until the upgrade is finished the old code is given, since an older node can't read the new one.
The refusal itself has to stay: nothing that is left tells the two cases apart, and a repeat must not withdraw a void that came after it.

**Tests.** `LostHistoriesTest.aRetractionThatMayHaveMissedIsNotToldThatItHas` and `GatewayTest.aRetractionThatMayHaveMissedHasACodeOfItsOwn`. It was not run on a real cluster.
