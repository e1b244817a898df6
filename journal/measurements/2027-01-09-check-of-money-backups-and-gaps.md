# The independent check of the fixes for money, backups and time after a restore

A model made it, in 25 minutes, on 42048652. Each cluster had one node.

| what ran | result |
|---|---|
| One flipped bit on MinIO's disk, and then `backup --recheck` | [A bug](../bugs/backups/2027-01-09-rotten-object-stops-backups.md) in 2 of 2 runs. The control and 0.4.0 passed |
| A restore whose calls are refused for 5 s, as for expired keys | [A bug](../bugs/backups/2027-01-09-expired-keys-end-restore.md) in 2 of 2 runs. It held when only GETs were refused |
| A snapshot of 14 h ago, with its gap replayed in the manual's steps | The gap's click was taken. [A void was lost](../bugs/voids/2027-01-09-step-loses-replayed-void.md) in 2 of 2 runs. The control passed |
| `credits send --dry-run` on 69 spellings of a file with a debit of the wrong sign | 52 gave the original's rows. One kept colour codes in a reason. The others left out rows; the three whose errors were read name the cause |
| `void --dry-run` on 52 spellings of a file with an unmarked row and a `dry_run` row | 49 gave the original's rows. Two had no rows, and one with a separator at each line's end gave none |

## Changes to existing tests

| commit | test | as strict as before? |
|---|---|---|
| 9bc3358b | `FileReadingTest` | Yes. Its spare column `sub_id` became `job_id`, since `void` now refuses the first |
| 9bc3358b | `CreditGatewayTest` | Stricter |
| 75d23329 | The sink's tests | Only additions |
| ecc9aff0 | `CreditsTest` | Yes. The message now spells the column as the file does |
| d6034383 | `SimulatedBucket`, `BackupAudit` | Stricter: small reads flip bits too. The audit allows only the new object `kept` |
| 580ab90c | `BucketAnswersTest` | **No.** The test of a restore's rereading moved to `BackedUpFilesTest`, where it covers one file, and no longer the snapshot or `Restore.check`. The other tests' workload fell from 100 to 8 |
| 9dec10e6 | `SignedTokensTest` | **Slightly weaker.** Past the budget it now sends `a.b.c`, which needs no check of a signature. A well-formed forgery would keep the old bound |

## Leads

- The sink's and the console's fixes, the pruned number and the parts of uploads were read, and not run. A backfill's order and notice were not checked.
- The sink rejects a true value that equals its schema's default, such as an empty `source`, until the connector is set to keep nulls.
- `void --retract` seems to refuse rows that 0.4.0 voided, if they have a column that is now refused.
- `SmallBlob.read` believes a single 404. For `kept`, that may let a pruned number back in.
- After a step of 12 h, a gap's confirmed click that had come over 12 h late may be `too_old`.
- Steps with three nodes, and with restarts between them.
