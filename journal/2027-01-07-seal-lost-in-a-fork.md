# No day seals once a ledger shard has lost a seal in a fork (open)

**Found by** one schedule of `ForkTest`, in the work on [a machine that was put back](2027-01-07-machine-put-back.md).

**How it shows.** A ledger shard loses the history in which a day was sealed, and the control shard keeps it. The next day doesn't seal. The likely cause is that nothing asks the ledger shard to close a day that the control shard has sealed. No fix was tried.

**Wrong guess.** The other side was thought to stop the seals too. In the test, the next day seals after the control shard alone has lost the seal.

**Tests.** `ForkTest.daysSealAfterALedgerShardLostASeal` is expected to fail, and `daysSealAfterTheControlShardLostASeal` passes.
