# One owner for a replica's files

## The problem

Each fault in a file had got a mechanism of its own. A start, the scrubber and the scan for missing files each kept a list of bad files. The scrubber and the scan had to
tell each other what they had fetched, and the status merged three lists. [One bug](../bugs/replicas/2027-01-07-census-lists-a-fetched-file.md) was just such a list going stale.
Over half of the 788 lines that decided how a replica starts were about finding files. Replicas that only store, and files in a bucket, would each have added another list.

## What was built

A `FileSet` holds all that is known against a replica's files, and the status reads only that. The finders keep no list. One `RepairQueue` repairs while the replica runs.
A start uses `Preparation` and `CheckpointCopy`, and keeps only the decisions. [The internals](../../docs/internals/files.md) have the states.

| option | |
|---|---|
| A row for each file, with its state | The plainest. But a click shard has 1.8 million files after five years: at an estimated 200 bytes each, 360 MB a replica, and a start would read 1,825 parts |
| **Rows only for what is wrong, and one for a day** | Built. The checkpoint is already the list of what is wanted |
| One queue in strict order | A reading at `scrub.rate` can take minutes, and an absent cold disk hours. Either would hold up a file that a reader waits for. So the queue joins requests for one file, and runs the rest side by side |
| The start as a client of that queue | Its rules differ. It gives a file up only once a majority lacks it, and it may rebuild, which needs the replica stopped |

## What stays in the click shard

`SegmentFetcher` and `RecountEvidence` fetch files that the log names but no checkpoint does yet. They use the same copier, and the second reports what is overdue to the `FileSet`. But they
choose their own sources and retries. Their last cure is to write the file again from rows in the replica's memory, and a copy must be called off when another writer's file is listed.
The host could do neither without calling back into the replica at each step.

## One store for backups and cold files

`BlobStore` has only what a bucket offers. Its calls block, though the rest of the package uses futures: the backup, the restore and the mover are plain loops on threads of their own.
There is one implementation, over `Disk`, and no simulated twin, so the simulation's faults hit the code that ships. Cold files are still read, and deleted, through their links. Every
existing cold folder has them, the release before needs them, and DuckDB needs a path. [Buckets](offloading.md) have a cache in their place.

## No strong hash in a file's reference

A `FileRef` has a CRC-32C, and the checksums of a file's blocks cancel 16 bits of it. So replicas compare a second checksum. A SHA-256 in
the reference would replace that, but was not built:

- References lie inside checkpoints and parts, whose bytes replicas compare. Replicas learn of a new format version at different moments, so sound ones would be outvoted,
  unless a log entry of each shard said from which file on the hash counts.
- Existing files have none, and a ledger's runs stay for ever. So the second checksum would stay beside the hash, or every replica would read its whole history again.

So a repair may still fetch a wrong replica's file whose CRC-32C happens to match, about once in 65,536 such files. Archive files, which are the truth, already have their SHA-256 in their names, manifests and seals.

## A copy that did without an unwritten file

A copy gave a file up once every voter lacked it, though one had only [not written it yet](../bugs/replicas/2027-01-08-copy-does-without-an-unwritten-file.md). Now a running voter counts as
having lost a file only if its stored checkpoint needs that file, or has reached the one being copied. Otherwise the copy waits, for ten minutes at most. A voter
that doesn't run still counts, or two replicas that both copy would wait for each other.

## A wrong guess

That this would save 1,200 lines. It saves none. Little had been written twice: each mechanism held rules of its own, each with a test, and they all had to stay.
What it gains is that each rule has one place.
