# `status --wait` stopped an upgrade that would have cured a stuck day

**Found by** the independent check of the upgrade, made by a model.

**How it showed.** The manual waits for `status --wait` between nodes. With a day that only the new release can seal, that never came.

**Cause.** It waited for all four checks.

**Fix.** While some nodes run the new release and some the old, `--wait` excuses a late seal, and still prints it. Plain `status`, and `--wait` after the last node, fail as before.

**Test.** `StatusCommandTest`.
