# K157 and long detours: open on real networks and at real sizes

None gave a wrong total, and none has a `@KnownIssue` test yet.

| bug | measured | cause, from the code |
|---|---|---|
| K157, a flood under one token | A sender of 2,000 clicks a second is no longer refused, but [has a p99 of a second](../decisions/fair-tokens.md) | It waits behind the flood at the leader |
| A long detour at the peak | [Clicks are refused, and counts stand still for 8 s](../measurements/three-regions.md#faults-one-run-each) | `ItemLimit` takes the longer round trip for a queue |
