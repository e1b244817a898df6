# One fault of a bucket ended a restore or a backup

K116. The independent check of outside programs found it, on 0.4.0.

| how it showed | cause | fix |
|---|---|---|
| One reset download ended a restore | The SDK repeats no call whose head has come | `S3BlobStore.read` goes on with `Range` |
| So did ten seconds of `SlowDown` | The SDK tries three times | A restore tries each call for ten minutes |
| So did keys that were renewed in their file | The file was read once | It is read for each call, and a restore waits out `ExpiredToken` |
| One 409 ended a backup, which blamed another backup | It was taken for 412 | The write is repeated |
| So did a lost answer to an upload's completion | The SDK's repeat gets `NoSuchUpload` | The object is read back and checked |

A restore waits only once the bucket has answered, so a mistyped address still fails at once. A backup doesn't wait, since it holds the shards' batches meanwhile, and the next goes on from its files.

**Failed attempt.** The first fix knew expired keys by their error's code. The independent check of it showed that the answer to a `HEAD` has no body, and so no code. A restore now waits out any 400.

**Not chosen.** The check suggested accepting an object of the right size after `NoSuchUpload`. But an upload may be replacing a damaged object of that very size.

A restore that was stopped all the same began from nothing when it was run again. It now [keeps what is sound](2027-01-09-k117-second-restore-trips-over-the-first.md).

**Tests.** `S3FaultsTest` runs the real client against scripted answers. `SecondRestoreTest` has the second run.
