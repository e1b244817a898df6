# The upgrade's steps worked only once on a machine

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** At a machine's second upgrade `mv` failed, and the remaining lines started the old release again.

**Cause.** No step removed `/opt/clickledger.old`, so `mv` tried to move the release into it.

**Fix.** The steps begin by removing what an earlier upgrade has left.

**Test.** None in the build, as the steps need systemd. The check's script, which runs the manual's own block without `systemctl`, was run again.
