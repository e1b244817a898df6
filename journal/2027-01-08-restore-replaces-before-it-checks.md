# `restore --dir` replaces an earlier restore before it has checked the backup's files

**Found by** the independent check of the fixes for restores, made by a model.

**How it showed.** A sound restore that had never started was gone after a second one had failed on a damaged backup. Also, after `node` had run on a half-restored folder, `local up` and `restore` each pointed to the other.

**Cause.** Files are checked as they are copied, into the place of the earlier attempt. `node` doesn't know of the local cluster's mark.

**What changed.** The manual no longer says that a failed restore changes nothing, and the message of `local up` names the way out. The order is not fixed, and was not tried: it takes a second reading of the whole backup, or room for two copies. It has no test.
