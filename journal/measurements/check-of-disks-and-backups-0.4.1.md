# The fixes for logs, cursors, backups and bounded reads hold, but for one quiet shard

An independent check by a model, on real nodes and a very busy machine. Each row is one run, unless it says otherwise. No power was cut: tears were made by editing the files of killed nodes.
It found one bug, which the fix for cursors brought in: [a quiet ledger shard makes spend and the feed need an old file](../bugs/replicas/2027-01-09-quiet-ledger-needs-cold-disk.md).

## What held

| what was tried | what was seen |
|---|---|
| Three nodes under load were killed at once, five times. Each log got 100 to 12,288 bytes of garbage where its next write would go, and the boot marks were deleted | All resumed with no operator. All 826,074 confirmed clicks were `duplicate` when they were sent again, also after each node had gone back to 0.4.0 |
| The same with one tear and a light load, twice | 0.4.0 started on the torn logs, and logged no damage |
| 0.4.0's newest block, with confirmed clicks in it, was garbled on all three, and this release started | The shard stayed down, and a mark showed the loss. It did not serve without them |
| Three nodes went from 0.4.0 to this release, back, and up again, one at a time. The upgrade was finished, and each was killed once more. Readers of the feed and of two days' spend asked random nodes, with pages of 1 to 1,000 | No cursor was refused. Spend equalled the 27,917 clicks sent, and never went back. No entry came twice. After the seals and a restart, all 1,135 different cursors were still taken |
| The same without going back | The feed's entries added up to the 20,098 clicks sent |
| `sources.csv` and `journal.csv` of five days that 0.4.0 had sealed on two click shards, with voids, late clicks, and sources such as `=1+1`, U+FFFF and an emoji. Two days had over 200,000 rows | Both releases gave the same bytes |
| 300 credits with reasons of up to 1,024 Japanese characters, as a list and on their invoice, in pages of 1 to 10,000 | The same rows as from 0.4.0, and the same output of `credits list` and `invoice show`. `explain invoice` showed four credits fewer, and said that there were more |
| Restores over 0.4.0's restore, over an older and a newer snapshot's, and over their own, with cold files. Six were killed part-way, and files that they left were damaged | The data folder had the files of a first restore each time. Files of other names stayed, and the backup was unchanged |
| `restore --dir` was killed four times, and then run to its end | The cluster gave the same `sources.csv` |
| A restore into a backup's folder, and over a cluster that had served | Both were refused, and changed no file that was compared |
| The first check's script of cursors into a lost history | Both cursors were refused, and `feed` exited with 1 |
| Both releases backed up into one MinIO bucket in turn, across the upgrade, once with a node paused. This and the next two rows ran the commit that became 75a42394 | 0.4.0 restored the new release's snapshot before the finish. After it, its commands exited with 1, and deleted no snapshot. All four kept snapshots restored, and the newest gave the same three invoices |
| Both releases' `backup` with a node down, before the finish | Each took 3 s |
| A ledger file that only older snapshots need was overwritten in a backup folder | The next backup named it, and exited with 1. Giving up those snapshots as the manual says took one backup for each. All nine that were then kept restored |
| An idle node on the real clock, for 11 minutes | Its click log grew by 0.5 MiB a minute, as the fix says |

## Changed tests

The check read each change to an existing test in 403fa124, 39513d43, ebb06bc5, 03d051f8, 1adc3e6f, a23ad606, 1934ffef and 2da412df. Those that the table leaves out are as strict as before, or stricter.

| test | verdict |
|---|---|
| `RecycledRecoveryTest` | Weaker, as the fix requires: garbage in the last sync need not be damage. The log must then miss its mark, also where only the filler is lost |
| `LogRecoveryTest` | Narrower, rightly: a bit flipped in a sector that the cut had lost need not be damage. It grants no excuse for a lost tail. It asks the product's own scan whether the sector has records |
| `BackupAndRestoreTest` | It no longer demands that a repeat for the same cluster changes nothing if the backup is damaged. Such a repeat now takes the earlier file, which `SecondRestoreTest` demands |
| `SpendRouteTest` | A cursor may have 6,500 characters instead of 5,000. That fits a request line. `WideFeedTest` keeps its bound for cursors with no digest |
| `AbandonedDownloadTest` | Slightly weaker: a stall of 2 s, instead of a minute, would pass for a download that has stopped. It now tries a plain close too |
| `SourcesRouteTest` | It waits a minute instead of 2 s, but the other read hangs for all that time, so it is as strict |
| `NodesCommandTest` | Ten words instead of one, which is the change. Each must still name the same run |

Only `TornSectorTest` tears blocks of 4 KiB. Every other simulated disk tears 512 bytes, and so has shorter fillers than a real one.

## Leads, from reading only

- A file of 0.4.0 shows that it rewrote sectors only from its second sync on. If that write garbles the first sync's last block, this release takes it for a tear, and only the marks notice. They lag by a second.
- A storing replica now starts to compute if one round of copying takes a minute. `FetchPace` may spread a file over a third of the time since the last, so one of over 720 MiB can take that long on a sound network.
- `sources.csv` gets 503 on a node at `disk.reserve`, however small it is. If all nodes are there, days still seal, and nobody gives it.
- Not run: the console's pages of credits, a backup that outlasts a merge, and the changes to certificates, growth, offloading and `nodes trust`.
