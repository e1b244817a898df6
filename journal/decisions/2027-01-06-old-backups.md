# A nightly backup after five years

Partly superseded by [the scrubbing of backups](scrubbing-backups.md).

## The problem

A backup copied only what was new, but looked at everything. For each shard it parsed every day's manifest three times, asked for the size
of every file twice, listed the folder four times, and built a set of all names to prune it. With 1.8 million files a shard, that is
work and memory that grow for ever.

## Finding what is new

| option | why not, or why |
|---|---|
| A folder for each day | 0.2.0's backups would need a second way to be read, or a migration of millions of files |
| An index of the files in the folder | A second truth, which a crash or a hand can part from the first |
| **Believe the newest snapshot** | Built. A snapshot appears only after all its files, so a day's manifest that it names stands for that day's files |

That loses something: a file that someone deleted from the folder used to come back the next night. So each backup still looks at 16 old
days, in turn. A cluster of under 17 days behaves as before, and five years have their turns in 115 nights.

## Pruning without a list

Before a checkpoint's files are copied, and before a snapshot is deleted, their names are noted in `to-prune/`. Pruning deletes the noted
files that no remaining snapshot lists, and then the note. A power cut at any step leaves the note.

My first version also pruned archive files. A file that one snapshot lists itself is named by a day's manifest in the next, so it had to read
the manifests in which they differ. That was right only while a checkpoint names each file once, which nothing enforces, and a mistake would
have deleted the backup's only copy of billed clicks. Archive files are needed for ever, so the second version never deletes one. It reads no
manifest, and is shorter. The price is that an archive file which a wrong replica listed stays in the folder, as does what an interrupted
last backup of 0.2.0 left.

## Measured

`bench --scenario aged`, one node, one run, on a machine with a load of 30 to 85 on 32 cores. A nightly backup with its pruning took 0.27 s at
three days and 2.6 s at five years, each the median of three nights; the target allows 10.3 s. What still grows is the checkpoint's own list:
62 days of locators, and a few files a day. The old code was not timed, and neither was a restore or a `--recheck` of five years.

By hand, three nodes took 10,000 attempts a second while backups ran, were killed, and lost a node. The next backup finished each time, left
no note, and the last one restored into a cluster that started.

## In the simulation

The old `RestoreTest` repeated the backup's steps by hand, so it tested the idea and not the command. `Backup` now sees the cluster through
`BackupSource` and its folder through `Disk`, and the simulation runs it, its pruning and `Restore` as they ship. The backup is blocking
code and the simulation has one thread, so each of its calls turns the scheduler until the answer is there. The shards are then copied
one after another, and races between the command's four threads don't show.

The token caches run in every schedule too. To see that the new invariants bite, I planted one bug at a time:

| planted | schedules that failed |
|---|---|
| Checkpoints that don't fit are accepted | 4 of 12 |
| A click shard's old checkpoint is taken for the new one | 3 of 12 |
| Pruning forgets the older snapshots that stay | 2 of 12 |
| Copied files are not noted | 10 of 12 |
| A restore leaves out the files that manifests name | 10 of 12 |
| A token cache polls every 10 s | 3 of 30 |
| A restart forgets that the admin token is revoked | 1 of 30 |
| A restarted node believes a replica that knows less than it did | 0 of 60. It needs five nodes and two partitions in turn, so `TokensTest` now lines them up: 6 of 12 |

The simulation found no fault in the backup, the restore or the cache as they were written.
