# After lost history, cursors of the feed and of spend passed over new entries

**Found by** the independent check of disks and lost history in 0.4.0 (K124).

**How it showed.** Two of three disks were lost, and the survivor was behind. A reader's cursor got 400 until the ledger had published as often as before, and was then taken again.
Of an ad whose clicks all came after the recovery, the feed gave 0 of 30 entries and spend 0 of 90 clicks, both with `caught_up`.

**Cause.** `EntryQueries.feed` and `SpendCache.read` compared only the number of the publish.

**Fix.** Each shard's place in a cursor has a `PublishMark`: a publish, and a digest of its times and its chains' hashes. `View.require` refuses a cursor whose publish is missing or has another digest.
The feed marks the end of its slice. Spend marks the last publish in the totals, and not that of the page's last ad, so one mark serves wherever the node cuts the page.

**Not chosen.** `recordedAtMs` alone is the same in two histories if a manual clock stands still. A count of losses for each shard would need every loss to be noticed, and a false word is not.

**Cost.** A page reads one or two records of publishes. The digest has 21 bits, so one lost history in two million goes unnoticed by a cursor. At 512 ledger shards a cursor grows from under 4,000 or 5,000 characters
to under 6,500, within the request line's 8 KiB. Marks wait for `upgrade finish`, since 0.4.0 refuses them.

**What is left.** A cursor with no mark is believed once, as before. The cursors of top ads and of ads by step [got marks later](../replicas/2027-01-09-ads-listed-from-two-histories.md).

**Tests.** `LedgerReplicaTest.cursorsOfAnotherHistoryAreRefusedHoweverFarTheLedgerGets`, and the test after it, which pins the digest. `WideFeedTest` and `SpendRouteTest` carry the marks through the node.
