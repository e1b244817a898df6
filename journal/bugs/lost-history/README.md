# Bugs: lost history and founding

- [Of two `found` at once, one failed](2027-01-10-two-founds-at-once.md)
- [A drained witness that was low on disk deleted a fork's only copy](2027-01-07-drained-witness-low-on-disk.md)
- [After a fork, a follower that had every entry stayed not ready](2027-01-07-follower-chases-a-lost-entry.md)
- [A control shard that had lost history forgot nodes that served](2027-01-07-forgotten-roster.md)
- [After a fork, a rescued duplicate was billed as a second click](2027-01-07-fork-bills-a-duplicate.md)
- [After a fork, clicks that are over a day old were not billed](2027-01-07-fork-clicks-too-old.md)
- [After a fork, the rescued voids of a retracted rule stood](2027-01-07-fork-voids-of-a-retracted-rule.md)
- [A fork's losing side was deleted if its node had been drained](2027-01-07-fork-witness-drained.md)
- [A founder that was lost before the founding ended left a cluster that was never founded](2027-01-07-founder-lost-before-the-founding.md)
- [Two founders with new data folders never founded the cluster](2027-01-07-founders-with-new-data-folders.md)
- [An emptied node was healthy before it had its archive again](2027-01-07-healthy-without-its-archive.md)
- [A fork lost a confirmed void with no time, if it was the last entry](2027-01-07-last-void-lost-in-a-fork.md)
- [A machine that was put back erased confirmed clicks](2027-01-07-machine-put-back.md)
- [A mend replaced a right history with a wrong one](2027-01-07-mends-of-right-histories.md)
- [A node that returned from a fork was ready before its clicks were stored again](2027-01-07-ready-before-the-rescue.md)
- [A revocation that was refused was rescued](2027-01-07-refused-revocation-rescued.md)
- [Rescued verdicts with long reasons blocked all later rescues](2027-01-07-rescued-lot-too-large.md)
- [After a fork, a watching rule skipped clicks](2027-01-07-rule-skips-clicks-after-a-fork.md)
- [No day sealed once a ledger shard had lost a seal in a fork](2027-01-07-seal-lost-in-a-fork.md)
- [A second founding erased the survivors](2027-01-07-second-founding.md)
- [Survivors on both sides of a seal stopped all sealing](2027-01-07-survivors-on-both-sides-of-a-seal.md)
- [Two emptied disks of three left an intact survivor unused](2027-01-07-two-emptied-disks.md)
- [An undo missed a rescued void that was on its way to the log](2027-01-07-undo-during-a-rescue.md)
- [A fork's witness drops a log that it has set aside](2027-01-07-witness-log-set-aside.md)
- [The consent stayed on a drained node, and a survivor was called lacking](2027-01-08-after-lost-disks.md)
- [After a fork, a replica's manifest never grew again](2027-01-08-listing-of-a-lost-history.md)
- [A dropped log is deleted before it is compared](2027-01-09-dropped-log-deleted-uncompared.md)
- [A returning node undid all that was confirmed since a recovery](2027-01-09-k121-returning-node-undid-a-recovery.md)
- [An earlier host's boot mark proved an old copy](2027-01-09-k90-earlier-host-proved-an-old-copy.md)
- [`lost-disks-are-gone` outlived its loss, and gave up two intact disks](2027-01-09-k91-consent-outlived-its-loss.md)
- [A late `nodes trust` vouched for another disk](2027-01-09-k92-late-word-vouched-for-another-disk.md)
- [A resend called a confirmed click known, and deleted its only copy](2027-01-09-k122-resend-called-a-click-known.md)
- [A rule that was done lost its voids, and still claimed them](2027-01-09-k123-done-rule-lost-its-voids.md)
- [After lost history, cursors of the feed and of spend passed over new entries](2027-01-09-k124-cursors-skip-after-lost-history.md)
- [`nodes trust` gave its word to a node that refused the token](2027-01-09-trust-meets-the-wrong-node.md)
- [A failed deletion left a dropped log on the disk until the next start](2027-01-09-failed-deletion-left-a-dropped-log.md)
- [A resent history was never compared again if its shard had been divided](2027-01-10-divided-shard-is-not-compared.md)
- [After lost disks, a shard went on from a former voter](2027-01-10-former-voter-revives-a-shard.md)
- [A resend exited with 1 and gave no reason if its node restarted](2027-01-10-resend-is-silent-about-a-restart.md)
- [A second founding gave a survivor a floor that it never reached](2027-01-10-second-founding-sets-a-floor.md)
- [A move that was undone within 5 minutes lost confirmed clicks](2027-01-10-undone-move.md)
- [The manual's advice on undoing a move lost confirmed clicks](2027-01-10-advice-on-undoing-a-move.md)
