# `restore --dir` could not be repeated if it was stopped while it wrote the nodes' folders

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After a SIGTERM in that moment, the same command said that the folder holds a cluster already, or nodes' folders but no `admin.token`.

**Cause.** [An earlier attempt](2027-01-07-restore-repeats.md) was known by its nodes' definitions, which name the backup only once all folders are written. A stop while an attempt was being discarded left the same.

**Fix.** The file `restore.unfinished` lies in the folder during both steps. With it, the nodes' folders are discarded, unless one has been started or has a data folder. That [deleted too much](2027-01-08-restore-deletes-what-it-did-not-write.md), and was replaced.

**Test.** `BackupAndRestoreTest.soCanOneThatEndedWhileItWroteTheNodesFolders`, which failed before. No test stops the discarding.
