# History is lost after a false word, with most disks, or on a resumed machine (open)

**Found by** the work on [a machine that is put back](../lost-history/2027-01-07-machine-put-back.md) and on [two emptied disks](../lost-history/2027-01-07-two-emptied-disks.md). [The promises](../../../docs/promises.md#what-any-minority-means) except these cases. Nothing was run for this page.

**How it shows.** A shard goes on from a disk that lacks confirmed writes. Their clicks, verdicts, credits, rules, seals and revocations are gone from it.

| what it takes | why no rule prevents it |
|---|---|
| An operator runs `nodes trust` for an old copy | The command is for the time when no witness is in reach, and [an old copy then has the bytes of a sound disk](../../decisions/2027-01-09-limits-with-no-fix.md) |
| Most of a shard's disks are lost, or put back at once | A write is confirmed by a majority, which may be just those disks |
| A machine is resumed from an image with its memory | Its process never starts anew, so it looks like one that was paused |

**What was done.** A node that still has the lost history [sets it aside](../../../docs/set-aside.md), and repeats its revocations.

**Test.** There is no `@KnownIssue` test, since no program could pass one. `ForkTest` and `LostSealTest` lose history on purpose, and check what follows.
