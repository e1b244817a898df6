# Reviewing the mends

## The problem

Code that mends can also spoil: it retracts voids, replaces a replica's state, and keeps files that no log can give again. We read it
with that in mind, and ran `WrongStateTest` with 40 seeds for each plant where CI runs 2.

## Faults

| fault | how it was found | fix |
|---|---|---|
| A bit flipped after an archive file was hashed. The checker had written its own right file over its copy, found the SHA-256 right, and the segment was listed with the CRC of the wrong bytes. Repairs then replaced every right copy, so confirmed clicks were lost | `ARCHIVE_FILE leader seed 29` | The check compares both checksums, over one reading |
| Replicas lost their disks one after another, and each served again before it had a carried file, until no copy was left. No checkpoint was saved after that | Whole-system seed 3400002 | A replica isn't caught up without the file. The wait ends after 10 minutes |
| A review retracted right voids: those of a restored rule from beyond its logged pass, and those whose clicks left the index when the clock leapt | Reading, then `RuleLifeTest` | It begins only past the cut, and again after a leap |
| A checkpoint with a wrong bit in the index's state was stored, and the start from it deleted sound locators | `CLICK_CHECKPOINT follower seed 33` | Its state's files must be those that it lists |
| A run that was merged from a rebuilt one had its sound replica outvoted | The audit excused it | It keeps the name of a rebuilt one, and makes no claim |
| A replica that was cut off with a damaged file reported a wrong checkpoint | 3 of 84,000 whole-system schedules | Lost files don't count against the state |
| The guard against a checkpoint of a newer version didn't see the control shard's concerns, where all its state lies | Reading | The header takes their newest version |

The first lay in 1 of 1,120 runs. A new plant needs hundreds of seeds once, and not only CI's two.

## What is left

In 11 of the 560 runs amid faults, a node other than the planted one was outvoted. In the four that we traced, a replica had copied the wrong state
before the comparison, which made it the majority's. Three of them ended with a wrong story, a failing preview or a failing replica, from a wrong locator or verdict run.
After the fixes, 37 of 1,800 runs amid faults still fail (`-Dwrong.schedules=120`), 27 of them from a wrong locator.
In three, with a wrong ledger entry, a day never sealed. We traced one: the outvoted replica restarted before it had copied, forgot that it was wrong, and was copied itself.
The recount's correction then had no effect. Storing the fact that a replica was outvoted would close that way.

| option | why it wasn't built |
|---|---|
| A copy casts no vote on what it copied | The right replica survives, but two wrong ones stay beside it |
| Keep the log while two replicas disagree | It helps only a third that is not yet behind the log's start |
| Both replicas rebuild a disputed locator or run from the archive | It would settle the tie without a vote, and is the one to build. A rebuild stops its replica, and a locator's must then be allowed another checksum |

## Wrong guesses

We expected the recount's index and the thinning of chains to hold the faults, and found none there. Lookups in the files of 0.1.0 and 0.2.0, and a restore
with filed seals and carried files, had no test and worked at once.
