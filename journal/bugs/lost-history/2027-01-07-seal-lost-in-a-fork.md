# No day sealed once a ledger shard had lost a seal in a fork

**Found by** seed 460 of `ForkTest`, in the work on [a machine that was put back](2027-01-07-machine-put-back.md).

**How it showed.** A ledger shard loses the history in which a day was sealed, and the control shard keeps it. The next day waits for ever with "ledger-1 has not closed" the day before.

**Cause.** Periods close in order, and nothing asked for the close of a day that had its seal.

**Fix.** The control shard withdraws that seal, and [seals the day anew](2027-01-07-survivors-on-both-sides-of-a-seal.md). Only closing the day would have left a seal with a chain head that no shard has, so its export could never verify.

**Tests.** `ForkTest.daysSealAfterALedgerShardLostASeal` and `LostSealTest`.
