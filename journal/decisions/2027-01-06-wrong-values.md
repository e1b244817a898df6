# One wrong value anywhere

## The problem

After [the ledger's checks](ledger-checks.md), only hash chains were compared between replicas. A locator, a verdict run, a run file or a checkpoint that was wrong under a right checksum stayed for good,
and a checkpoint that couldn't be decoded restarted its replica for ever. No mend showed anywhere but in a log.

## Who finds it

| option | cost | built |
|---|---|---|
| A second computation on the same replica, for each kind | A pass over every row, on each replica, and a checker to write for each kind | only where it existed, or reads no rows |
| Compare whole checkpoints | They differ rightly: merges, statements and deliveries go at each replica's pace | only for the control shard |
| A digest of every batch, compared between click replicas | Under 1 ns a click by estimate, but a batch's bytes follow from tuning, so a rolling upgrade would outvote sound replicas | no |
| **Named claims, from checksums that exist already** | Decoding each checkpoint once, and one small message to each peer in 5 s | yes |

Claims live in the host, so one `Witness` serves all three kinds of shard, and the ledger's own `ChainWatch` is gone. Nothing was added for each click. A publish gained one pass over its sums, which was not timed.

An outvoted replica used to mark its checkpoint as half copied at once. It then read all its files through, which is years of archive on a click shard, and with a
decoding bug on every replica it would have left no checkpoint to start from. Now the checkpoint stays until another is whole, and files with equal checksums are kept unread.

## What planting found

`WrongStateTest` has 15 plants. Most flip one random bit before any checksum is taken, which found more than the chosen values did. Odd seeds add the simulation's usual faults.

| found | runs that showed it | fix |
|---|---|---|
| A bit that flipped after an archive file's hash was taken left a wrong file under the right name. It was rejected, and then passed for the listed file on its writer | 4 of 6 | A loose file counts as held only with the listed checksum |
| A slow copy of that rejected file overwrote the listed one | 1 of 6 amid faults | A file isn't held while such a copy runs |
| A manifest part named a file that didn't exist | 2 of 12 | Parts are read back |
| A checkpoint gave a sound file another name or length. No repair helped, and the replica restarted for ever | 3 of 80 | Three failures on one sound file count against the state |
| A node that caught up copied a run whose publish record was wrong | 1 of 12 amid faults | A flush and a merge compare those too |
| A leader's wrong locator missed a duplicate or a void's click, so a story and a rule were wrong | 2 of 40 | [Mending](../../docs/internals/mending.md) |

Found by reading: a batch's row for another shard's advertiser, or for ad 0, could never be adjusted, so its day never sealed. A cut-off row stopped every ledger replica. A publish now leaves such rows out.

## Reading locators back

`DISGUISED_LOCATOR follower seed 1` lost a story for good. Two traces showed two ways past the vote: restarts lost the second checksums, and an empty replica copied the wrong file.

| option | verdict |
|---|---|
| Take the second checksum from the file on demand | Not built: the copy would still outvote the sound replica |
| Prove the locator against the archive after the seal | Not built: stories would be wrong until then, and every id would be hashed again |
| Read it back, and compute the expected digest in a pass of its own | About 9 ns a row, with much noise |
| Read it back, and sum the expected digest while the entries are made | Chosen: about 7 ns a row (22 became 29), on the checkpoint's thread |

The figures are thread CPU time for a million rows in a store on the heap, on a busy machine. The two locator plants now end at the read-back, so they no longer reach the vote or the second checksum.

## Wrong guesses

- I first had the writer delete its rejected file. But that file is how a restarted replica knows to doubt the leader's digests.
- My audit said that no node but the planted one may be outvoted. Amid faults, 3 of 168 runs broke that and ended right, presumably because another node had copied the wrong state. It now holds only for runs without faults, and for the ordinary simulation.
- Counting every damaged file against the state would have sent a replica to copy a checkpoint whose file is lost everywhere, and stopped it for good.

## What is left

With one replica wrong and another empty, two sound-looking states face each other, and the newcomer's copy decides. Waiting for a confirmed checkpoint would stop the shard whenever only one replica has any.
