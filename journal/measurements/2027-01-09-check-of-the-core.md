# The check of the core, with stopped growths and lost history

An independent check of under an hour, made by a model, on unchanged real nodes. It took the load and the checker of the [last check of histories](2027-01-09-histories-with-buckets.md),
and added a thread that asks for click shards and stops that again at random. It also tried to break the fixes of K98, K99, K121 to K123 and K127 to K129. Up to four clusters shared four cores, so the rates were low.

## Finds

Each repeated, and had a control that passed.

- [A growth past a lost file stops all sealing](../bugs/membership/2027-01-09-growth-past-lost-file-stops-seals.md). The fix of K127 brought it in.
- [A retracted rule keeps its voids after lost history](../bugs/voids/2027-01-09-retracted-rule-keeps-its-voids.md).
- [A revoked admin token comes back if its successor is lost too](../bugs/replicas/2027-01-09-lost-successor-revives-admin.md).
- [A growth that was stopped still adds a shard](../bugs/membership/2027-01-09-stopped-growth-goes-on.md). It showed in the load's own output, since the checker has no rule for it.

The scripts of the first and the last passed once on their fixes, at 64fae70c. With a lost file of attempts, the first still showed.

## Histories

Each ran once, with pauses and cuts beside the faults that are named. Together they had 23 stops of a growth and 32 hand-overs.

| commit | run | archived rows | checks | result |
|---|---|---|---|---|
| 4e8a2ddf | Three nodes with continuous backups, and a fourth added and removed. Kills, a reboot, an old disk and an image | 88,535 | 873,873 | Only K101 showed |
| 4e8a2ddf | 112 days with backups, offloading and an added node. Kills, reboots, old disks and an image | 61,140 | 646,305 | Held |
| 4e8a2ddf | A real clock, backups and reused ids. Kills and reboots of all nodes, an image, and an attempt at a fork | 91,018 | 662,635 | Only K101 showed |
| 1d567c79, with the fixes of K100 and K101 | Reused ids. Emptied disks, drains, reboots and kills | 81,693 | 602,855 | Held, once the checker allowed 409 for a tie. All 25 were true ties by its model |
| 551d741c | Five nodes with three replicas, backups, cold days and a sixth node. Drains, an emptied disk and kills | 65,287 | 522,779 | Held. One recount failed because its replica had just left the node, and the day was sealed all the same |

## The fixes, at 4e8a2ddf

| fix | what ran, once | result |
|---|---|---|
| K98 | 600,000 long rows were billed and backfilled again, beside 6,000 voids, with `recount.memory=160m` and `recount.spill=30m` | The day sealed exactly. `verify --earlier` found all carried rows. Whether the sort was divided is not known |
| K99 | 103 requests of 41,000 rows, two thirds of them backfills, whose last 8,000 repeated ids for another advertiser. Six kills, 18 pauses or cuts, and two hand-overs | All 3,399,000 first copies were billed, and no later one. All 56 answered previews were right. No request was answered in part, so that path was not reached |
| K127 | A growth within one node that lacked an old file, which was then put back into the parent's folder | The child fetched it. Seals, exports and `verify` held, and backups failed only until it was back |
| K121, and repeated revocations | An image, a word and a returning node, on a manual clock | The returning node gave its history up, and a finance token was revoked again |

K122 and K129 were only read. K128 was read, and cold days moved in the last history, but its folders were not checked.

## Leads

The first four are from reading.

- A rule whose mark lies in a lost file may keep `DoneRules` from comparing any later rule, since they go in turn and one failure ends the round.
- One `retry` in a request's first part refuses all its further parts. A sender that repeats the whole request, with one click ahead of a lagging cluster time, may so hold back a backlog until it is too old.
- A repeated revocation spares a token that was created later, by stamps. After a full stop those can lie before the lost history's.
- A parent that has lost both the locator and the archive file of yesterday may serve from memory, while its child can't open.
- After a growth past a lost file, a backup exits with 1 for the child's copy, though the same folder has the parent's.
- Not tried: lost history under load, resends beside a growth, and a restore in the middle of a record.
