# Many old voids of unknown ids were never confirmed

Superseded in part by [A search belongs to the void](../../decisions/void-searches.md).

**Found by** the independent check under stress, made by a model (K34).

**How it showed.** One request of 10,000 voids, two days old, for ids that the cluster doesn't have, got 503 or 429 for as long as it was repeated. Other tokens' voids were
refused meanwhile, and the watermark stood.

**Causes, and a fix for each.**

| cause | fix |
|---|---|
| Each id read each locator's bucket for itself, also where thousands shared one | The hashes are sorted, so a bucket is read once |
| The first try was stored in the end, but each retry searched again, and so timed out too | A void whose key is held needs no search |
| One slow search filled the backlog of all the shard's verdicts | Searches have backlogs of their own, one for small and one for large ones (`HistorySearches`) |
| Retries piled up in the background pool, ahead of the ledger's publishes | A shard runs one large search at a time |

The first alone would pass the check's script, whose segments are tiny. At full size a search still takes minutes, and the other three are what bound it.

**Wrong guess.** I took a held key for held under every version of the rules. `ClickShardPropertyTest` then failed in 1 of 200 cases: version 1 holds a key for 60 days and
not 62, so such a void was new after all, and had no candidates. Those are searched as before.

**Left.** A retry that finds its first try stored is answered `duplicate`/`unmatched`, and not `pending`, as after any timeout. A single void on an id with millions of attempts
still holds up other small searches, but no longer recent voids.

**Test.** `SlowVoidsTest`.
