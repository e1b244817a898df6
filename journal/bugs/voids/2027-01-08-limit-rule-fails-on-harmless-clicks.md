# A rule with a limit failed on clicks that were nowhere near it

**Found by** the independent check of the core, made by a model.

**How it showed.** 30 million clicks, each alone in its burst, and one burst of 50. A rule with a limit of 5 failed with "over 500000 combinations", and voided
nothing. By a Poisson estimate, a limit of 100 failed from 1.2 billion clicks, which is less than a day.

**Cause.** All clicks of the range shared 2^24 buckets, and every burst of a crowded bucket counted towards the 500,000 and the room in the heap. A watching
rule also kept those harmless bursts from pass to pass.

**Fix.** It is in `BurstCounter`, which rules, previews and reviews share, and uses only searches that format version 1 has.

- When the crowded buckets have more bursts than fit, it counts each half of the minutes by itself, in the same buckets, and halves again as needed. One minute is halved by bucket.
- Only bursts over the limit are kept, and only they count towards the 500,000.
- What another rule holds during a count delays a rule, and no longer fails it.

**What lost.** Slices of the hash space alone need a search for every 500,000 bursts once all buckets are crowded: thousands for a day. A second hash would be a new
request, and as crowded. A counter for each slice would outgrow the heap.

**Result.** One node, on a shared machine, once each. All four voided the 50 and went on watching.

| lone clicks | limit | before | the rule took |
|---|---|---|---|
| 10 million | 5 | passed | 19 s |
| 30 million | 5 | failed | 63 s |
| 75 million | 10 | failed | 113 s |
| 10 million, in two minutes | 1 | not run | 58 s |

**Cost.** A count that fits makes the same searches as before, but for recounting a harmless burst of a crowded bucket when it gains a click. One that doesn't fit searches
again for each slice, through the rows of up to a day after it. The slices use up the buckets' counts. So until its counter is replaced, within a day, a watching rule then
recounts in each pass from the minute of its oldest new click to that of its newest. With billions of clicks and some hours late, its voids should lag by that search and not by seconds, as
`checked_through` shows. That size was not run. A preview still gives up after two minutes.

**Tests.** `RuleMemoryTest.harmlessBurstsThatShareBucketsFailNoRuleAndNoPreview` compares a preview and a watching rule with a model, across a restart.
`RuleLifeTest.overHalfAMillionHarmlessBurstsInCrowdedBucketsAreNoReasonToRefuse` covers the cap. Both failed without the fix.
`aLimitThatOverHalfAMillionBurstsPassIsRefused` had faked crowded buckets with no bursts in them, and so demanded this bug. It now fakes 500,001 bursts over the limit too.

I also ran `FraudRulesTest` on a patched build that slices at three bursts. 56 of 60 runs passed. In the other four a preview outlasted the test's 2 s,
which ended the run. Every preview finished, the slowest in 12.5 simulated seconds.
