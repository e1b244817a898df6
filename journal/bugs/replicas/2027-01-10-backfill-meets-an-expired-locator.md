# Open: a backfill's search met an expired locator, and its replica restarted

[The check of the release](../../measurements/check-of-0.5.0.md) saw it in two runs, on a manual clock that passed a day in 30 to 100 s:

```
WARN IdMap - Backfills are slow, since a map of old ids can't be made: ids-0000000023.locator was retired while it was being read
ERROR ReplicaKeeper - click-1 stopped, and starts again from its checkpoint in 100 ms
clickledger.core.replica.Refusal: ids-0000000023.locator was retired while it was being read
```

The replica could lead again 0.5 s later. Every answer and bill of those records was right.

The cause is from reading, since a refusal has no stack. `BackfillProbe` searches the history as it stood when the request came. If a segment passes its 62 days meanwhile, its locator is deleted, and the read is refused as
`UNAVAILABLE`. `LookupFailures` stops the replica for every failure but `OVERLOADED`. On a real clock that takes a search that reads a locator in the moment of its expiry.

Refusing only the request would do, but other failures have the same code and may need the restart. `BackfillWorkTest.aSearchThatMeetsAnExpiredFileCostsOnlyItsRequest` plants the refusal, and is marked `@KnownIssue`.
