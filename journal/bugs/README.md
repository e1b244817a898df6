# Bugs

One page for each bug: how it showed, its cause, the fix or what was tried, and its test. A title says "open" if the bug was so when its page was written.
[The known issues](../../docs/known-issues.md) list what is open today.

## Backups and restores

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

## Changing the nodes

- [`nodes add` took the address of a drained node, and added nothing](2027-01-07-add-at-drained-address.md)
- [A node spread another cluster's list of nodes](2027-01-07-another-clusters-roster.md)
- [One shard that waited for a dead node held up the others' moves](2027-01-07-dead-node-holds-the-turn.md)
- [A drained replica filled its disk with a copy, and never went](2027-01-07-drained-replica-fills-its-disk.md)
- [Sound nodes ran out of heap while another rebuilt](2027-01-07-entries-fill-the-heap.md)
- [A change of the nodes gave up a zone that the cluster survived](2027-01-07-fifth-node-gives-up-a-zone.md)
- [One hung disk blocked another node's drain](2027-01-07-hung-disk-blocks-a-drain.md)
- [An answered change of the nodes was made again, and undid a newer one](2027-01-07-late-roster-change.md)
- [From seven nodes on, a minority stopped shards](2027-01-07-minority-of-seven.md)
- [A drain waited for a hung voter once the lead was with a newer replica](2027-01-07-new-leader-waits-for-a-hung-voter.md)
- [A refused `nodes remove` removed a node](2027-01-07-refused-remove.md)
- [A removed local node ran on after `nodes wait`](2027-01-07-removed-local-node-runs-on.md)
- [`nodes replace` returned before the machine held anything](2027-01-07-replace-returned-early.md)
- [Real nodes with sick disks and links, and at saturation](2027-01-07-sick-node-runs.md)
- [A node that missed a change of the nodes](2027-01-07-stale-roster.md)
- [A move filled the disks to the last byte](2027-01-08-a-move-filled-the-disks.md)
- [A resume can keep a move that waits for room](2027-01-08-resume-keeps-a-waiting-move.md)
- [Two bugs at the edge of a hand-over](hand-over-edges.md)
- [A shard that loses a hand-over's history refuses the moved ids (open)](2027-01-09-a28-lost-hand-over-is-not-repeated.md)
- [A child deleted a file that a later day still named](2027-01-09-child-drops-a-file-that-two-days-name.md)
- [K102: a large shard was fenced, and its child could never open](2027-01-09-k102-seed-too-large-for-the-log.md)
- [K103: the fence waited only for a majority of copies](2027-01-09-k103-fence-on-a-bare-majority.md)
- [K125: a stopped growth left logs of shards that don't exist](2027-01-09-k125-stopped-growth-leaves-logs.md)
- [K126: a stopped growth kept its copies, and blocked a later one](2027-01-09-k126-stopped-growth-keeps-its-copies.md)
- [K127: one lost file of a sealed day prevented all growth](2027-01-09-k127-lost-file-blocks-growth.md)
- [K129: undoing `nodes add --shards` grew the old nodes past the limit](2027-01-09-k129-undone-addition-still-grows.md)
- [The chart's disruption budget let two of three nodes be evicted](2027-01-09-k140-budget-allows-two-evictions.md)
- [After a growth, the manual's SQL repeated each older verdict](2027-01-09-k144-sql-repeats-inherited-verdicts.md)
- [A growth past a lost file stopped all sealing](2027-01-09-growth-past-lost-file-stops-seals.md)
- [A growth that was stopped still added a shard](2027-01-09-stopped-growth-goes-on.md)
- [A child kept an archive file that its parent wrote after the fence](2027-01-09-child-kept-a-later-file-of-its-parent.md)

## Cluster time

- [The pull made a backlog too old](2027-01-07-backlog-lost-to-the-pull.md)
- [The clock of the machine that ran `init` became the stamps](2027-01-07-created-in-the-future.md)
- [Two leads on the cluster time](2027-01-07-leads-on-time.md)
- [A cluster that lost its `clock` files believed any wall clock](2027-01-07-lost-clock-files.md)
- [A steady share of old clicks holds the cluster time back for a day (open)](2027-01-07-old-clicks-hold-the-pull.md)
- [An old `clock` file won over a newer one](2027-01-07-old-clock-file-wins.md)
- [Hours overlapped where the clocks change by half an hour](2027-01-07-short-hour.md)
- [`status` blamed the clock of a node that was only starting](2027-01-07-starting-clock-blamed.md)
- [A rule failed for good if the cluster time leapt during one of its steps](2027-01-07-time-leaps-during-a-step.md)
- [A void stopped waiting at the leap that let its click in](2027-01-07-void-lost-at-a-leap.md)
- [A rescued retraction was dropped if the clock leapt under it](2027-01-08-retraction-screened-twice.md)
- [After a restore, the seals of lost days named no gap](2027-01-09-k108-lost-days-name-no-gap.md)
- [A long gap couldn't be replayed before it was accepted, and its credit was rejected](2027-01-09-k109-gap-cannot-be-replayed.md)
- [Catching up made replayed late clicks too old, and the time ran before `found`](2027-01-09-k110-catching-up-ages-late-clicks.md)
- [After a long stop the Kafka sink held the clock back, or aged its own backlog](2027-01-09-k111-sink-and-the-lagging-clock.md)
- [The small side of a partition passed a backlog](2027-01-10-minority-passes-a-backlog.md)
- [A leader that woke from a pause passed a backlog](2027-01-10-paused-leader-passes-a-backlog.md)

## Cold storage

- [A node without its cold files said that it was healthy](2027-01-07-cold-disk-not-refilled.md)
- [Links into a cold disk that was away were deleted](2027-01-07-cold-links-dropped.md)
- [Reads of a hung cold share ended everyone's dashboards](2027-01-07-cold-reads-stop-dashboards.md)
- [A cold share that hung during a move stopped all sealing](2027-01-07-cold-share-stops-sealing.md)
- [A day moved into the bare mount point of a cold disk that was away](2027-01-07-day-moves-under-the-mount.md)
- [A merge that lacked a cold run ended every ledger replica](2027-01-07-merge-of-an-absent-run.md)
- [A replica that moved kept its cold archive on the data disk](2027-01-07-moved-replica-keeps-cold-files-hot.md)
- [A new `cold.dir` freed nothing, and a runbook left out where a file is (two parts of K70)](2027-01-07-new-cold-dir-moves-nothing.md)
- [No alert covered an expired certificate or an absent cold disk](2027-01-07-no-alert-for-certificate-or-cold-disk.md)
- [A repaired file hid a change of `cold.dir`](2027-01-07-oldest-file-hides-a-new-cold-dir.md)
- [A `cold.dir` that was a file or a dangling link gave only its path as the error](2027-01-08-cold-folder-that-is-a-file.md)
- [A deletion on a hung cold disk stopped the watermark](2027-01-08-hung-deletion-stops-the-watermark.md)
- [A new `cold.dir` moved nothing while a seal was late, or with a longer `retention.hot`](2027-01-08-new-cold-folder-moves-nothing.md)
- [A read-only cold disk kept a ledger replica from starting](2027-01-08-read-only-cold-disk-stops-a-ledger.md)
- [While the cold disk hung, an idle click shard held up every rule](2027-01-08-rules-wait-for-a-cold-mark.md)
- [Offloading under faults: two ways to lose a file, and two smaller bugs](2027-01-09-offloading-under-faults.md)
- [A quiet shard's new replica replayed an offloaded day](2027-01-09-a29-new-replica-replays-an-offloaded-day.md)
- [An offload bucket that lost objects looked healthy for a month](2027-01-09-a9-lost-objects-go-unseen.md)
- [`status` called a new bucket full while it lacked files](2027-01-09-k114-bucket-called-full.md)
- [Below twice `disk.reserve`, offloaded days could not be read, and sealing stopped](2027-01-09-k115-low-disk-stops-offloaded-reads.md)
- [With hung buckets, a read of an old day blocked yesterday's](2027-01-09-k118-old-reads-block-recent-ones.md)
- [A copy between buckets had uneven parts](2027-01-09-k120-uneven-parts.md)
- [K128: a new shard's cold days stayed on the data disk](2027-01-09-k128-inherited-days-stay-hot.md)
- [One lost file of a sealed day stopped all offloading for good](2027-01-09-lost-file-stops-offloading.md)
- [A lost offloaded file held each backup by hand up for minutes](2027-01-09-lost-offloaded-file-holds-a-backup-up.md)
- [Over 20 lost files stopped all offloading](2027-01-09-many-lost-files-stop-offloading.md)

## Files, clients and commands

- [The command that `status` advises stopped the replicas from following the nodes](2027-01-07-advised-replicas-stop-following.md)
- [A batch that was too large for a proxy was never sent](2027-01-07-batch-too-large-for-a-proxy.md)
- [A batch that got a 408 was sent again whole](2027-01-07-batch-too-slow-sent-whole.md)
- [A node that no client could reach said nothing](2027-01-07-certificate-unusable.md)
- [Closing the Java client could print an uncaught exception](2027-01-07-check-after-close.md)
- [A cut download passed for whole behind nginx](2027-01-07-cut-downloads.md)
- [The API's description was wrong, and `local up` returned too early](2027-01-07-description-and-local-up.md)
- [A download made its own health check late, and was restarted for ever](2027-01-07-download-restarted-for-ever.md)
- [The manual's senders believed a proxy](2027-01-07-examples-believed-a-proxy.md)
- [The feed gave a cursor that no node took back](2027-01-07-feed-cursor-too-long.md)
- [`feed` erased entries that it had delivered](2027-01-07-feed-erased-entries.md)
- [`feed` gave entries twice after a crash and a rotation](2027-01-07-feed-rotated-after-a-crash.md)
- [The client tried each connection that a firewall had forgotten](2027-01-07-forgotten-idle-connections.md)
- [Rows below a later CSV header were read by the old columns](2027-01-07-later-header-taken-for-a-row.md)
- [A later header was taken for data](2027-01-07-later-header-taken-for-data.md)
- [A row whose id was an unfilled macro became the header](2027-01-07-macro-row-as-header.md)
- [A gateway made an overtaken change again after its client had gone](2027-01-07-overtaken-change-made-again.md)
- [A file that retracted its own voids reported them as bad rows](2027-01-07-own-retraction-makes-a-bad-row.md)
- [Behind a proxy for each node, one stopped node failed a third of all commands](2027-01-07-proxy-without-its-node.md)
- [`void` took a proxy's 404 for an unknown id](2027-01-07-proxys-404-taken-for-an-unknown-id.md)
- [A reason in the first column was taken for a header](2027-01-07-reason-taken-for-a-header.md)
- [A source with U+FFFD was stored, but the commands refused it](2027-01-07-replacement-character.md)
- [`void --retract` reinstated an earlier click with the row's id](2027-01-07-retraction-of-another-click.md)
- [`import` and `void` dropped rows above the header](2027-01-07-rows-above-the-header.md)
- [The rows of one id raced each other](2027-01-07-rows-of-one-id-race.md)
- [With one name for several nodes, a silent first address failed every command](2027-01-07-silent-address.md)
- [One silent connection ended `feed --follow`](2027-01-07-silent-read-is-never-repeated.md)
- [After a proxy's 413, a silent shard held up the other shards' items](2027-01-07-silent-shard-holds-up-parts.md)
- [A ledger follower that skipped a batch stood still unnoticed](2027-01-07-skipped-batch.md)
- [`feed` stored nothing over a link of 512 kbit/s](2027-01-07-slow-reader-cut-off.md)
- [`import` made no headway on a slow link](2027-01-07-slow-uplink.md)
- [`void` took some titles for rows, and some rows for titles](2027-01-07-title-taken-for-a-row.md)
- [`void` dropped a vendor's rows whose status was `duplicate`](2027-01-07-vendors-duplicates-dropped.md)
- [A wrong index of old rows stayed on its node](2027-01-07-wrong-index-that-stays.md)
- [`void` read another click's id from `causes.csv`](2027-01-08-causes-csv-names-another-click.md)
- [The Java client crawled once a batch went in parts](2027-01-08-client-crawls-in-parts.md)
- [The client reported a click as rejected that an earlier try then counted](2027-01-08-client-forgets-an-unknown-try.md)
- [`import` turned an empty source into none](2027-01-08-empty-source-imported-as-none.md)
- [`feed --follow` exited when its only node restarted](2027-01-08-feed-follow-exits.md)
- [A numbered macro passed for a click id](2027-01-08-numbered-macros.md)
- [`void --retract` exited with 0 though the row had voided the click before it had an id](2027-01-08-row-that-gains-a-verdict-id.md)
- [A sender's verdict took the id of a rule's void](2027-01-08-sender-takes-a-rules-id.md)
- [A shifted row passed once a spreadsheet had padded all rows to its width](2027-01-08-shifted-row-padded-like-the-rest.md)
- [A shifted row passed under a header that ends in a separator](2027-01-08-shifted-row-under-a-padded-header.md)
- [A row with one value too many was read shifted](2027-01-08-shifted-row.md)
- [Two commands set aside the same local node](2027-01-08-two-commands-retire-one-node.md)
- [`causes.csv` spelled two click ids alike](2027-01-08-two-ids-one-spelling-in-csv.md)
- [Sound rows were refused if a file was padded unevenly](2027-01-08-uneven-padding-refused.md)
- [Commands gave up on a cluster that was only slow](2027-01-09-commands-gave-up-on-a-slow-cluster.md)
- [A command waited on a paused node though another was up](2027-01-09-a31-command-waits-on-a-paused-node.md)
- [Kafka Connect could skip a record that failed in a converter](2027-01-09-a5-converter-failure-skips-a-record.md)
- [A Kafka worker's own consumer settings could lose records](2027-01-09-a6-workers-consumer-settings-lose-records.md)
- [Behind a TCP balancer, the Java client stayed on a node that was cut off](2027-01-09-client-stays-on-a-cut-off-node.md)
- [`credits send` entered a charge as a credit](2027-01-09-k104-charge-entered-as-credit.md)
- [`void` voided the rows that a sheet left unmarked](2027-01-09-k105-unmarked-rows-voided.md)
- [The Kafka sink stored a binary id in base64, and billed a null cost](2027-01-09-k106-sink-misreads-bytes-and-defaults.md)
- [Fluent Bit and syslog-ng could repeat one batch for ever](2027-01-09-k130-shippers-repeat-for-ever.md)
- [The Kafka sink committed voids that came too late to work](2027-01-09-k131-sink-commits-lagging-voids.md)
- [Dead letters expired before the time to backfill them was over](2027-01-09-k132-dead-letters-expire.md)
- [Overlong ids kept a file's good voids from being sent](2027-01-09-k133-long-ids-spoil-other-voids.md)
- [Pages of credits and abandoned journals took other reads' room](2027-01-09-k136-credit-pages-and-abandoned-journals.md)
- [Small wrong answers of the commands](2027-01-09-k145-small-wrong-answers.md)
- [After a lost answer, `credits send` said that it had credited nothing](2027-01-09-lost-answer-credits-nothing.md)
- [One row that was too long for a proxy stopped `import`](2027-01-09-one-long-row-stops-import.md)
- [On a slow path, the Kafka sink started a batch over for ever](2027-01-09-sink-starts-over-for-ever.md)
- [Behind a TCP balancer, a busy Java client kept its connections to a cut-off node](2027-01-09-busy-client-keeps-a-cut-off-node.md)
- [Lost history dropped credits and rules in silence, and a resend left old clicks unbilled](2027-01-09-a3-lost-history-dropped-credits-and-rules.md)
- [After *Understood*, the console entered an unanswered credit twice](2027-01-09-understood-credits-twice.md)
- [`credits send` advised a renaming that doesn't help](2027-01-10-credits-advised-to-rename-a-currency.md)
- [An empty `currency` makes the Kafka sink drop the one beside the cost](2027-01-10-empty-currency-hides-the-costs.md)
- [`local down` could return before a node had ended](2027-01-10-local-down-passed-over-a-dying-node.md)
- [The Kafka sink drops a verdict's field whose name its envelope has too](2027-01-10-sink-drops-a-namesake.md)
- [The Kafka sink lets a vague spelling replace a currency's code](2027-01-10-sink-hides-a-currency-code.md)
- [A charge that is marked as retracted is billed](2027-01-10-withdrawn-charge-is-billed.md)
- [K147: lists of words guessed what an unknown field means](2027-01-10-k147-lists-of-words.md)
- [K148: `import` billed a half-written last line](2027-01-10-k148-half-written-line.md)

## Lost history and founding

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

## Replicas, disks and the network

- [K157, bad links and far senders: open on real networks and at real sizes](2027-01-10-open-at-real-sizes.md)
- [A container's uptime made restarts count as reboots](2027-01-10-uptime-under-lxcfs.md)
- [How each admitted limit ended](2027-01-07-admitted-limits.md)
- [A leader's wrong value was shown until it was mended](2027-01-07-believed-leader.md)
- [A replica gave up on a carried file in silence](2027-01-07-carried-file-given-up.md)
- [The census went on listing files that the scrubber had fetched](2027-01-07-census-lists-a-fetched-file.md)
- [A copy did without a file whose holder was only away](2027-01-07-checkpoint-lacks-a-file.md)
- [A node that missed a confirmation undid it](2027-01-07-confirmation-undone.md)
- [A busy control shard stored a checkpoint only every ten minutes](2027-01-07-control-checkpoints-never-met.md)
- [What the fixes cost](2027-01-07-cost-of-the-fixes.md)
- [A new leader counted the dead](2027-01-07-dead-voters-counted.md)
- [A mended locator that was lost on every replica was never made again](2027-01-07-derived-files-lost-everywhere.md)
- [A wrong file with the right CRC-32C stayed](2027-01-07-disguised-file.md)
- [A replica that kept failing never copied another's state](2027-01-07-doubted-replica-never-copies.md)
- [A plain stop was logged with errors](2027-01-07-errors-at-a-plain-stop.md)
- [A replica that kept failing never found a newer checkpoint](2027-01-07-failing-replica-finds-no-newer-checkpoint.md)
- [The status named files that had been fetched](2027-01-07-fetched-but-still-listed.md)
- [Forms of file that were misread](2027-01-07-file-forms.md)
- [On a German machine, an unreadable log was never replaced](2027-01-07-german-disk-error.md)
- [A replica whose reads of files hung took the lead, and kept it](2027-01-07-hung-files-keep-the-lead.md)
- [A log that hung froze its node, which still said ready](2027-01-07-hung-log-freezes-the-node.md)
- [`status` said healthy while a node's reads hung](2027-01-07-hung-reads-healthy.md)
- [An interim answer shifted every later outcome](2027-01-07-interim-answers.md)
- [A large entry on a thin link made a sound leader step down](2027-01-07-large-entry-thin-link.md)
- [A late copy of a wrong archive file replaced a checked one](2027-01-07-late-copy.md)
- [A daily list at one path left an id's second click billed, and said nothing](2027-01-07-list-misses-a-second-click.md)
- [A log that was set aside was not read once most disks were gone](2027-01-07-log-set-aside-not-read.md)
- [A flipped bit could pass for a torn write](2027-01-07-lone-bit.md)
- [Full requests with long ids end a small node](2027-01-07-long-ids-end-a-small-node.md)
- [No leader stayed with a round trip of over 0.6 s](2027-01-07-long-round-trip.md)
- [One file that was lost everywhere kept a new replica from starting](2027-01-07-lost-file-blocks-rebuild.md)
- [Errors in the manual on files and operations](2027-01-07-manual-errors-on-files-and-operations.md)
- [Unfinished heads ended a node](2027-01-07-many-headers.md)
- [The page of a minute named the typed time as its watermark](2027-01-07-minute-names-the-typed-time.md)
- [A shard that had moved onto a lost machine was never revived](2027-01-07-moved-replica-never-revived.md)
- [A shard stalled for the vote of a log that was set aside](2027-01-07-newcomer-needed.md)
- [The runbook for lost disks had no folder for a replaced or added node](2027-01-07-no-folder-for-a-lost-machine.md)
- [Two waits for an added node that has yet to run](2027-01-07-nodes-that-have-yet-to-come.md)
- [An old disk that no mark shows](2027-01-07-old-disk-that-no-mark-shows.md)
- [A new cluster took an old one's files beside the configuration](2027-01-07-old-node-files.md)
- [One shard without a leader took every node from the load balancer](2027-01-07-one-shard-unlists-all-nodes.md)
- [The wait for one file used up the wait for the next](2027-01-07-one-wait-for-all-files.md)
- [How each lead ended](2027-01-07-other-leads.md)
- [A page that was damaged on every replica stopped the shard at each retry](2027-01-07-page-damaged-everywhere.md)
- [A part that could not be opened kept its replica from starting](2027-01-07-part-that-may-not-be-opened.md)
- [A path was taken for SQL's names, and a full disk was known only in English](2027-01-07-paths-and-errors-in-sql.md)
- [A node that stalled for 10 s at its start ended](2027-01-07-pause-in-the-trial-handshake.md)
- [A look for free ports took them](2027-01-07-port-probe-takes-the-port.md)
- [Raw clicks were readable by every user of the machine](2027-01-07-public-backup.md)
- [A publish read old runs that it didn't need](2027-01-07-publish-reads-cold-runs.md)
- [A node that was cut off from one shard's leader stayed ready](2027-01-07-ready-though-cut-off.md)
- [A reason with a comma and a second line was refused](2027-01-07-reason-of-two-lines.md)
- [A field `received_at` switched off the checks of ids](2027-01-07-received-at-skipped-id-checks.md)
- [A click that was sent once and rejected is counted](2027-01-07-rejected-click-is-counted.md)
- [A missing archive file left the status when its day was closed](2027-01-07-relisted-file.md)
- [A repair at a start was told to nobody](2027-01-07-repair-at-start-is-silent.md)
- [A removal didn't end while its request was repeated](2027-01-07-repeated-removal-never-ends.md)
- [`disk.reserve` was overrun when another replica was down](2027-01-07-reserve-overrun.md)
- [A restart gave a node that is cut off a new hour](2027-01-07-restart-renews-the-hour.md)
- [A few retried clicks pulled the cluster into the future](2027-01-07-retried-clicks-pull.md)
- [A second process was let onto a serving node's data](2027-01-07-second-process.md)
- [A short stop counted as a long one after a lag](2027-01-07-short-stop-after-a-lag.md)
- [A silent connection was never replaced](2027-01-07-silent-connections.md)
- [A node whose data connections were all silent kept its leads, or said ready](2027-01-07-silent-data-lanes.md)
- [A silent shard passed for a busy one again and again](2027-01-07-silent-shard-passes-for-busy.md)
- [A follower with slow reads delayed the archive](2027-01-07-slow-checker.md)
- [A long answer could never be read over a slow link](2027-01-07-slow-download.md)
- [A disk whose reads took 400 ms kept its leads](2027-01-07-slow-reads-keep-the-lead.md)
- [`status` said healthy while a node stored nothing](2027-01-07-stale-follower-healthy.md)
- [A replica whose loop stuck before it served kept a lead](2027-01-07-stuck-before-serving.md)
- [A leader whose disk hung in a read kept its lead](2027-01-07-stuck-leader.md)
- [Nothing guarded the way back for packed states and files](2027-01-07-way-back-unguarded.md)
- [`writeTimeout` didn't bound a write that waited for a connection](2027-01-07-write-timeout.md)
- [A wrong archive file was copied over a sound one](2027-01-07-wrong-file-over-a-sound-one.md)
- [A wrong value that was copied before it was compared](2027-01-07-wrong-state-that-spreads.md)
- [A comma in a time billed other advertisers](2027-01-08-comma-in-a-time.md)
- [A copy does without a file that a stalled replica has yet to write](2027-01-08-copy-does-without-an-unwritten-file.md)
- [A wrong checkpoint was stored though another replica objected](2027-01-08-disputed-claim-with-a-stored-name.md)
- [A damaged footer stayed in the cache after the file's repair](2027-01-08-footer-outlived-its-repair.md)
- [The scrubber copied a sound file again, and told of damage](2027-01-08-sound-file-copied-again.md)
- [After a restart, the status named files that had come](2027-01-08-stale-list-of-unrepaired-files.md)
- [Replicas that had ended stayed on the heap for a minute](2027-01-09-ended-replicas-stay-on-the-heap.md)
- [The simulated disk took a write that left no trace for a sync](2027-01-09-traceless-write-taken-for-a-sync.md)
- [A wrong statement was copied before it was compared](2027-01-09-unconfirmed-statement-was-copied.md)
- [A leader's wrong result can show before the recount corrects it (fixed in part)](2027-01-09-a20-lone-error-shows-on-dashboards.md)
- [A copy of a wrong file could outvote the sound replica (fixed in part)](2027-01-09-a21-copied-file-outvotes-a-sound-one.md)
- [A replica that was about to replay claimed to have made its file twice](2027-01-10-one-computation-counted-as-two.md)
- [A node started on a heap that was too small for its replicas](2027-01-09-a27-too-small-a-heap-starts.md)
- [A node that had just started took over 5 s to answer a write](2027-01-09-a32-slow-answers-after-a-start.md)
- [A second cluster silenced `BackupBehind`, and a storing replica lagged unseen](2027-01-09-k143-alerts-miss-two-lags.md)
- [Setting `state.dir` a second time loses the roster and the founding](2027-01-09-state-dir-again-loses-state.md)
- [`status` didn't name the lost files that kept a shard from starting](2027-01-09-status-hides-files-that-stop-a-shard.md)
- [A torn last sector of the log ended a shard](2027-01-09-torn-sector-ends-shard.md)
- [A killed local node counted as ended too soon, and was not started again](2027-01-09-killed-node-counted-as-ended.md)
- [The image, the chart and `credentials=role` have never run for real (open)](2027-01-09-a42-chart-and-roles-never-ran.md)
- [A revoked admin token came back if its successor was lost too](2027-01-09-lost-successor-revives-admin.md)
- [The manual contradicted itself in fifteen places](2027-01-09-manual-contradicted-itself.md)
- [One planted bug was caught only by lucky seeds](2027-01-09-planted-bug-rested-on-lucky-seeds.md)
- [After a long stop, the Kafka sink's quiet partitions made its busy ones too old](2027-01-09-quiet-partitions-age-busy-ones.md)
- [A portal key on an unknown curve kept a node from starting](2027-01-09-unknown-curve-stops-node.md)
- [After a true `nodes trust`, writes that were cut short looked lost](2027-01-09-a16-cut-short-writes-look-lost.md)
- [A resend skipped the archive files of a replica whose checkpoint was damaged](2027-01-09-a4-resend-skipped-unlisted-files.md)
- [A binary line at the start of a batch stopped a shipper for good](2027-01-09-binary-line-stops-a-shipper.md)
- [A long preview of a rule competed with its own first try, and failed](2027-01-09-long-preview-competes-with-itself.md)
- [One quiet ledger shard made spend and the feed need an old file](2027-01-09-quiet-ledger-needs-cold-disk.md)
- [A resend bills a duplicate](2027-01-09-resend-bills-a-duplicate.md)
- [A lost revocation is not repeated after `token reset-admin`](2027-01-09-reset-admin-is-no-operator.md)
- [A listing of ads went on in another history](2027-01-09-ads-listed-from-two-histories.md)
- [A charge was entered as a credit if its direction's column had another name](2027-01-09-charge-marked-otherwise.md)
- [A damaged log was listed with 0 rows and no reason](2027-01-09-damaged-log-listed-with-no-reason.md)
- [With Kafka's own `Flatten`, the sink billed a null cost at its schema's default](2027-01-09-flatten-bills-a-default.md)
- [A flood with no token failed the check of readiness](2027-01-09-k44-flood-fails-readiness.md)
- [Checkpoints and mends can outgrow a message (open for checkpoints, far above the design load)](2027-01-09-limits-in-bytes.md)
- [Verdicts with many notes made all large writes late, and their repeats were never confirmed](2027-01-09-notes-hold-up-writes.md)
- [The simulation excused some failures, and could not see others](2027-01-09-simulation-excused-failures.md)
- [The answer to a write was outside the memory budgets](2027-01-09-small-requests-with-large-answers.md)
- [An id with millions of attempts delayed the repeats of other ids](2027-01-09-stuck-id-delays-awaited-repeats.md)
- [A torn block that gives an I/O error ends a shard (open)](2027-01-09-unreadable-torn-block-ends-shard.md)
- [A follower told of no mend for a wrong verdict run](2027-01-09-wrong-verdict-run-was-discarded-untold.md)
- [A read error that passed cost a log a confirmed write](2027-01-10-read-error-drops-a-confirmed-write.md)
- [A former leader still pulled the time past a backlog that came every 50 s](2027-01-10-former-leader-still-pulls.md)
- [A new machine voted with the disk that a moved node had left](2027-01-10-new-machine-never-heard-of-a-move.md)
- [A sender that pauses before a repeat and after it was passed by the time (open on a `local` cluster)](2027-01-10-pauses-around-a-repeat.md)
- [The repeat of a retry that a resend has listed is billed again (open, but listed)](2027-01-10-repeat-of-a-listed-retry.md)
- [The resend of an unchanged retry hid a later click, or listed plain rows](2027-01-10-resend-of-an-unchanged-retry.md)
- [The runbook for a disk in doubt misread a cut link](2027-01-10-runbook-misread-a-cut-link.md)
- [A cost beside `currency_code` was billed in the cluster's currency](2027-01-10-currency-code-billed-as-own.md)
- [A flag that was written 1.0 or 0.0 passed for a note](2027-01-10-decimal-flags-pass.md)
- [Failed clicks in the rows of 0.3.0 put no lead in doubt](2027-01-10-failed-varint-rows-not-counted.md)
- [Writes that kept failing held the cluster time for good](2027-01-10-failed-writes-hold-the-time.md)
- [One node's full configuration disk kept rebooted nodes from voting (open for new logs)](2027-01-10-full-configuration-disk-blocks-reboots.md)
- [A resend stored a void and dropped its confirmed retraction](2027-01-10-resend-drops-a-last-retraction.md)
- [A resend held every id that had a later row, and ran out of heap](2027-01-10-resend-fills-the-heap.md)
- [A resent click or void acts on later rows from its new stamp (open, but listed)](2027-01-10-resent-rows-act-from-their-new-stamp.md)
- [The manual's way to add a currency in Kafka rejected every click, or hid another currency](2027-01-10-insert-field-advice-fails.md)
- [A sound click was rejected for the currency of its product's price](2027-01-10-products-currency-rejects-a-click.md)
- [A score over 0.5 voided a click that its row called no fraud](2027-01-10-score-overrides-an-acquittal.md)
- [One node that comes and goes keeps the time from catching up (open)](2027-01-10-flapping-node-holds-the-time.md)
- [History is lost after a false word, with most disks, or on a resumed machine (open)](2027-01-10-history-lost-beyond-the-promises.md)
- [A resend said "stored 0" on slow nodes](2027-01-10-resend-misreports-on-slow-nodes.md)
- [A void with a time under `retracted_at` voided its click](2027-01-10-time-of-retraction-passes.md)
- [A resend left out a row of an unlisted last write, and exited with 0](2027-01-10-left-out-row-is-not-listed.md)
- [An old disk with more records erases the mark that should refuse it](2027-01-10-old-disk-outranks-a-passed-mark.md)
- [With no fault, a first attempt was answered `duplicate`](2027-01-10-first-attempt-called-duplicate.md)
- [A void costs more, the more others there have been](2027-01-10-voids-cost-more-with-age.md)
- [A void file's preview and its sending counted other bad rows](2027-01-10-preview-and-sending-count-other-bad-rows.md)
- [A lagging archive was encoded twice](2027-01-10-archive-encoded-twice.md)
- [A replica's stop waited for a copy that got no answer](stop-waited-for-a-lost-copy.md)

## Seals and audits

- [The digest of rows can miss a high bit that is flipped in a whole column (open)](2027-01-10-row-digest-and-high-bits.md)
- [A plain day of 50 million attempts never sealed](large-day-never-sealed.md)
- [The manual's audit SQL mixed the shards' positions](2027-01-07-audit-sql-across-shards.md)
- [`explain` said of an invoiced click that it was never counted](2027-01-07-billed-click-told-as-uncounted.md)
- [`verify` failed under an Arabic or Persian locale](2027-01-07-digits-of-the-locale.md)
- [`export` asked one damaged replica seven times](2027-01-07-export-from-one-replica.md)
- [Four ways in which one seal could stop a shard, or itself](2027-01-07-failures-of-one-seal.md)
- [A sealed day's conflicts waited for one stale replica](2027-01-07-findings-from-a-stale-replica.md)
- [`verify` passed a forged page index](2027-01-07-forged-page-index.md)
- [A later page of counts left out late clicks](2027-01-07-later-page-of-counts.md)
- [A ledger leader that alone couldn't write its statement held the seal](2027-01-07-leader-without-its-statement.md)
- [Sound replicas reported a mend against a seal that was about to be withdrawn](2027-01-07-mend-against-a-stale-seal.md)
- [A recount on a hung disk was awaited for ever](2027-01-07-recount-that-stands-still.md)
- [The runbook named the wrong cure for a recount with no room](2027-01-07-room-for-a-recount.md)
- [Sealing starved on a busy machine](2027-01-07-seal-on-a-busy-machine.md)
- [A seal outlived the files that it carries](2027-01-07-seal-without-its-carried-files.md)
- [One stale ledger replica stopped all sealing on four nodes](2027-01-07-stale-ledger-replica.md)
- [Two texts with one hash stopped all sealing](2027-01-07-texts-with-one-hash.md)
- [A node showed a withdrawn seal for over 30 s](2027-01-07-withdrawn-seal-in-the-cache.md)
- [A replica asked for the seal of a period before the first](2027-01-08-check-before-the-first-period.md)
- [`export` asked only seven of nine replicas](2027-01-08-export-asks-seven-of-nine.md)
- [Tiny days took minutes to seal and verify on a busy machine](tiny-days-took-minutes.md)
- [A credit that the leader entered twice stopped all sealing](2027-01-09-a22-credit-entered-twice-stops-sealing.md)
- [One lost manifest stopped sealing (fixed unless its day has lost another file)](2027-01-09-a23-lost-manifest-stops-sealing.md)
- [A period's conflicts could get 503 for minutes, or for ever](2027-01-09-a30-conflicts-are-recounted-for-ever.md)
- [A day with many long credits could not be exported](2027-01-09-k134-long-credits-cannot-be-exported.md)
- [`sources.csv` could fill the data disk, or get 500](2027-01-09-k135-sources-csv-has-no-budget.md)
- [A billed backlog that was sent again stopped all sealing](2027-01-09-k98-resent-backlog-stops-sealing.md)
- [Many voids on a backfilled id with millions of attempts held up the seal](2027-01-09-voids-of-a-backfilled-id-stop-the-seal.md)

## Tests

- [The simulation audited before a rescue had ended](2027-01-07-audit-before-the-rescue.md)
- [The simulation's check of checkpoints didn't know that a copy's wait ends](2027-01-07-check-ignores-a-copys-wait.md)
- [The simulation excused more than it had to](2027-01-07-loosened-simulation.md)
- [`RouterTest` failed when the machine stalled](2027-01-07-router-test-stalls.md)
- [Three tests of nodes had become looser](2027-01-07-three-loosened-tests.md)
- [Checks of `verify` that no test missed](2027-01-07-untested-refusals-of-verify.md)
- [Two demands of `WrongStateTest` that a sound system could not meet](2027-01-07-untold-wrong-files.md)
- [Appends queue for ever behind a slow read, in the simulation](2027-01-08-appends-behind-a-slow-read.md)
- [The tests' browser could miss a button](2027-01-08-browser-press-missed.md)
- [A test assumed a revision's number](2027-01-08-test-assumed-a-revision-number.md)
- [A test looked back at a watermark that later clicks could share](2027-01-08-test-looked-back-at-a-shared-watermark.md)
- [A test's sick node held up its sound one](2027-01-08-test-nodes-shared-a-lock.md)
- [Tests let go of ports that they still needed](2027-01-08-tests-let-go-of-their-ports.md)
- [The test of a leader that cannot write its statement rested on its seed](2027-01-09-pinned-test-of-a-failing-statement.md)
- [A test deleted a file that one replica then wrote again](2027-01-09-test-lost-a-file-that-a-replica-rewrote.md)
- [A test deleted the folder of a recount that had yet to end](2027-01-09-test-deleted-a-running-recounts-folder.md)
- [No system test met starved cores](2027-01-09-no-test-met-starved-cores.md)
- [CI's test jobs could delete each other's classes](2027-01-09-test-jobs-deleted-each-others-classes.md)
- [Two fixes of 0.4.0 had no test](2027-01-09-two-fixes-had-no-test.md)
- [The browser's driver could take a stopped node's port](2027-01-10-browser-driver-took-a-nodes-port.md)
- [`RouterTest` allowed for only one of a stall's two refusals](2027-01-10-router-test-missed-a-kind-of-stall.md)
- [A test started a recount service beside one that had yet to end](2027-01-10-test-restarted-beside-a-running-recount.md)
- [The simulation did not wait the five minutes that a word can take](2027-01-10-simulation-did-not-await-a-word.md)

## The console

- [The console took the billing zone's rules from the browser](2027-01-07-browsers-zone-rules.md)
- [The console saved a proxy's sign-in page as an invoice](2027-01-07-console-saves-a-proxys-page.md)
- [The console showed false figures and states, or acted on another click](2027-01-07-console-says-what-is-false.md)
- [A rule from the console came back after its retraction](2027-01-07-consoles-rule-comes-back.md)
- [The console saved the end mark in a CSV file](2027-01-07-end-mark-in-the-consoles-file.md)
- [The console misstated what a rule voids](2027-01-07-rule-told-wrongly.md)
- [The console could not retract a recent void of a click over 62 days old](2027-01-08-console-old-click.md)
- [The console did not say that an old click was still void](2027-01-08-console-unlisted-void.md)
- [The console showed other amounts than those that count, and misleading words](2027-01-09-console-shows-other-amounts.md)
- [The console entered a credit twice](2027-01-09-k107-console-credits-twice.md)
- [After a credit's answer was lost, the console showed stale words](2027-01-09-console-misleads-after-a-lost-answer.md)
- [The console let an earlier credit pass for a new one](2027-01-10-console-hides-a-refused-credit.md)
- [The console entered a credit twice after a third unanswered amount](2027-01-10-console-credits-twice-after-a-third-amount.md)

## Tokens and certificates

- [The revoked admin token worked on a node without `seen-tokens`](2027-01-07-admin-without-its-file.md)
- [The audit line of a retraction didn't name the rule](2027-01-07-audit-line-of-a-retraction.md)
- [A node whose clock was years off was shut out by TLS](2027-01-07-clock-years-off.md)
- [A node that is cut off honoured revoked tokens without end](2027-01-07-cut-off-node-honours-tokens.md)
- [A `void` file that is sent again under a new token voids its clicks twice](2027-01-07-file-under-a-new-token.md)
- [After a fork, a node ignored later changes of tokens](2027-01-07-fork-token-cache.md)
- [The fraud role read invoices through `/v1/explain`](2027-01-07-fraud-reads-invoice.md)
- [A host with a final dot got a certificate that the commands refused](2027-01-07-host-with-a-final-dot.md)
- [A node whose disk hung went on honouring revoked tokens](2027-01-07-hung-disk-keeps-tokens-alive.md)
- [`import` was silent for ten minutes when TLS failed (a lead)](2027-01-07-import-silent-on-tls.md)
- [The limit of 100,000 tokens](2027-01-07-limit-of-tokens.md)
- [A node answered a new token with 401](2027-01-07-new-token-called-wrong.md)
- [Clients with no token failed every token's downloads](2027-01-07-open-routes-take-the-room.md)
- [A fork lost a token's revocation](2027-01-07-revocation-lost-in-a-fork.md)
- [A revoked token still acted](2027-01-07-revoked-token-acts.md)
- [After a restart with no quorum, `status` took only the `admin` token](2027-01-07-status-needs-the-admin-token.md)
- [Each refresh read all pages of the tokens itself](2027-01-07-token-pages-read-many-times.md)
- [`--dir` used the admin token though `$CLICKLEDGER_TOKEN` was set (part of K70)](2027-01-07-which-token.md)
- [A node that was cut off honoured a revoked token for an hour (still so for sending clicks)](2027-01-09-a34-cut-off-node-honours-a-revoked-token.md)
- [A removed portal key or replaced admin token could go on working](2027-01-09-a36-removed-keys-work-until-a-restart.md)
- [No alert warned that a token was about to expire](2027-01-09-a38-no-warning-before-a-token-expires.md)
- [False tokens blocked sign-ins through the portal](2027-01-09-k137-false-tokens-block-sign-ins.md)
- [With `ca.key` lost, a dead machine of three could not be replaced](2027-01-09-k141-lost-authority-and-machine.md)
- [An unused key in the portal's set kept a node from starting](2027-01-09-k142-portal-key-stops-node.md)
- [Old notes brought revoked tokens back](2027-01-09-k93-notes-revived-revoked-tokens.md)
- [Lost history revived a revoked token, though a node still had the revocation](2027-01-09-a3-lost-history-revived-a-token.md)
- [A node that got only heartbeats honoured a revoked token past the minute](2027-01-09-heartbeats-keep-a-revoked-token.md)
- [A node that was just removed answered a new token with 401](2027-01-10-removed-node-refuses-a-new-token.md)

## Upgrades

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

## Voids and rules

- [The advised `--verdict-id` could not be pasted](2027-01-07-advised-stem-not-quoted.md)
- [A rule's range split a burst](2027-01-07-burst-split-by-range.md)
- [A large request's verdicts were judged out of order](2027-01-07-large-request-order.md)
- [Voiding a listing voided the honest clicks that a bot had replayed](2027-01-07-listed-duplicates.md)
- [An entry's causes ended nodes](2027-01-07-long-causes.md)
- [32 rules that applied at once ended a small node](2027-01-07-many-rules-at-once.md)
- [A reinstatement and a void shared one entry](2027-01-07-netted-verdicts.md)
- [Many old voids of unknown ids were never confirmed](2027-01-07-old-voids-never-confirmed.md)
- [The rule on zones refused a removal of several nodes halfway](2027-01-07-removal-refused-halfway.md)
- [A repeat withdrew the void that its first sending gave](2027-01-07-repeat-retracts-its-own-void.md)
- [`void --retract` of one click reinstated an earlier click with its id](2027-01-07-repeat-taken-for-a-void.md)
- [A repeat with the same `Idempotency-Key` brings a retracted rule back](2027-01-07-repeats-key-is-forgotten.md)
- [`retract_if_found` was stored with no void there](2027-01-07-request-equals-its-items.md)
- [`void --retract` left the clicks of a mended file void](2027-01-07-retracting-a-mended-file.md)
- [`void --retract` exited with 0 and left a file's second voids](2027-01-07-retraction-after-a-second-look.md)
- [A retraction withdrew another file's voids](2027-01-07-retraction-by-bare-name.md)
- [`void --retract` succeeded, and the click stayed void](2027-01-07-retraction-of-a-void-with-no-click.md)
- [`void --retract` succeeded while the file's void stood on an old click](2027-01-07-retraction-of-an-old-click.md)
- [A passing refusal restarted a rule's review](2027-01-07-review-restarts.md)
- [The review of finished rules ended each control leader in turn](2027-01-07-reviews-end-every-leader.md)
- [`void` by rule hung at a silent node, and its request came back later](2027-01-07-rule-at-a-silent-node.md)
- [A rule counted voids that came too late for their clicks](2027-01-07-rule-counts-late-voids.md)
- [A rule that reached 59 days back failed after a long stop](2027-01-07-rule-fails-after-a-stop.md)
- [A rule on a source that keeps sending never caught up](2027-01-07-rule-never-catches-up.md)
- [A rule was taken for an earlier one whose source was the text `null`](2027-01-07-rule-with-the-source-null.md)
- [Four rules within the limits ended each control leader in turn](2027-01-07-rules-end-every-leader.md)
- [A retraction overlooked a second void whose stem ends like a path's](2027-01-07-stem-that-ends-like-a-paths.md)
- [The story of a reused id was about an older click](2027-01-07-story-of-an-older-click.md)
- [A void on an id with millions of event times failed the recount](2027-01-07-stuck-sender-and-a-void.md)
- [A click's 201st turn had no causes](2027-01-07-turns-past-the-story.md)
- [Past 200 verdicts, a void's cause could be another click](2027-01-07-untold-void-names-another-click.md)
- [`verify` failed a sound export after a change of the zone's rules](2027-01-07-verify-after-a-change-of-law.md)
- [Just after its 62nd day, a voided click was told as not void](2027-01-07-void-click-told-as-billable.md)
- [A void that was never committed was stored hours later, behind its undo](2027-01-07-void-stored-behind-its-undo.md)
- [Requests that came at once passed the limit of 100 waiting voids](2027-01-07-waiting-voids-at-once.md)
- [A wrong void and its retraction stayed in a click's story](2027-01-07-wrong-void-that-cancels.md)
- [Three gaps in `void --retract` on old clicks](2027-01-08-gaps-in-retracting-old-voids.md)
- [A rule with a limit failed on clicks that were nowhere near it](2027-01-08-limit-rule-fails-on-harmless-clicks.md)
- [A retraction that was answered `unavailable` had left its miss](2027-01-08-miss-behind-unavailable.md)
- [`--retract` took a neighbour with a long or non-ASCII name for itself](2027-01-08-neighbour-with-a-long-name.md)
- [A rule whose searches hung held up the other rules](2027-01-08-one-rule-takes-every-turn.md)
- [The searches of rules outgrew the heap](2027-01-08-searches-outgrew-the-heap.md)
- [`void --retract --verdict-id rule-N` withdrew that rule's own voids](2027-01-08-stem-withdraws-a-rules-voids.md)
- [`--retract` overlooked a waiting void if its id had had a click before](2027-01-08-waiting-void-of-a-reused-id.md)
- [Three wrong values around verdict runs are not mended cleanly](2027-01-08-wrong-values-in-verdict-runs.md)
- [A rule didn't void again what its review had retracted](2027-01-09-a14-review-ignores-a-later-backfill.md)
- [After a rebuild of its verdicts, a shard falsely answered `void_came_later`](2027-01-09-a15-false-void-came-later.md)
- [Two rules on a hung cold disk delayed all others](2027-01-09-a25-hung-rules-delay-the-others.md)
- [A void whose search took over an hour was never answered](2027-01-09-a26-hour-long-search-is-never-answered.md)
- [A rule with a limit can trail by minutes, or fail (open)](2027-01-09-a40-rules-with-a-limit-trail.md)
- [`void --retract` withdrew a void that another token had sent too](2027-01-09-k146-retraction-withdraws-a-shared-void.md)
- [K94: One backfilled row ended most nodes, and again after each restart](2027-01-09-k94-one-backfilled-row-ends-nodes.md)
- [K95: After any backfill, ordinary repeats of one id stopped their shard](2027-01-09-k95-repeats-stop-a-shard.md)
- [K96: Sending a backlog again stopped all click shards if voids waited on its ids](2027-01-09-k96-resent-backlog-stops-shards.md)
- [K97: A backlog that repeated one id ended two of three nodes](2027-01-09-k97-backlog-with-a-stuck-id.md)
- [K99: a large backfill billed an id's later copy](2027-01-09-k99-backfill-billed-a-later-copy.md)
- [Fix.** If the search does not end in time, or fails, `Leader.storeOtherIds` stores the message's other rows, and those with the sought ids are answered `retry`. All copies of an id stay back together, so the first still wins.](2027-01-09-stuck-id-search-refuses-others.md)
- [K100: backfilled clicks escaped all rules](2027-01-09-k100-backfill-escapes-rules.md)
- [K101: after a backfill, a preview named other clicks than its voids](2027-01-09-k101-preview-after-a-backfill.md)
- [A gap's replay lost a void that had no event time](2027-01-09-step-loses-replayed-void.md)
- [A retracted rule kept its voids after lost history](2027-01-09-retracted-rule-keeps-its-voids.md)
- [A void that was replayed in a gap took the other click of a reused id](2027-01-09-replayed-void-takes-other-click.md)
- [A void missed a duplicate that was stored just before its search began](2027-01-09-search-answers-for-later-than-asked.md)
- [The list of lost rules asks for one that was retracted](2027-01-09-list-asks-for-a-retracted-rule.md)
- [A node that had lost its leads pulled the time past a backlog](2027-01-09-former-leader-pulls-past-a-backlog.md)
- [A resend still billed some ids wrongly, and listed none of them](2027-01-09-resend-misplaces-voids.md)
- [One mark that could not be read kept other rules from getting their voids back](2027-01-09-unreadable-mark-blocks-done-rules.md)
- [The time was pulled past a backlog that waited for one shard](2027-01-10-pull-passes-a-waiting-backlog.md)
- [Voids were refused for notes that agree with them](2027-01-10-sound-voids-refused.md)
- [After a full stop, the first step passed a backlog that waited for one shard (open on a `local` cluster)](2027-01-10-restart-forgets-a-waiting-backlog.md)
- [A sound void was refused for a score of 0.0](2027-01-10-score-of-zero-refuses-a-void.md)
- [A resend dropped a confirmed void if an older miss was repeated (open for a lost miss that is repeated before the resend)](2027-01-10-repeated-miss-drops-a-lost-void.md)
- [`void` voided a row whose `status` was `retracted`](2027-01-10-status-column-voids.md)
- [The console misled a new user in eleven places](2027-01-10-console-misleads-a-new-user.md)
- [A void missed a click in flight that the leader had taken for a duplicate](2027-01-10-void-believes-a-claim-in-flight.md)
