# K157, bad links and far senders: open on real networks and at real sizes

None gave a wrong total. Only the last has a `@KnownIssue` test, `BackfillWorkTest.norWhereAnEntryThatItsLeaderGaveUpComesFirst`. The others are timings under load.

| bug | measured | cause |
|---|---|---|
| K157, a flood under one token | A sender of 2,000 clicks a second is no longer refused, but [has a p99 of 0.3 to 0.6 s](../../decisions/fair-tokens.md#passing-the-leaders-queue) | Each thread on its way waits for a core |
| A standing backlog of packed clicks | [1.4 to 3.3 million a second, where 0.4.1 confirmed 3.1 to 3.8](../../measurements/release-0.5.0-figures.md#the-first-sitting-past-the-top) | See that page |
| A link that begins to lose packets at the peak | [Clicks are refused for some seconds](../../decisions/a-detour-is-no-overload.md#measured-on-one-machine) | Each route waits for its own queue to prove it, and a trial can pass by luck |
| One relay at the peak | [A quarter of its region's clicks are refused](../../decisions/a-detour-is-no-overload.md#on-five-machines-again) | Probably its network |
| Far clients in an overload | [They are starved](../../decisions/a-detour-is-no-overload.md#the-top-rate) | Near senders refill a node's room first |
| A backfill's entry that applies at an unexpected position or stamp | [Over a second among 500 million ids](../../decisions/backfill-at-real-size.md), by what a request cost without maps | Every replica then searches on its loop, and a follower has no maps. A cure needs a gate |
