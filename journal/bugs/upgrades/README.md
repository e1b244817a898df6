# Bugs: upgrades

- [A click that 0.2.0 had reinstated raised a false mend](2027-01-07-false-mend-after-upgrade.md)
- [After the upgrade from 0.2.0, an old machine that had voted since was believed](2027-01-07-old-mark-of-a-later-ballot.md)
- [The upgrade from 0.2.0 outvoted sound replicas](2027-01-07-outvoted-by-the-upgrade.md)
- [The upgrade's steps worked only once on a machine](2027-01-07-second-upgrade-of-a-machine.md)
- [The systemd unit didn't wait for other disks, and an upgrade dropped their paths](2027-01-07-unit-and-other-disks.md)
- [`status --wait` stopped an upgrade that would have cured a stuck day](2027-01-07-wait-amid-an-upgrade.md)
- [A fork beside a node of the earlier release stopped the shards](2027-01-08-fork-beside-the-earlier-release.md)
- [Before `upgrade finish`, a forked replica never served again](2027-01-08-fork-unseen-under-version-1.md)
- [Before `upgrade finish`, going on from a survivor billed clicks twice](2027-01-08-lost-history-before-upgrade-finish.md)
- [A founder that 0.2.0 had replaced never started its replicas after the upgrade](2027-01-08-replaced-founder-waits-for-a-roster.md)
- [A digest gained a field, and a node could not upgrade beside 0.3.0](2027-01-09-digest-gained-a-field.md)
- [All fixes of 0.3.0](fixed-in-0.3.0.md)
- [A node of format 1 that missed the upgrade is not told of its removal (open)](2027-01-09-a41-old-node-never-hears-of-its-removal.md)
- [0.3.0 and later releases differed past an id's 200th verdict](2027-01-09-k138-releases-differ-past-200-verdicts.md)
- [`upgrade finish` answered early, and 0.3.0's `verify` refused a new export of its own seal](2027-01-09-k139-finish-and-old-verify.md)
- [The way back to 0.3.0 hides the rows of a lost history](2027-01-09-way-back-hides-rescued-rows.md)
- [After a spell on 0.4.0, a restore left out files that no bucket had](2027-01-10-way-back-forgets-lost-files.md)
- [`upgrade status` promised a way back that an upgrade with all nodes stopped lacks](2027-01-10-status-promises-a-way-back.md)
