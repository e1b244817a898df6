# A founder that 0.2.0 had replaced never started its replicas after the upgrade

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The node stayed "catching up". With two of three replaced, no shard had a leader.

**Cause.** A new machine gets only the addresses, and now waits for a full roster before it votes. Rosters spread only if their version is higher. Release 0.2.0 raised none for a replacement at the same address, so in a cluster with no other change none ever came.

**Fix.** Such a list of addresses counts as the founding roster, if it names exactly the founders and the machine is of generation 0. Later releases raise the generation with each replacement, so their machines wait as before.

**What lost.** To send rosters of version 0 too. Nodes of format version 1 don't, so that would not cure a cluster amid its upgrade.

**Test.** The first case of `RosterCopyTest` failed without the fix.
