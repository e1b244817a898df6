# The systemd unit didn't wait for other disks, and an upgrade dropped their paths

**Found by** the independent check of the operator's tools and another one, made by a model, as leads. Neither was shown on a machine that boots with systemd.

**Cause.** The unit and the manual told operators to add their folders to the unit's own `ReadWritePaths`, and the upgrade's steps copy a new unit over that file.
The node could then not write to its disks. And nothing ordered its start after a network share, or after a data disk that is mounted with `nofail`.

**Fix.** The manual has the folders in a drop-in, with `RequiresMountsFor` for the data disk. The unit starts after `remote-fs.target`, and needs the mount of `/etc/clickledger`.
The cold disk's mount is not required, since a node serves without it.

**Cost.** Whoever has edited the unit must move the changes once, as the upgrade's steps say. A share that doesn't answer at boot delays the node until its mount times out.

**Test.** `SystemdUnitTest` only reads the two files. `systemd-analyze verify` showed that the unit and the manual's drop-in add up to the right paths and order.
