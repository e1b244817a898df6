# Backfilled clicks can escape all rules (open)

K100. The independent checks of histories and of disks found it, on 0.4.0.

**How it shows.** Clicks that are stored after their notice to the rules has ended, or by `set-aside resend`, are billed though a rule matches them.

**Cause.** Only the gateway gives the notice, and the shard does not enforce it.

**Attempt.** The shard's leader gives the notice itself, and refuses stamps that it doesn't cover. It is in [a patch](../experiments/backfill-notice-and-naming.patch), with the other of K100 and K101. It was not merged: one case of `BackfillWorkTest` failed for an outdated stub,
the new `PreviewsTest` failed its only run, perhaps for waiting voids, and no real cluster has run it.

**Test.** None outside that patch.
