# Old days live in two buckets, and on no replica

**Problem.** Every replica kept 37 bytes an attempt for ever: 145 TB after five years at 2 billion attempts a day. At assumed list prices that
storage was over 90% of the cost, and a replaced node would have copied for six days before it voted.

Offloading deletes the replicas' copies of data that can't be made again. So these rules were written before the code.

## The safety rules

1. **Only what can't change, and what no click needs.** An archive day goes 64 days after the last sealed one at the earliest. A ledger run must also be
   one that no merge can ever take, and be in every voter's checkpoint. So neither a write nor a merge reads a bucket.
2. **Two copies first.** A file counts as offloaded only after both stores have given it back whole, with the right SHA-256. The stores must be
   different buckets, and an object written to one must not show in the other.
3. **Then the fact is logged,** in the control shard, as a compare-and-set. It names the stores. What it covers only grows.
4. **A replica looks for itself.** It deletes a file only if the fact covers it, its own checkpoint names it, its own two URLs are the fact's, both
   stores show it a receipt for that very size and checksum, one gives it the whole file, and the other shows an object of that size.
5. **No stored file is ever deleted, and a key has one content.** The key holds the SHA-256, and an upload is finished only if its bytes had that hash.
6. **Not knowing is safe.** A node that has not heard of the fact keeps its files, or gets them through a node that has. It never forgets what it has heard.
7. **No byte from a bucket is used unchecked.**

| danger | what stops it |
|---|---|
| Pruning of backups | It has another prefix. A node refuses to start if one prefix lies in the other |
| A deposed leader that goes on | It can only store right bytes under their own hash (5), and its entry fails the comparison (3) |
| A restored cluster, or a rehearsal, that shares the prefix | The same. Its fact is the snapshot's, and all that this covers is still there |
| Two histories that give a ledger run one name | Its receipt's key has its size and CRC, and is written only if absent. If the hash differs all the same, offloading stops |
| A changed URL, or an emptied bucket | Nothing is offloaded or deleted until a scrub has filled the new store from the other (3, 4) |
| A history that was set aside | Its files lie in another folder, which nothing here touches. A file that only it had has no receipt (4) |
| A control shard that is put back | Nodes keep the later fact (6). The leader finds the objects there, reads them back, and logs it again |
| A child's inherited files | An archive file's key doesn't name its holder, and the fact is one period for all click shards. The leader finds children by the births in their parents' checkpoints, and not by the map |
| A backup during an offload | Its snapshot has the fact from before its other checkpoints. A replica gives it a file that has left since, from a bucket |

## The options

These were weighed by estimate. Only the chosen ones were built.

| question | chosen | the others |
|---|---|---|
| Where is the fact? | In the control shard: one period, and a publish for each ledger shard | In each shard's log, it would reach a replica with its checkpoint. But seeds, storing replicas and digests would all have changed, and a child would have needed entries of its own. A list of files would be some MB in each control checkpoint |
| One store for backups and old days? | No | It saves an upload. But a backup's prefix is pruned and belongs to one cluster, while old days must outlive both |
| What is cached? | Pieces of 1 MiB, each with its hash, and whole files only for DuckDB | A run can have 800 MB, of which a count reads a few pages. Ranges checked by the files' own CRCs could not tell which bucket had lied |
| Which runs go? | Those that no merge can take | With all old ones, a merge could wait for a bucket, and the fact would be a list. The price: a small cluster's ledger stays on its nodes for long |
| How is a bucket known? | By its address and the id in its mark | An id alone is copied with the bucket, so half a copy would pass for whole. A mark with no id [failed](../bugs/cold-storage/2027-01-09-offloading-under-faults.md) |
| How old? | 64 sealed days | With 190, no seal would ever read a bucket, but the nodes' disks would be three times as large |

## What the tests found

- **A short log is replayed.** We took it that a rebuilt node copies a checkpoint. In a small cluster it replays the log from its start, and asks for files that no replica has any more.
  So a node now gives an offloaded file from the buckets to any peer that asks. That also replaced a rule for backups that are overtaken by an offload.
- **One file, two days.** A recount's evidence can be logged twice. The replica deleted it for the first day, and repaired it for the second, for ever. It now goes with the second.

## The race in the cold folder

A move checked that a file was there, and then renamed a link over it. A copy could have put another file under that name during the move. Buckets need no links, but `cold.dir` stays.
So renames and deletions now take a lock on the path, and the move goes on only if the path still has the very file that it read.
