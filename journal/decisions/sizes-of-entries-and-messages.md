# What bounds each log entry and message

**Problem.** A log entry has at most 16 MiB, and a message 128 MiB. [One entry grew with the data](../bugs/membership/2027-01-09-k102-seed-too-large-for-the-log.md), after a step that can't be undone.

## How a seed travels

Only the chosen option was built.

| option | for | against |
|---|---|---|
| Refuse the fence above 16 MiB | Five lines | A stuck cluster stays stuck, and the shards that most need dividing can't be |
| Raise the entry's limit | One line | It moves the wall, and every queue of the log is sized by it |
| The seed in several entries | No new file | A leader may change between pieces, and replicas of the parent make different seeds. 0.4.0 would fail on them |
| Each replica takes a seed from the parent's checkpoint | No new file | The release would have to wait for the child's stored checkpoints, which changes a rule of the model |
| A file, and a new kind of entry | The plainest format | A stuck cluster would need `upgrade finish` first |
| **A file, and the old entry with a stand-in** | The entry has under 3 KiB, plus about 150 bytes for each birth. It needs no new format | One more file is synced while clicks wait |

The stand-in names a file that never exists. By its code, 0.4.0 then waits for another replica's checkpoint and copies that, and never starts from the stand-in. It can't read the request to store a seed, so it
never counts toward the majority that has one. Until the upgrade is finished, only a seed that 0.4.0 could not have logged goes by file.

## Log entries

From reading each call of `log` and `propose`. Sizes are derived from the constants, and were not provoked.

| entry | bound |
|---|---|
| A click shard's writes | 8 MiB of attempts a request, joined up to 6 MiB; verdicts are joined up to 256 KiB |
| `click.log.misses` | The voids of one request |
| `click.log.listing` | 4 new segments and 64 repeated ones |
| `click.log.carried` | The names of one recount's files |
| `click.log.histories` | 500 histories, halved until they take at most half an entry |
| `click.log.open` | The births, of which there are fewer than 512 |
| Fence, call-off, release, save, drop-inherited, begin-turns, count-withdrawals | Fixed |
| `ledger.log.gather` | `BatchIntake` cuts by bytes; a batch has at most 12 MiB |
| `ledger.log.correct` | 20,000 windows and 12 MiB |
| `ledger.log.post-credits` | Pages of 512 KiB |
| Close, reopen, save | Fixed |
| `credits.log.enter` | Rounds of 1 MiB, or one request |
| `rules.log.stepped` | About 10,000 click ids, and a few numbers a shard |
| Other entries of rules, tokens, the clock, offloading | One item |
| The roster | The nodes, and at most 512 shards of a kind |
| A seal | Some lines a shard. Segments are named by ranges, of which a day has at most half as many as segments |

## Messages

From the shapes in `formats/4.txt` that hold a list or bytes, and the limits in `core`. Not every sender was read.

| messages | bound |
|---|---|
| Writes, deliveries, adjustments, credits | As their entries |
| Pieces of files | 1 MiB |
| Reads of the ledger, searches, explanations, manifests, tokens, recounts | Pages or steps, each with a limit |
| Heartbeats, reports, rosters, births | The nodes and shards |
| **`files.checkpoint`, `click.warm`, `click.inherit`, and the request to open** | **None but the 128 MiB.** A click shard's checkpoint has about 830 bytes for each segment of the open day, and 90 for each of 62 days |

The last row is left as it is. A parent's checkpoints hold the seed too, so the fence is refused above 48 MiB, which is about 8,000 segments a day. The largest that was run had 17 MB.
At about 20,000 segments a day, a replica could no longer copy a checkpoint, growth or not. The cure for both is to list locators in daily parts, as the archive's files are.
[The design load stays far below both](../bugs/replicas/2027-01-09-limits-in-bytes.md).
