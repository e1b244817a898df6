# The manual's advice on undoing a move lost confirmed clicks

**Found by** [the independent check of restarts and moves](../../measurements/check-of-homecomings-and-lost-disks.md), made by a model.

**How it showed.** `operations.md` said that a move can be undone at any time. `upgrading.md` said to wait 5 minutes if a node runs the old release. On real nodes, started from the folders that they had left:

| case | result | control, which held |
|---|---|---|
| One node | Healthy at once, and 100 of 150 confirmed clicks are gone, in 2 of 2 runs | It takes its present folders back |
| Two nodes | No shard has a leader | None |
| Three nodes, whose moves are undone together | No replica serves | One at a time |
| The first host runs 0.4.0, and the second got a true word. After 305 s the first starts beside a node that was down, which gets a true word too | 100 confirmed clicks are gone, in 2 of 2 runs | The first host is rebooted |

**Cause.** The folders that were left are an old copy, so undoing a move destroys that replica. And the boot marks of 0.4.0 have no lease, so waiting doesn't end them.

**Fix.** The manual now says to undo one move at a time, with three replicas or more and all others healthy, and to reboot a first host that runs the old release. The known issues list the upgrade's case. No test covers it.
