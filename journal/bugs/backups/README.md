# Bugs: backups and restores

- [A backup called old days lost that a former voter still had](2027-01-10-old-days-called-lost.md)
- [K149, K150: a restore believed a proxy's 404, and ended at one 408](2027-01-10-k149-restore-believes-a-proxy.md)
- [A node served from a folder that was restored for another cluster](2027-01-07-another-clusters-restore.md)
- [A backup claimed to be complete into the future](2027-01-07-backup-claims-the-future.md)
- [Backups of an empty cluster pruned the last good snapshot](2027-01-07-backup-of-a-second-founding.md)
- [A backup's check of its history threw the wrong exception](2027-01-07-backup-throws-past-its-caller.md)
- [A backup waited for one sick node at every file](2027-01-07-backup-waits-for-a-sick-node.md)
- [One damaged `.snapshot` failed every later backup](2027-01-07-damaged-snapshot.md)
- [A full backup disk was never pruned](2027-01-07-full-backup-disk.md)
- [`gap` named none of the days that a leap had invoiced](2027-01-07-gap-after-a-leap.md)
- [A passing read error made `backup` delete sound snapshots](2027-01-07-read-error-deletes-snapshots.md)
- [A folder with rescued rows and no label was taken for a backup](2027-01-07-rescued-rows-taken-for-a-backup.md)
- [A corrected restore kept failing on the first cold folder](2027-01-07-restore-after-a-closed-cold-folder.md)
- [Nodes were restored from different snapshots of one number](2027-01-07-restore-from-two-folders.md)
- [A restore needed room for all cold files on the data disk](2027-01-07-restore-needs-room-for-cold-files.md)
- [`restore --dir` could not be repeated](2027-01-07-restore-repeats.md)
- [A restore revived revoked tokens in silence](2027-01-07-restore-revives-tokens.md)
- [A restored click led to an entry that lacks it](2027-01-07-restored-clicks-entry.md)
- [A restored rule kept voids of bursts that its snapshot lacked](2027-01-07-restored-rule-keeps-voids.md)
- [A start before the restore ended the new cluster](2027-01-07-start-before-restore.md)
- [A restore that was begun again left a node waiting for the abandoned cold folder](2027-01-08-abandoned-restores-links.md)
- [After a restore, an entry's id could name other figures](2027-01-08-entry-ids-after-a-restore.md)
- [`restore --dir` deleted folders that no restore had written](2027-01-08-restore-deletes-what-it-did-not-write.md)
- [`restore --dir` replaced an earlier restore before it had checked the backup's files](2027-01-08-restore-replaces-before-it-checks.md)
- [`restore --dir` could not be repeated if it was stopped while it wrote the nodes' folders](2027-01-08-restore-stopped-while-writing-folders.md)
- [A backup under load started over again and again (fixed in part)](2027-01-09-a10-backups-start-over-under-load.md)
- [Damage to an older snapshot showed only in a restore](2027-01-09-a7-older-snapshots-rot-unseen.md)
- [A late delete could leave a bucket's snapshot without a file](2027-01-09-a8-late-delete-spoils-a-snapshot.md)
- [Each backup asked the bucket for every file of 62 days, one at a time](2027-01-09-backup-asks-for-every-old-file.md)
- [A backup takes a bucket's 403 for damage](2027-01-09-backup-takes-403-for-damage.md)
- [One wrong answer of a bucket deleted a sound snapshot](2027-01-09-k112-one-wrong-answer-deletes-a-snapshot.md)
- [A paused backup took a pruned number, and displaced a day's snapshot](2027-01-09-k113-paused-backup-takes-a-pruned-number.md)
- [One fault of a bucket ended a restore or a backup](2027-01-09-k116-restore-gives-up-at-one-fault.md)
- [A second restore tripped over what the first had left](2027-01-09-k117-second-restore-trips-over-the-first.md)
- [A backup stopped a quiet shard's only warm replica](2027-01-09-k119-backup-stops-the-warm-replica.md)
- [`found` accepted a restore that never ended](2027-01-09-unfinished-restore-is-founded.md)
- [Expired keys still ended a restore, if it asked for a size first](2027-01-09-expired-keys-end-restore.md)
- [A file that the store knows to be damaged was never copied again](2027-01-09-rotten-object-stops-backups.md)
- [Keys that are renewed in two writes ended a restore](2027-01-09-half-renewed-keys-end-restore.md)
- [One wrong listing of a bucket deleted a sound snapshot](2027-01-09-wrong-listing-deletes-snapshot.md)
- [A backup waited for a node that was paused under it](2027-01-09-backup-waits-for-a-paused-node.md)
- [One cut answer, or throttling at its start, still ends a restore](2027-01-09-cut-404-ends-a-restore.md)
- [A restore leaves out a file that only its backup has](2027-01-09-restore-leaves-out-a-file-in-no-bucket.md)
- [A backup that is overtaken and then crashes leaves files in its bucket (open)](2027-01-09-overtaken-backup-leaves-files.md)
- [After a restore, the manual left the gap's clicks in Kafka](2027-01-09-senders-not-rewound-after-a-restore.md)
- [No backup is taken while one replica of a click shard serves (open)](2027-01-10-no-backup-beside-a-failing-click-replica.md)
- [Each move of the control shard's lead ended the backup](2027-01-10-each-move-of-the-lead-ends-a-backup.md)
- [A start that hangs held every backup up](2027-01-10-hung-start-holds-every-backup-up.md)
- [A former leader with a slow link to the bucket held all backups up](2027-01-10-slow-former-leader-holds-backups-up.md)
- [One rotten object stops all backups, all offloading, or a restore (partly open)](2027-01-10-rotten-object-stops-offloading.md)
- [A stale `history` lets a cluster that was put back prune the newest snapshot](2027-01-10-stale-history-admits-another-history.md)
