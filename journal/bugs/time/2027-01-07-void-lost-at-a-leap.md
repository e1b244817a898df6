# A void stopped waiting at the leap that let its click in (K63)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** After a stop of two days a click got `retry`, and its void, which had no `event_time`, was stored as `pending`. The confirmation of the time ended the
void's 24 h. The click was accepted a second later, and billed.

**Cause.** `EarlyWrites` held back only verdicts that name an early time.

**Fix.** While the lag is over 5 minutes, the leader refuses a request with a void that has no time and finds no click. It does so after the lookup: refusing every void
without a time would stop fraud work for as long as the machines' clocks are wrong.

**Costs.** During such a lag, the other verdicts of that request for that shard get `retry` too, which keeps their order.

**Test.** `UncertainTimeTest.aVoidWithNoTimeDoesNotBeginToWaitWhileItsClickMayBeRefused`.
