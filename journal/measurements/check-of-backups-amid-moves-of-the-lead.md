# The check of backups amid moves of the lead, hung starts and full configuration disks

A model that wrote none of 1df96aab, 22a209f8 and 47e1a2b2 tried to break them on ff6f3e49. Three real nodes and MinIO shared three busy cores with other such clusters, at about 40 clicks a second.
It found [one bug](../bugs/backups/2027-01-10-slow-former-leader-holds-backups-up.md), which delayed backups. No snapshot failed to restore, and no click was lost.

To *count* a snapshot, it was restored and started, and all clicks were sent again. Each from before its time had to be a `duplicate`, and the ledger had to hold every click once.

| case | result |
|---|---|
| The node that took a backup was paused at a chosen upload, note or delete, for about 16 s or until others had added one or two snapshots. `backup.keep` was 2. Two runs, 16 pauses | At least eight backups were overtaken, and failed as they should. All 22 snapshots that were restored meanwhile restored. The five that were counted were right |
| 0.4.0 to this code node by node, back, forward again, and `upgrade finish`. The leader was paused at seven steps | A snapshot came after each. 0.4.0 restored one of the mixed cluster. The last three restored, and the last counted right, with 10,400 clicks |
| Node 2 was down. Node 3's `ledger-0` voted, but hung in reading its checkpoint, which was a named pipe | No snapshot came until 644 s after that start, and then one every 26 s. Each made the lone replica replay, for 0.2 to 1.3 s. The last counted right, with 23,800 clicks |
| Node 3's configuration disk was full, and it failed to save its marks. Node 2 had new logs. After an image of it was taken, nodes 2 and 3 alone confirmed clicks. All stopped, and node 2 came back from the image | Nodes 1 and 2 did not get ready alone. With node 3, node 2's control replica waited until the disk had room. All 300 clicks were counted |

Each of the last three ran once. By the code, a slot of `peers.marks` counts as synced only after its write and the file's sync have succeeded.

Two earlier runs of the first case are left out, since a paused node got a signal to stop, probably a hang-up from the harness's shell. Their snapshots restored too. A first run of the last case never filled the file's last block.

## Verdicts

| change | verdict | existing tests |
|---|---|---|
| 1df96aab | Keep it, with the bounded wait of 645fedce | The sample of format 4 only gains the field |
| 22a209f8 | Keep it. Backups come back, at the price of a replay for each | `StoringReplicaTest` is as strict: the same steps and assertions, in one method |
| 47e1a2b2 | Keep it | `PeerMarksTest` only gains tests. The script's condition is unchanged |

## Leads that were not tried

- A replica that warms but reports that it serves never reaches the ten minutes, since that report begins them again.
- A sound start that takes over ten minutes now lets each backup restart the lone replica. A long replay would make that an outage.
- An overtaken backup runs on until it tries to add its snapshot, and the leader waits for it meanwhile.
- Two backups at once share one hold on batches, which either can end. That was not run under heavy load, across a seal or during growth.
- Cut links, in place of pauses.
