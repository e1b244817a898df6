# Checkpoints and mends can outgrow a message (open for checkpoints, far above the design load)

**Found by** a model's reading of [what bounds each entry and message](../../decisions/sizes-of-entries-and-messages.md).

## A mend of over 16 MiB (fixed)

**Cause.** A mend was cut into entries of 500 histories, whatever they weighed. A larger entry is refused.

**A wrong guess.** That reading blamed long reasons, but a history holds no text. By its codec a verdict takes at most about 150 bytes, so 16 MiB takes over 200 verdicts for each of 500 wrongly judged ids. The design load has one or two.

**Fix.** `HistoryMender` halves such a list until it fits. `LargeMendTest` shrinks an entry to 1 KiB. Without the fix it saw a request of 3,962 bytes.

## A checkpoint of over 48 or 128 MiB (open)

**How it would show.** Above 48 MiB a growth waits before its fence, and says why. Above 128 MiB no replica can copy the checkpoint, so a lost one can't be replaced.

**Cause.** A click shard's checkpoint lists each segment of the open day, and the locator of each of 62 days. `CheckpointSizeTest` measures 615 and 81 bytes, with tiny segments. The table takes the earlier estimate for full ones, 830 and 90.

The rows are derived, for 2.2 billion attempts a day. They add the segments that fill to those that backups end, so they are upper bounds.

| cluster | segments a day in one shard | checkpoint, MiB |
|---|---|---|
| The defaults: three shards, a backup every 90 s | 980 + 960 | 12 |
| One shard | 2,200 + 960 | 19 |
| Three shards, ids of 128 characters and sources of 64 | 3,400 + 960 | 27 |
| Three shards on a heap of 1 GB, a quarter of what the manual asks for | 3,000 + 960 | 24 |
| The same on 512 MB | 8,600 + 960 | **58** |
| One shard with those long ids | 7,500 + 960 | **52** |
| Three shards, a backup every 10 s | 980 + 8,640 | **59** |
| Three shards, a backup every 4 s | 980 + 21,600 | **138** |

So the design load reaches neither limit on a cluster that is sized by the manual. A ledger shard's checkpoint had 1.9 MB [at five years](../../measurements/2027-01-06-aged.md), and the control shard's 55 kB.

**Why it stays open.** The cure is to list locators in daily parts. Locators are mended, rebuilt and expired one by one, and a part never changes, so that is a new stored format with a migration. It was not tried.

**Tests.** `CheckpointSizeTest.aFullSizeClusterCanGrow` holds the second row. `alsoWithVeryFrequentBackups` is expected to fail.
