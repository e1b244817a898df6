# `explain` said of an invoiced click that it was never counted

**Found by** the independent check of billing, made by a model (K53).

**How it showed.** Two days after a click was billed, its sender retried it, or an analyst voided it with no time. `explain click` then said "no attempt with this
click_id was counted".

**Cause.** Without a time, a story looks only 24 h 5 min back. `Explainer` turned "not found" into "not counted", and the hint to give the time came only if
nothing at all was known of the id.

**Fix.** A retry that was rejected as too old carries its click's exact time, so the story follows it. Otherwise the answer says what was searched, and that an older
click needs its `event_time`. Likewise `explain` no longer says "no invoice yet" of a day that is sealed.

**What lost.** Searching all 62 days for every unknown id would answer too, but costs a few reads in each of thousands of segments.

**Tests.** `OldStoriesTest.aRetryThatIsTooOldLeadsToItsClick` and `aClickThatIsNotFoundIsNotCalledUncounted`.
