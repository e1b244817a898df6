# A resent history was never compared again if its shard had been divided

**Found by** the [independent check of the later comparison](../../measurements/check-of-the-later-comparison.md), made by a model. It takes lost history and a growth, in either order.

**How it showed.** A day after a resend, the ids that [later rows](../../../docs/internals/resend.md#later-rows) had billed wrongly were not listed, and the folder stayed. Neither `status` nor the log said anything.
On three nodes the folder stayed in 3 of 3 runs, with the growth before the loss, before the resend and after it. The two runs with later rows listed none of their 40 and 160 wrong ids. With no growth, all were listed.
A repeat of `set-aside resend` did list them.

**The cause.** `ShardQuarantine.recheckIfDue` asks for the shard's stamp with a bare `Search.ReadEnd`. `KeyCheck` refuses that as `MOVED` on each shard that has given or taken ids, for good. The refusal is taken for a passing one.

**The fix.** It asks with an empty `ResendStories`, which only compares. On real nodes all 40 ids are then listed, as in the control.

**The test** is `DoubtfulRowsTest.soIsOneWhoseShardHasBeenDivided`, whose id moves to the new shard. Without the fix its folder stays.

**The script** is [divided_shard_is_not_compared.py](../../experiments/check-of-the-resend/divided_shard_is_not_compared.py).
