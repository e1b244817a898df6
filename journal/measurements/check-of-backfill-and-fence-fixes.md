# The check of the fixes for backfills and the fence

A model tried for half an hour to break the fixes of K94 to K98, K102 and K103, on real nodes built from 33de51ad and e5edd78f. They shared five busy cores, so times are long.
It found that [the search for a stuck id refuses other tokens' clicks](../bugs/voids/2027-01-09-stuck-id-search-refuses-others.md).

## What held

| run | result |
|---|---|
| Two random histories on three nodes: 45,000 attempts with backfills and reused ids, and 33,000 verdicts. Each began on 0.4.0 and grew to three shards. 20 kills moved nodes between the releases or restarted them. One went back to 0.4.0 and stayed on format 3, and one crossed `upgrade finish` | Every answer, and the invoices' cost on all 49 days, agreed with a separate model of `counting.md`. Answers to repeated or slow requests were allowed to be `duplicate`. No adjustment, mend or outvoted replica |
| Eight growths of four nodes, with a backlog sent again in each. Once two nodes had the seed's file: a kill, an emptied node, and three kills of all. During the warming: an emptied node, a drain, and a death with its removal | All ended. The day sealed with exactly 24,000 clicks. The growth named the dead node that it waited for |
| A lone node that 0.4.0 had left in K102, started on the fix, killed once it served, and started on 0.4.0 | Both releases confirmed all of 100 clicks |
| An id with 6 million attempts, a waiting void and a backfilled row, under live traffic, with heaps of 1 GB, on formats 3 and 4. Each of three nodes was killed in turn | No node ended by itself. The backfill took 9 and 11 s |
| A third random history, of 11 days, on a draft of the fix of K101 | All 4,500 lookups and 1,515 previewed rows agreed with the model. Only the 246 ties were `unread`. Stories, `void --preview` and nodes of 0.4.0 were not tried |

A first history differed from the model after each growth. The fence moves a manual clock by a millisecond, which made clicks of exactly 24 h too old. The later ones kept their stamps off the borders.

## Changed tests, by reading

- `ClickEntryTest`, `ModelArchive`, `WatchedHistory`, `ScrubberTest`, `HealthTest`, `SlowRecountTest` and `GrowthTest` are as strict or stricter.
- `LoggedBoundariesTest` makes the entries for its case of 0.2.0 at format 3, as it did before there was a format 4.
- `HandOverStory` keeps its assertions. Two stories deliver a held fence, since the driver sends none in their state. One moves the clock, so it no longer waits for the fence's stamp.
- `BackfillWorkTest`'s case of a roll at a cut now counts the archived rows that the leader reads, and no longer the searches of a replay. Its other case still checks a replay.

## Not run, and leads

- The fixes of K99 and K100 had not landed. That of K98 was only read.
- A cluster of several nodes stuck in K102, and a node of 0.4.0 that meets the stand-in before any replica has a checkpoint.
- Two of the kills of all nodes were to be followed by a deleted or damaged seed. The run did not show that a replica then needed that file.
- Old voids take two searches in a row. If the first outlasts a minute and its answers are pushed out of the 10,000 that are kept, the second may be dropped each time.
- `LineageSearch.catchUp` sweeps once for each distinct position, on the loop. A request with 2,048 remembered ids may make as many sweeps, of up to 500,000 rows.
- A lineage that `SharedSearches` keeps is not dropped at a mend, as those of `KnownLineages` are.
