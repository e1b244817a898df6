# Raw clicks were readable by every user of the machine

**Found by** the independent check of the operator's tools, made by a model (K25).

**How it showed.** A backup into a folder that exists, such as a mount point, left the raw clicks at mode 644 in folders of 755.

**Cause.** Only a folder that the backup itself created was closed. The same held for `data.dir`, `cold.dir` and exports, unless the systemd unit's umask covered them.

**Fix.** `Durable.createDirectories` makes folders of mode 700, and so does an export. Each backup also closes the shards' folders that an earlier one left open.

**What lost.** Changing the mode of the given folder fails on a mount point of another user, where a backup worked before. A umask in the launcher would also
close the feed's file and the invoices, which other programs read.

**Cost.** A job that copies backups or exports as another user needs the owner's rights now.

**Tests.** `FolderOwnerTest.rawClicksLieInFoldersThatOnlyTheirOwnerCanEnter` and `aBackupClosesTheFoldersThatAnEarlierReleaseLeftOpen`.
