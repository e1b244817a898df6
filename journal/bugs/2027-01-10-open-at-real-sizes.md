# K154, K156, K157: open on real networks and at real sizes

These were measured on 0.4.1, and are not fixed. None gave a wrong total, and none has a `@KnownIssue` test yet.

| bug | measured | cause, from the code |
|---|---|---|
| K154, jobs at real size | A backfilled row took 4.8 ms once the filters no longer fitted, against 0.14. A preview with a limit took 104 s for 50 million attempts, and gives up at 105 | Each row reads each locator. Three scans run on one thread |
| K156, a distant client | After refusals, distant senders fell from 900,000 a second to 8,000 | `NodeWindow` probably regains too little in a round trip |
| K157, a flood under one token | A sender of 2,000 clicks a second had a p99 of 0.7 to 19 s, and was refused in four floods of six | Admission and `RetryAfter` know shards, and no tokens |

A backfill's repeat that outlasts its ticket is in [the check of tickets](../measurements/2027-01-10-check-of-tables-tickets-and-leaps.md). It has no such test either.
