# A mend replaced a right history with a wrong one

**Found by** the independent check of billing, made by a model.

**How it showed.** An id had 100 retracted voids and then one that stood. On day 63 a sound cluster reported a `decision` mend, and a later retraction of that void reinstated
nothing until the next recount. With such an id in a shard, ordinary ids were reported as mended too, once the cluster was 62 days old.

**Cause.** Judging again trusted its own result even where it had less to go on than the stored history had had. A new property test, which runs the real check on a
shard that makes no mistake, failed most of its 24 seeds, half of which have no long history at all. There were five ways:

| what the replay lacked | what it did |
|---|---|
| The click of a void that the history had no room to tell | Made the void wait. This was the reported case |
| Nothing, but it believed a void that had waited as one that was accepted at once | Changed the void's status and time. These were the ordinary ids: one long history gets all recent ids judged again |
| A verdict that had left the index, and was untold or forgotten after 186 days | Took a repeat for the first, and dropped standing voids |
| That the stored history had expired while the index still had its last verdict | Brought the old verdict back |
| (In the digest) that a history forgets a void click and its void on different days | Reported "not all could be mended" for an id that lives over 186 days |

**Fix.** The replay gives no result if a void needs attempts that are gone and has no told outcome, and it believes a void that waited as just that. Before a history
is logged, the archive's expired verdicts must show that the id has none that the replay lacked. Ids that can't be judged are left alone, and then a differing digest is not reported as a fault.

I first tried to tell from the stored history whether it had forgotten anything: by its first verdict's age, its keys and its statuses. Each rule left a case with no trace, such as a
rejected verdict of a shed key. Only the archive knows.

**Cost.** A real mend on a cluster older than 62 days first scans about two more months of verdict files, in the background, and so does each check of a shard while one of its ids has untold verdicts that have expired.
A real fault in such an id's history stays in its story; its bill is the recount's. Nothing on the click's path.

**Test.** `SoundHistoriesTest`: both reported cases, and random histories over years with and without a recount whose digest is off, which gets every id judged again. 100 seeds pass.
`WrongDecisionTest` shows that real faults are still mended. On a real node, the random history of 100 days with one long id, which had shown the false mends, now has none.
