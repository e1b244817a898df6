# Bugs: replicas, disks and the network

- [A damaged index of histories restarted its replica](2027-01-10-damaged-cache-restarts-a-replica.md)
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
- [Open: a backfill's search met an expired locator, and its replica restarted](2027-01-10-backfill-meets-an-expired-locator.md)
