# Journal

One page for each design decision: the problem, the options with their figures, the choice, and the wrong guesses. Pages record
what was known when they were written, and many figures are from a busy machine. [The manual](../README.md#documentation)
describes the product as it is. "The trials" are small programs that timed single options before the design was fixed.

`decisions/` holds the choices, `measurements/` the runs, and `bugs/` one page for each bug. A decision that no longer holds names its successor at its top.

| part | pages |
|---|---|
| The whole | [The main job, and why it needs a cluster](decisions/main-job.md) · [What research on revisions taught us](decisions/revisions-research.md) |
| Taking clicks | [The gateway](decisions/gateway.md) · [The beat](decisions/beat.md) · [Background work gives way](decisions/2027-01-06-giving-way.md) · [Parsers and binary batches](decisions/parsers.md) · [A leaner gateway, and overload](decisions/2027-01-06-lean-gateway.md) · [Reading files without guessing](decisions/2027-01-06-reading-files.md) · [Tokens](decisions/tokens.md) · [Revocations that last](decisions/2027-01-06-revocation.md) · [Routing a retry to its first copy](decisions/dedupe-routing.md) · [The id index](decisions/id-index.md) · [False duplicates](decisions/2027-01-06-false-duplicates.md) · [Mending for every reader](decisions/2027-01-06-mending.md) · [CSV: named dialects, and one rule for padding](decisions/csv-dialects-and-padding.md) · [No request drops a field in silence](decisions/no-field-is-dropped.md) · [Pipelined requests with no token have a budget](decisions/pipelined-requests.md) · [The Kafka sink commits what is confirmed](decisions/the-kafka-sink-commits-what-is-confirmed.md) · [A restore suspends the backup's tokens](decisions/tokens-after-a-restore.md) · [Columns](decisions/2027-01-08-columns.md) · [Admission](decisions/admission.md) · [Loops are locks](decisions/loops-are-locks.md) · [The routing client](decisions/routing-client.md) · [The id table on huge pages](decisions/table-on-huge-pages.md) |
| Counting | [Salting hot ads](decisions/salting.md) · [Watermarks](decisions/watermarks.md) · [Ledger storage](decisions/ledger-storage.md) · [Rounds and borrowing](decisions/ledger-rounds.md) · [Dashboard reads](decisions/dashboard-reads.md) · [Budgets and fair shares](decisions/budgets.md) · [Checking the ledger's own work](decisions/ledger-checks.md) · [One wrong value anywhere](decisions/2027-01-06-wrong-values.md) · [Reviewing the mends](decisions/2027-01-06-review-of-mending.md) · [Verdicts](decisions/verdicts.md) · [Fraud rules](decisions/fraud-rules.md) · [Finding a verdict's click](decisions/2027-01-06-finding-a-click.md) · [Verdicts that take a cluster down](decisions/2027-01-06-bounded-verdicts.md) · [A retraction reports what is left](decisions/a-retraction-reports-what-is-left.md) · [A file looks up its voids in batches](decisions/a-file-looks-up-its-voids.md) · [A search belongs to the void, and not to its request](decisions/void-searches.md) · [Listings of raw clicks stay within their room](decisions/listing-budget.md) · [Replicas are compared by one rule](decisions/comparing-replicas.md) · [Spend is a compacted log in the leader's memory](decisions/spend.md) · [How often the ledger publishes](decisions/publish-interval.md) |
| Billing | [The archive](decisions/archive.md) · [Old folders](decisions/2027-01-06-old-folders.md) · [A shard at five years](measurements/2027-01-06-aged.md) · [One copy of the rows](decisions/one-copy.md) · [The recount](decisions/recount.md) · [Sealing](decisions/sealing.md) · [Checking the archive](decisions/2027-01-06-checked-archive.md) · [The recount's limits](decisions/2027-01-06-recount-limits.md) · [Cheap old voids](decisions/2027-01-06-old-voids.md) · [What the seal vouches for](decisions/2027-01-06-seal-format-2.md) · [Exports](decisions/2027-01-06-exports.md) · [Finding a revision's clicks](decisions/explaining.md) · [The console](decisions/console.md) · [A redraw keeps presses and the focus, and five smaller faults of the console](decisions/console-redraws.md) · [Credits](decisions/credits.md) · [A cheaper seal](decisions/cheaper-seal.md) · [Sums by source](decisions/sums-by-source.md) |
| Staying up | [A Raft core of our own](decisions/consensus.md) · [The replication library that it replaced](decisions/replication-library.md) · [A log of our own](decisions/raft-log.md) · [Disk identity](decisions/disk-identity.md) · [Cluster time](decisions/2027-01-06-cluster-time.md) · [Changing the nodes](decisions/membership.md) · [Backup](decisions/backup.md) · [A backup as one moment](decisions/2027-01-06-backup-moment.md) · [A nightly backup after five years](decisions/2027-01-06-old-backups.md) · [Retention](decisions/retention.md) · [Scrubbing and moving five years of files](decisions/2027-01-06-scrubbing.md) · [Sharing a cold folder](decisions/2027-01-06-cold-folder.md) · [Following the deployment guide](decisions/deployment.md) · [A node without /tmp](decisions/2027-01-06-native-libraries.md) · [Preventing forks](decisions/preventing-forks.md) · [Rows of a lost history are set aside, and an operator sends them again](decisions/set-aside.md) · [Founding is a command that the admin folder remembers](decisions/founding-is-a-command.md) · [A replica's life is a state machine](decisions/replica-life.md) · [One owner for a replica's files](decisions/file-set.md) · [Backups read their old files, and a restore goes on without one](decisions/scrubbing-backups.md) · [Recycled logs](decisions/recycled-logs.md) · [Slow nodes](decisions/slow-nodes.md) · [Backups in a bucket](decisions/backups-in-a-bucket.md) · [Old days in two buckets](decisions/offloading.md) |
| Changing | [The layout](decisions/2027-01-06-layout.md) · [Named formats](decisions/2027-01-06-named-formats.md) · [Logged rolls](decisions/2027-01-06-logged-rolls.md) · [Upgrades without a stop](decisions/2027-01-06-rolling-upgrades.md) · [Format version 1 is read, and never served](decisions/format-1-is-only-read.md) · [The map of shards is data](decisions/shard-map.md) · [The hand-over](decisions/hand-over.md) · [Growing in one plan](decisions/growing-in-one-plan.md) |
| Checking | [The promises, checked after the fork rules](measurements/checks-after-the-fork-rules.md) · [The simulation](decisions/simulation.md) · [Checking the Raft core](decisions/2027-01-06-consensus-checks.md) · [Mutation testing](measurements/2027-01-06-mutation-testing.md) · [The fault tests](decisions/fault-tests.md) · [The load generator and the client](decisions/load-generator.md) · [CI in ten minutes](decisions/parallel-ci.md) · [Duties and hand-overs](measurements/checks-of-duties-and-hand-overs.md) · [Slow nodes and routing](measurements/2027-01-08-slow-nodes-and-routing.md) · [Faults on one machine](measurements/2027-01-09-faults-on-one-machine.md) |
| Speed | [The baseline](measurements/baseline.md) · [Step by step](measurements/speed.md) · [The click path](decisions/click-path-speed.md) · [The leader decides](decisions/leader-decides.md) · [Id lookups](decisions/2027-01-06-id-lookups.md) · [Parquet a page at a time](decisions/2027-01-06-parquet-pages.md) · [Sums, verdicts and the ledger's passes](decisions/2027-01-06-sums.md) · [The JVM](decisions/jvm.md) · [Scale](measurements/scale.md) · [The figures of 0.2.0](measurements/release-0.2.0-figures.md) · [Replicas that only store](decisions/storing-replicas.md) · [The disk's roofline](measurements/disk-roofline.md) · [Where the CPU goes](decisions/where-the-cpu-goes.md) · [After the new loops](measurements/after-the-new-loops.md) · [What makes the tail](decisions/what-makes-the-tail.md) · [Light load](decisions/light-load.md) · [Writes and compilers](decisions/fewer-writes-less-compiling.md) · [Separate machines](measurements/separate-machines.md) |

[experiments/](experiments/) has the scripts behind some of the figures, and designs that were built and lost. None of it is part
of the build.

## Bugs

One page for each bug: who found it, how it showed, its cause, the fix or what was tried, and its test.

- [`nodes add` took the address of a drained node, and added nothing](bugs/2027-01-07-add-at-drained-address.md)
- [The revoked admin token worked on a node without `seen-tokens`](bugs/2027-01-07-admin-without-its-file.md)
- [How each admitted limit ended](bugs/2027-01-07-admitted-limits.md)
- [The command that `status` advises stopped the replicas from following the nodes](bugs/2027-01-07-advised-replicas-stop-following.md)
- [The advised `--verdict-id` could not be pasted](bugs/2027-01-07-advised-stem-not-quoted.md)
- [A node served from a folder that was restored for another cluster](bugs/2027-01-07-another-clusters-restore.md)
- [A node spread another cluster's list of nodes](bugs/2027-01-07-another-clusters-roster.md)
- [The simulation audited before a rescue had ended](bugs/2027-01-07-audit-before-the-rescue.md)
- [The audit line of a retraction didn't name the rule](bugs/2027-01-07-audit-line-of-a-retraction.md)
- [The manual's audit SQL mixed the shards' positions](bugs/2027-01-07-audit-sql-across-shards.md)
- [The pull made a backlog too old (K9)](bugs/2027-01-07-backlog-lost-to-the-pull.md)
- [A backup claimed to be complete into the future (K5)](bugs/2027-01-07-backup-claims-the-future.md)
- [Backups of an empty cluster pruned the last good snapshot](bugs/2027-01-07-backup-of-a-second-founding.md)
- [A backup's check of its history threw the wrong exception](bugs/2027-01-07-backup-throws-past-its-caller.md)
- [A backup waited for one sick node at every file](bugs/2027-01-07-backup-waits-for-a-sick-node.md)
- [A batch that was too large for a proxy was never sent](bugs/2027-01-07-batch-too-large-for-a-proxy.md)
- [A batch that got a 408 was sent again whole](bugs/2027-01-07-batch-too-slow-sent-whole.md)
- [A leader's wrong value was shown until it was mended](bugs/2027-01-07-believed-leader.md)
- [`explain` said of an invoiced click that it was never counted](bugs/2027-01-07-billed-click-told-as-uncounted.md)
- [The console took the billing zone's rules from the browser](bugs/2027-01-07-browsers-zone-rules.md)
- [A rule's range split a burst](bugs/2027-01-07-burst-split-by-range.md)
- [A replica gave up on a carried file in silence (L6)](bugs/2027-01-07-carried-file-given-up.md)
- [The census went on listing files that the scrubber had fetched](bugs/2027-01-07-census-lists-a-fetched-file.md)
- [A node that no client could reach said nothing (K68)](bugs/2027-01-07-certificate-unusable.md)
- [Closing the Java client could print an uncaught exception](bugs/2027-01-07-check-after-close.md)
- [The simulation's check of checkpoints didn't know that a copy's wait ends](bugs/2027-01-07-check-ignores-a-copys-wait.md)
- [A copy did without a file whose holder was only away](bugs/2027-01-07-checkpoint-lacks-a-file.md)
- [A node whose clock was years off was shut out by TLS (K38)](bugs/2027-01-07-clock-years-off.md)
- [A node without its cold files said that it was healthy (K3)](bugs/2027-01-07-cold-disk-not-refilled.md)
- [Links into a cold disk that was away were deleted (K4, L9)](bugs/2027-01-07-cold-links-dropped.md)
- [Reads of a hung cold share ended everyone's dashboards (K33)](bugs/2027-01-07-cold-reads-stop-dashboards.md)
- [A cold share that hung during a move stopped all sealing (K32)](bugs/2027-01-07-cold-share-stops-sealing.md)
- [A node that missed a confirmation undid it (K36)](bugs/2027-01-07-confirmation-undone.md)
- [The console saved a proxy's sign-in page as an invoice](bugs/2027-01-07-console-saves-a-proxys-page.md)
- [The console showed false figures and states, or acted on another click (K67)](bugs/2027-01-07-console-says-what-is-false.md)
- [A rule from the console came back after its retraction](bugs/2027-01-07-consoles-rule-comes-back.md)
- [A busy control shard stored a checkpoint only every ten minutes](bugs/2027-01-07-control-checkpoints-never-met.md)
- [What the fixes cost](bugs/2027-01-07-cost-of-the-fixes.md)
- [The clock of the machine that ran `init` became the stamps (K8)](bugs/2027-01-07-created-in-the-future.md)
- [A cut download passed for whole behind nginx (K18)](bugs/2027-01-07-cut-downloads.md)
- [A node that is cut off honoured revoked tokens without end (S2)](bugs/2027-01-07-cut-off-node-honours-tokens.md)
- [One damaged `.snapshot` failed every later backup (K46)](bugs/2027-01-07-damaged-snapshot.md)
- [A day moved into the bare mount point of a cold disk that was away](bugs/2027-01-07-day-moves-under-the-mount.md)
- [One shard that waited for a dead node held up the others' moves](bugs/2027-01-07-dead-node-holds-the-turn.md)
- [A new leader counted the dead (K2)](bugs/2027-01-07-dead-voters-counted.md)
- [A mended locator that was lost on every replica was never made again (H8)](bugs/2027-01-07-derived-files-lost-everywhere.md)
- [The API's description was wrong, and `local up` returned too early](bugs/2027-01-07-description-and-local-up.md)
- [`verify` failed under an Arabic or Persian locale](bugs/2027-01-07-digits-of-the-locale.md)
- [A wrong file with the right CRC-32C stayed (W8, D4)](bugs/2027-01-07-disguised-file.md)
- [A replica that kept failing never copied another's state](bugs/2027-01-07-doubted-replica-never-copies.md)
- [A download made its own health check late, and was restarted for ever](bugs/2027-01-07-download-restarted-for-ever.md)
- [A drained replica filled its disk with a copy, and never went](bugs/2027-01-07-drained-replica-fills-its-disk.md)
- [A drained witness that was low on disk deleted a fork's only copy](bugs/2027-01-07-drained-witness-low-on-disk.md)
- [The console saved the end mark in a CSV file](bugs/2027-01-07-end-mark-in-the-consoles-file.md)
- [Sound nodes ran out of heap while another rebuilt (K42)](bugs/2027-01-07-entries-fill-the-heap.md)
- [A plain stop was logged with errors](bugs/2027-01-07-errors-at-a-plain-stop.md)
- [The manual's senders believed a proxy (K19, M10)](bugs/2027-01-07-examples-believed-a-proxy.md)
- [`export` asked one damaged replica seven times](bugs/2027-01-07-export-from-one-replica.md)
- [A replica that kept failing never found a newer checkpoint](bugs/2027-01-07-failing-replica-finds-no-newer-checkpoint.md)
- [Four ways in which one seal could stop a shard, or itself](bugs/2027-01-07-failures-of-one-seal.md)
- [A click that 0.2.0 had reinstated raised a false mend](bugs/2027-01-07-false-mend-after-upgrade.md)
- [The feed gave a cursor that no node took back (K45)](bugs/2027-01-07-feed-cursor-too-long.md)
- [`feed` erased entries that it had delivered](bugs/2027-01-07-feed-erased-entries.md)
- [`feed` gave entries twice after a crash and a rotation (K58)](bugs/2027-01-07-feed-rotated-after-a-crash.md)
- [The status named files that had been fetched](bugs/2027-01-07-fetched-but-still-listed.md)
- [A change of the nodes gave up a zone that the cluster survived](bugs/2027-01-07-fifth-node-gives-up-a-zone.md)
- [Forms of file that were misread (K66, and a lead on times)](bugs/2027-01-07-file-forms.md)
- [A `void` file that is sent again under a new token voids its clicks twice](bugs/2027-01-07-file-under-a-new-token.md)
- [A sealed day's conflicts waited for one stale replica](bugs/2027-01-07-findings-from-a-stale-replica.md)
- [After a fork, a follower that had every entry stayed not ready](bugs/2027-01-07-follower-chases-a-lost-entry.md)
- [`verify` passed a forged page index (S7)](bugs/2027-01-07-forged-page-index.md)
- [The client tried each connection that a firewall had forgotten](bugs/2027-01-07-forgotten-idle-connections.md)
- [A control shard that had lost history forgot nodes that served](bugs/2027-01-07-forgotten-roster.md)
- [After a fork, a rescued duplicate was billed as a second click](bugs/2027-01-07-fork-bills-a-duplicate.md)
- [After a fork, clicks that are over a day old are not billed (open)](bugs/2027-01-07-fork-clicks-too-old.md)
- [After a fork, a node ignored later changes of tokens](bugs/2027-01-07-fork-token-cache.md)
- [After a fork, the rescued voids of a retracted rule stood](bugs/2027-01-07-fork-voids-of-a-retracted-rule.md)
- [A fork's losing side was deleted if its node had been drained](bugs/2027-01-07-fork-witness-drained.md)
- [A founder that was lost before the founding ended left a cluster that was never founded (H13)](bugs/2027-01-07-founder-lost-before-the-founding.md)
- [Two founders with new data folders never founded the cluster](bugs/2027-01-07-founders-with-new-data-folders.md)
- [The fraud role read invoices through `/v1/explain`](bugs/2027-01-07-fraud-reads-invoice.md)
- [A full backup disk was never pruned](bugs/2027-01-07-full-backup-disk.md)
- [`gap` named none of the days that a leap had invoiced (K21)](bugs/2027-01-07-gap-after-a-leap.md)
- [On a German machine, an unreadable log was never replaced (K51)](bugs/2027-01-07-german-disk-error.md)
- [An emptied node was healthy before it had its archive again](bugs/2027-01-07-healthy-without-its-archive.md)
- [A host with a final dot got a certificate that the commands refused](bugs/2027-01-07-host-with-a-final-dot.md)
- [One hung disk blocked another node's drain](bugs/2027-01-07-hung-disk-blocks-a-drain.md)
- [A node whose disk hung went on honouring revoked tokens](bugs/2027-01-07-hung-disk-keeps-tokens-alive.md)
- [A replica whose reads of files hung took the lead, and kept it](bugs/2027-01-07-hung-files-keep-the-lead.md)
- [A log that hung froze its node, which still said ready](bugs/2027-01-07-hung-log-freezes-the-node.md)
- [`status` said healthy while a node's reads hung](bugs/2027-01-07-hung-reads-healthy.md)
- [`import` was silent for ten minutes when TLS failed (a lead)](bugs/2027-01-07-import-silent-on-tls.md)
- [An interim answer shifted every later outcome (K20)](bugs/2027-01-07-interim-answers.md)
- [A large entry on a thin link made a sound leader step down](bugs/2027-01-07-large-entry-thin-link.md)
- [A large request's verdicts were judged out of order (K17)](bugs/2027-01-07-large-request-order.md)
- [A fork loses a confirmed void with no time, if it is the last entry (open)](bugs/2027-01-07-last-void-lost-in-a-fork.md)
- [A late copy of a wrong archive file replaced a checked one](bugs/2027-01-07-late-copy.md)
- [An answered change of the nodes was made again, and undid a newer one](bugs/2027-01-07-late-roster-change.md)
- [Rows below a later CSV header were read by the old columns](bugs/2027-01-07-later-header-taken-for-a-row.md)
- [A later header was taken for data](bugs/2027-01-07-later-header-taken-for-data.md)
- [A later page of counts left out late clicks](bugs/2027-01-07-later-page-of-counts.md)
- [A ledger leader that alone couldn't write its statement held the seal](bugs/2027-01-07-leader-without-its-statement.md)
- [Two leads on the cluster time](bugs/2027-01-07-leads-on-time.md)
- [The limit of 100,000 tokens (S8)](bugs/2027-01-07-limit-of-tokens.md)
- [A daily list at one path left an id's second click billed, and said nothing](bugs/2027-01-07-list-misses-a-second-click.md)
- [Voiding a listing voided the honest clicks that a bot had replayed](bugs/2027-01-07-listed-duplicates.md)
- [A log that was set aside was not read once most disks were gone](bugs/2027-01-07-log-set-aside-not-read.md)
- [A flipped bit could pass for a torn write (L4)](bugs/2027-01-07-lone-bit.md)
- [An entry's causes ended nodes](bugs/2027-01-07-long-causes.md)
- [Full requests with long ids end a small node](bugs/2027-01-07-long-ids-end-a-small-node.md)
- [No leader stayed with a round trip of over 0.6 s (H17)](bugs/2027-01-07-long-round-trip.md)
- [The simulation excused more than it had to (T5, T6)](bugs/2027-01-07-loosened-simulation.md)
- [A cluster that lost its `clock` files believed any wall clock](bugs/2027-01-07-lost-clock-files.md)
- [One file that was lost everywhere kept a new replica from starting (K11)](bugs/2027-01-07-lost-file-blocks-rebuild.md)
- [A machine that was put back erased confirmed clicks](bugs/2027-01-07-machine-put-back.md)
- [A row whose id was an unfilled macro became the header](bugs/2027-01-07-macro-row-as-header.md)
- [Errors in the manual on files and operations (M5, M6, M11 to M20, M22)](bugs/2027-01-07-manual-errors-on-files-and-operations.md)
- [Unfinished heads ended a node](bugs/2027-01-07-many-headers.md)
- [32 rules that applied at once ended a small node](bugs/2027-01-07-many-rules-at-once.md)
- [Sound replicas reported a mend against a seal that was about to be withdrawn](bugs/2027-01-07-mend-against-a-stale-seal.md)
- [A mend replaced a right history with a wrong one](bugs/2027-01-07-mends-of-right-histories.md)
- [A merge that lacked a cold run ended every ledger replica](bugs/2027-01-07-merge-of-an-absent-run.md)
- [From seven nodes on, a minority stopped shards (K71)](bugs/2027-01-07-minority-of-seven.md)
- [The page of a minute named the typed time as its watermark](bugs/2027-01-07-minute-names-the-typed-time.md)
- [A replica that moved kept its cold archive on the data disk (K35)](bugs/2027-01-07-moved-replica-keeps-cold-files-hot.md)
- [A shard that had moved onto a lost machine was never revived](bugs/2027-01-07-moved-replica-never-revived.md)
- [A reinstatement and a void shared one entry (K57)](bugs/2027-01-07-netted-verdicts.md)
- [A new `cold.dir` freed nothing, and a runbook left out where a file is (two parts of K70)](bugs/2027-01-07-new-cold-dir-moves-nothing.md)
- [A drain waited for a hung voter once the lead was with a newer replica](bugs/2027-01-07-new-leader-waits-for-a-hung-voter.md)
- [A node answered a new token with 401](bugs/2027-01-07-new-token-called-wrong.md)
- [A shard stalled for the vote of a log that was set aside (H3)](bugs/2027-01-07-newcomer-needed.md)
- [No alert covered an expired certificate or an absent cold disk](bugs/2027-01-07-no-alert-for-certificate-or-cold-disk.md)
- [The runbook for lost disks had no folder for a replaced or added node](bugs/2027-01-07-no-folder-for-a-lost-machine.md)
- [Two waits for an added node that has yet to run](bugs/2027-01-07-nodes-that-have-yet-to-come.md)
- [A steady share of old clicks holds the cluster time back for good (open)](bugs/2027-01-07-old-clicks-hold-the-pull.md)
- [An old `clock` file won over a newer one](bugs/2027-01-07-old-clock-file-wins.md)
- [An old disk that no mark shows (L5, D8, T2)](bugs/2027-01-07-old-disk-that-no-mark-shows.md)
- [After the upgrade from 0.2.0, an old machine that had voted since was believed (L5)](bugs/2027-01-07-old-mark-of-a-later-ballot.md)
- [A new cluster took an old one's files beside the configuration (K39)](bugs/2027-01-07-old-node-files.md)
- [Many old voids of unknown ids were never confirmed](bugs/2027-01-07-old-voids-never-confirmed.md)
- [A repaired file hid a change of `cold.dir`](bugs/2027-01-07-oldest-file-hides-a-new-cold-dir.md)
- [One shard without a leader took every node from the load balancer (M1)](bugs/2027-01-07-one-shard-unlists-all-nodes.md)
- [The wait for one file used up the wait for the next](bugs/2027-01-07-one-wait-for-all-files.md)
- [Clients with no token failed every token's downloads](bugs/2027-01-07-open-routes-take-the-room.md)
- [How each lead ended](bugs/2027-01-07-other-leads.md)
- [The upgrade from 0.2.0 outvoted sound replicas](bugs/2027-01-07-outvoted-by-the-upgrade.md)
- [A gateway made an overtaken change again after its client had gone](bugs/2027-01-07-overtaken-change-made-again.md)
- [A file that retracted its own voids reported them as bad rows](bugs/2027-01-07-own-retraction-makes-a-bad-row.md)
- [A page that was damaged on every replica stopped the shard at each retry (H7)](bugs/2027-01-07-page-damaged-everywhere.md)
- [A part that could not be opened kept its replica from starting (H12)](bugs/2027-01-07-part-that-may-not-be-opened.md)
- [A path was taken for SQL's names, and a full disk was known only in English](bugs/2027-01-07-paths-and-errors-in-sql.md)
- [A node that stalled for 10 s at its start ended](bugs/2027-01-07-pause-in-the-trial-handshake.md)
- [A look for free ports took them](bugs/2027-01-07-port-probe-takes-the-port.md)
- [Behind a proxy for each node, one stopped node failed a third of all commands](bugs/2027-01-07-proxy-without-its-node.md)
- [`void` took a proxy's 404 for an unknown id](bugs/2027-01-07-proxys-404-taken-for-an-unknown-id.md)
- [Raw clicks were readable by every user of the machine](bugs/2027-01-07-public-backup.md)
- [A publish read old runs that it didn't need](bugs/2027-01-07-publish-reads-cold-runs.md)
- [A passing read error made `backup` delete sound snapshots](bugs/2027-01-07-read-error-deletes-snapshots.md)
- [A node that returned from a fork was ready before its clicks were stored again](bugs/2027-01-07-ready-before-the-rescue.md)
- [A node that was cut off from one shard's leader stayed ready](bugs/2027-01-07-ready-though-cut-off.md)
- [A reason with a comma and a second line was refused](bugs/2027-01-07-reason-of-two-lines.md)
- [A reason in the first column was taken for a header](bugs/2027-01-07-reason-taken-for-a-header.md)
- [A field `received_at` switched off the checks of ids](bugs/2027-01-07-received-at-skipped-id-checks.md)
- [A recount on a hung disk was awaited for ever](bugs/2027-01-07-recount-that-stands-still.md)
- [A refused `nodes remove` removed a node](bugs/2027-01-07-refused-remove.md)
- [A revocation that was refused was rescued](bugs/2027-01-07-refused-revocation-rescued.md)
- [A click that was sent once and rejected is counted](bugs/2027-01-07-rejected-click-is-counted.md)
- [A missing archive file left the status when its day was closed](bugs/2027-01-07-relisted-file.md)
- [The rule on zones refused a removal of several nodes halfway](bugs/2027-01-07-removal-refused-halfway.md)
- [A removed local node ran on after `nodes wait`](bugs/2027-01-07-removed-local-node-runs-on.md)
- [A repair at a start was told to nobody (K61)](bugs/2027-01-07-repair-at-start-is-silent.md)
- [A repeat withdrew the void that its first sending gave](bugs/2027-01-07-repeat-retracts-its-own-void.md)
- [`void --retract` of one click reinstated an earlier click with its id](bugs/2027-01-07-repeat-taken-for-a-void.md)
- [A removal didn't end while its request was repeated](bugs/2027-01-07-repeated-removal-never-ends.md)
- [A repeat with the same `Idempotency-Key` brings a retracted rule back](bugs/2027-01-07-repeats-key-is-forgotten.md)
- [`nodes replace` returned before the machine held anything (K6)](bugs/2027-01-07-replace-returned-early.md)
- [A source with U+FFFD was stored, but the commands refused it](bugs/2027-01-07-replacement-character.md)
- [`retract_if_found` was stored with no void there (K56)](bugs/2027-01-07-request-equals-its-items.md)
- [Rescued verdicts with long reasons blocked all later rescues](bugs/2027-01-07-rescued-lot-too-large.md)
- [A folder with rescued rows and no label was taken for a backup](bugs/2027-01-07-rescued-rows-taken-for-a-backup.md)
- [`disk.reserve` was overrun when another replica was down (K12, M2)](bugs/2027-01-07-reserve-overrun.md)
- [A restart gave a node that is cut off a new hour](bugs/2027-01-07-restart-renews-the-hour.md)
- [A corrected restore kept failing on the first cold folder](bugs/2027-01-07-restore-after-a-closed-cold-folder.md)
- [Nodes were restored from different snapshots of one number](bugs/2027-01-07-restore-from-two-folders.md)
- [A restore needed room for all cold files on the data disk](bugs/2027-01-07-restore-needs-room-for-cold-files.md)
- [`restore --dir` could not be repeated (K47)](bugs/2027-01-07-restore-repeats.md)
- [A restore revived revoked tokens in silence (S3)](bugs/2027-01-07-restore-revives-tokens.md)
- [A restored click led to an entry that lacks it (O1)](bugs/2027-01-07-restored-clicks-entry.md)
- [A restored rule kept voids of bursts that its snapshot lacked (W14)](bugs/2027-01-07-restored-rule-keeps-voids.md)
- [`void --retract` left the clicks of a mended file void](bugs/2027-01-07-retracting-a-mended-file.md)
- [`void --retract` exited with 0 and left a file's second voids](bugs/2027-01-07-retraction-after-a-second-look.md)
- [A retraction withdrew another file's voids (K75, M4)](bugs/2027-01-07-retraction-by-bare-name.md)
- [`void --retract` succeeded, and the click stayed void](bugs/2027-01-07-retraction-of-a-void-with-no-click.md)
- [`void --retract` succeeded while the file's void stood on an old click](bugs/2027-01-07-retraction-of-an-old-click.md)
- [`void --retract` reinstated an earlier click with the row's id](bugs/2027-01-07-retraction-of-another-click.md)
- [A few retried clicks pulled the cluster into the future (K10)](bugs/2027-01-07-retried-clicks-pull.md)
- [A passing refusal restarted a rule's review](bugs/2027-01-07-review-restarts.md)
- [The review of finished rules ended each control leader in turn](bugs/2027-01-07-reviews-end-every-leader.md)
- [A fork lost a token's revocation](bugs/2027-01-07-revocation-lost-in-a-fork.md)
- [A revoked token still acted](bugs/2027-01-07-revoked-token-acts.md)
- [The runbook named the wrong cure for a recount with no room](bugs/2027-01-07-room-for-a-recount.md)
- [`RouterTest` failed when the machine stalled](bugs/2027-01-07-router-test-stalls.md)
- [`import` and `void` dropped rows above the header](bugs/2027-01-07-rows-above-the-header.md)
- [The rows of one id raced each other (K16)](bugs/2027-01-07-rows-of-one-id-race.md)
- [`void` by rule hung at a silent node, and its request came back later](bugs/2027-01-07-rule-at-a-silent-node.md)
- [A rule counted voids that came too late for their clicks](bugs/2027-01-07-rule-counts-late-voids.md)
- [A rule that reached 59 days back failed after a long stop](bugs/2027-01-07-rule-fails-after-a-stop.md)
- [A rule on a source that keeps sending never caught up](bugs/2027-01-07-rule-never-catches-up.md)
- [After a fork, a watching rule skipped clicks](bugs/2027-01-07-rule-skips-clicks-after-a-fork.md)
- [The console misstated what a rule voids](bugs/2027-01-07-rule-told-wrongly.md)
- [A rule was taken for an earlier one whose source was the text `null`](bugs/2027-01-07-rule-with-the-source-null.md)
- [Four rules within the limits ended each control leader in turn](bugs/2027-01-07-rules-end-every-leader.md)
- [No day sealed once a ledger shard had lost a seal in a fork](bugs/2027-01-07-seal-lost-in-a-fork.md)
- [Sealing starved on a busy machine](bugs/2027-01-07-seal-on-a-busy-machine.md)
- [A seal outlived the files that it carries](bugs/2027-01-07-seal-without-its-carried-files.md)
- [A second founding erased the survivors](bugs/2027-01-07-second-founding.md)
- [A second process was let onto a serving node's data](bugs/2027-01-07-second-process.md)
- [The upgrade's steps worked only once on a machine](bugs/2027-01-07-second-upgrade-of-a-machine.md)
- [Hours overlapped where the clocks change by half an hour](bugs/2027-01-07-short-hour.md)
- [A short stop counted as a long one after a lag (K37)](bugs/2027-01-07-short-stop-after-a-lag.md)
- [Real nodes with sick disks and links, and at saturation](bugs/2027-01-07-sick-node-runs.md)
- [With one name for several nodes, a silent first address failed every command (K50)](bugs/2027-01-07-silent-address.md)
- [A silent connection was never replaced (K26)](bugs/2027-01-07-silent-connections.md)
- [A node whose data connections were all silent kept its leads, or said ready](bugs/2027-01-07-silent-data-lanes.md)
- [One silent connection ended `feed --follow`](bugs/2027-01-07-silent-read-is-never-repeated.md)
- [After a proxy's 413, a silent shard held up the other shards' items](bugs/2027-01-07-silent-shard-holds-up-parts.md)
- [A silent shard passed for a busy one again and again](bugs/2027-01-07-silent-shard-passes-for-busy.md)
- [A ledger follower that skipped a batch stood still unnoticed](bugs/2027-01-07-skipped-batch.md)
- [A follower with slow reads delayed the archive](bugs/2027-01-07-slow-checker.md)
- [A long answer could never be read over a slow link](bugs/2027-01-07-slow-download.md)
- [`feed` stored nothing over a link of 512 kbit/s](bugs/2027-01-07-slow-reader-cut-off.md)
- [A disk whose reads took 400 ms kept its leads](bugs/2027-01-07-slow-reads-keep-the-lead.md)
- [`import` made no headway on a slow link (K48)](bugs/2027-01-07-slow-uplink.md)
- [`status` said healthy while a node stored nothing (K28)](bugs/2027-01-07-stale-follower-healthy.md)
- [One stale ledger replica stopped all sealing on four nodes](bugs/2027-01-07-stale-ledger-replica.md)
- [A node that missed a change of the nodes (K7)](bugs/2027-01-07-stale-roster.md)
- [A start before the restore ended the new cluster](bugs/2027-01-07-start-before-restore.md)
- [`status` blamed the clock of a node that was only starting (K62)](bugs/2027-01-07-starting-clock-blamed.md)
- [After a restart with no quorum, `status` took only the `admin` token (M3)](bugs/2027-01-07-status-needs-the-admin-token.md)
- [A retraction overlooked a second void whose stem ends like a path's](bugs/2027-01-07-stem-that-ends-like-a-paths.md)
- [The story of a reused id was about an older click](bugs/2027-01-07-story-of-an-older-click.md)
- [A replica whose loop stuck before it served kept a lead](bugs/2027-01-07-stuck-before-serving.md)
- [A leader whose disk hung in a read kept its lead (K27)](bugs/2027-01-07-stuck-leader.md)
- [A void on an id with millions of event times failed the recount (H5)](bugs/2027-01-07-stuck-sender-and-a-void.md)
- [Survivors on both sides of a seal stopped all sealing](bugs/2027-01-07-survivors-on-both-sides-of-a-seal.md)
- [Two texts with one hash stopped all sealing](bugs/2027-01-07-texts-with-one-hash.md)
- [Three tests of nodes had become looser](bugs/2027-01-07-three-loosened-tests.md)
- [A rule failed for good if the cluster time leapt during one of its steps](bugs/2027-01-07-time-leaps-during-a-step.md)
- [`void` took some titles for rows, and some rows for titles](bugs/2027-01-07-title-taken-for-a-row.md)
- [Each refresh read all pages of the tokens itself](bugs/2027-01-07-token-pages-read-many-times.md)
- [A click's 201st turn had no causes (W13)](bugs/2027-01-07-turns-past-the-story.md)
- [Two emptied disks of three left an intact survivor unused](bugs/2027-01-07-two-emptied-disks.md)
- [An undo missed a rescued void that was on its way to the log](bugs/2027-01-07-undo-during-a-rescue.md)
- [The systemd unit didn't wait for other disks, and an upgrade dropped their paths](bugs/2027-01-07-unit-and-other-disks.md)
- [Checks of `verify` that no test missed (T13)](bugs/2027-01-07-untested-refusals-of-verify.md)
- [Past 200 verdicts, a void's cause could be another click](bugs/2027-01-07-untold-void-names-another-click.md)
- [Two demands of `WrongStateTest` that a sound system could not meet](bugs/2027-01-07-untold-wrong-files.md)
- [`void` dropped a vendor's rows whose status was `duplicate`](bugs/2027-01-07-vendors-duplicates-dropped.md)
- [`verify` failed a sound export after a change of the zone's rules (O8)](bugs/2027-01-07-verify-after-a-change-of-law.md)
- [Just after its 62nd day, a voided click was told as not void](bugs/2027-01-07-void-click-told-as-billable.md)
- [A void stopped waiting at the leap that let its click in (K63)](bugs/2027-01-07-void-lost-at-a-leap.md)
- [A void that was never committed was stored hours later, behind its undo](bugs/2027-01-07-void-stored-behind-its-undo.md)
- [`status --wait` stopped an upgrade that would have cured a stuck day](bugs/2027-01-07-wait-amid-an-upgrade.md)
- [Requests that came at once passed the limit of 100 waiting voids](bugs/2027-01-07-waiting-voids-at-once.md)
- [Nothing guarded the way back for packed states and files (O6)](bugs/2027-01-07-way-back-unguarded.md)
- [`--dir` used the admin token though `$CLICKLEDGER_TOKEN` was set (part of K70)](bugs/2027-01-07-which-token.md)
- [A node showed a withdrawn seal for over 30 s](bugs/2027-01-07-withdrawn-seal-in-the-cache.md)
- [A fork's witness drops a log that it has set aside](bugs/2027-01-07-witness-log-set-aside.md)
- [`writeTimeout` didn't bound a write that waited for a connection (K49)](bugs/2027-01-07-write-timeout.md)
- [A wrong archive file was copied over a sound one](bugs/2027-01-07-wrong-file-over-a-sound-one.md)
- [A wrong index of old rows stayed on its node](bugs/2027-01-07-wrong-index-that-stays.md)
- [A wrong value that was copied before it was compared](bugs/2027-01-07-wrong-state-that-spreads.md)
- [A wrong void and its retraction stayed in a click's story](bugs/2027-01-07-wrong-void-that-cancels.md)
- [The consent stayed on a drained node, and a survivor was called lacking](bugs/2027-01-08-after-lost-disks.md)
- [A replica asked for the seal of a period before the first](bugs/2027-01-08-check-before-the-first-period.md)
- [The Java client crawled once a batch went in parts](bugs/2027-01-08-client-crawls-in-parts.md)
- [The client reported a click as rejected that an earlier try then counted](bugs/2027-01-08-client-forgets-an-unknown-try.md)
- [A `cold.dir` that was a file or a dangling link gave only its path as the error](bugs/2027-01-08-cold-folder-that-is-a-file.md)
- [The console could not retract a recent void of a click over 62 days old](bugs/2027-01-08-console-old-click.md)
- [A wrong checkpoint was stored though another replica objected](bugs/2027-01-08-disputed-claim-with-a-stored-name.md)
- [`export` asked only seven of nine replicas](bugs/2027-01-08-export-asks-seven-of-nine.md)
- [`feed --follow` exited when its only node restarted](bugs/2027-01-08-feed-follow-exits.md)
- [Before `upgrade finish`, a forked replica never served again](bugs/2027-01-08-fork-unseen-under-version-1.md)
- [Three gaps in `void --retract` on old clicks](bugs/2027-01-08-gaps-in-retracting-old-voids.md)
- [A rule with a limit failed on clicks that were nowhere near it](bugs/2027-01-08-limit-rule-fails-on-harmless-clicks.md)
- [After a fork, a replica's manifest never grew again](bugs/2027-01-08-listing-of-a-lost-history.md)
- [Before `upgrade finish`, going on from a survivor billed clicks twice](bugs/2027-01-08-lost-history-before-upgrade-finish.md)
- [A retraction that was answered `unavailable` had left its miss](bugs/2027-01-08-miss-behind-unavailable.md)
- [A numbered macro passed for a click id](bugs/2027-01-08-numbered-macros.md)
- [`restore --dir` could not be repeated if it was stopped while it wrote the nodes' folders](bugs/2027-01-08-restore-stopped-while-writing-folders.md)
- [While the cold disk hung, an idle click shard held up every rule](bugs/2027-01-08-rules-wait-for-a-cold-mark.md)
- [A sender's verdict took the id of a rule's void](bugs/2027-01-08-sender-takes-a-rules-id.md)
- [A row with one value too many was read shifted](bugs/2027-01-08-shifted-row.md)
- [After a restart, the status named files that had come](bugs/2027-01-08-stale-list-of-unrepaired-files.md)
- [Two commands set aside the same local node](bugs/2027-01-08-two-commands-retire-one-node.md)
- [`causes.csv` spelled two click ids alike](bugs/2027-01-08-two-ids-one-spelling-in-csv.md)
- [A damaged footer stayed in the cache after the file's repair](bugs/2027-01-08-footer-outlived-its-repair.md)
- [A rescued retraction was dropped if the clock leapt under it](bugs/2027-01-08-retraction-screened-twice.md)
- [The scrubber copied a sound file again, and told of damage](bugs/2027-01-08-sound-file-copied-again.md)
- [`void` read another click's id from `causes.csv`](bugs/2027-01-08-causes-csv-names-another-click.md)
- [The console did not say that an old click was still void](bugs/2027-01-08-console-unlisted-void.md)
- [`import` turned an empty source into none](bugs/2027-01-08-empty-source-imported-as-none.md)
- [A fork beside a node of the earlier release stops the shards (open)](bugs/2027-01-08-fork-beside-the-earlier-release.md)
- [`restore --dir` deleted folders that no restore had written](bugs/2027-01-08-restore-deletes-what-it-did-not-write.md)
- [`void --retract` exited with 0 though the row had voided the click before it had an id](bugs/2027-01-08-row-that-gains-a-verdict-id.md)
- [A shifted row passed under a header that ends in a separator](bugs/2027-01-08-shifted-row-under-a-padded-header.md)
- [After a restore, an entry's id can name other figures](bugs/2027-01-08-entry-ids-after-a-restore.md)
- [The checks of release 0.3.0](measurements/2027-01-08-checks-of-the-release.md)
- [A rule whose searches hung held up the other rules](bugs/2027-01-08-one-rule-takes-every-turn.md)
- [`restore --dir` replaced an earlier restore before it had checked the backup's files](bugs/2027-01-08-restore-replaces-before-it-checks.md)
- [The searches of rules outgrew the heap](bugs/2027-01-08-searches-outgrew-the-heap.md)
- [A shifted row passed once a spreadsheet had padded all rows to its width](bugs/2027-01-08-shifted-row-padded-like-the-rest.md)
- [Sound rows were refused if a file was padded unevenly](bugs/2027-01-08-uneven-padding-refused.md)
- [A test assumed a revision's number](bugs/2027-01-08-test-assumed-a-revision-number.md)
- [A restore that was begun again left a node waiting for the abandoned cold folder](bugs/2027-01-08-abandoned-restores-links.md)
- [The tests' browser could miss a button](bugs/2027-01-08-browser-press-missed.md)
- [A comma in a time billed other advertisers](bugs/2027-01-08-comma-in-a-time.md)
- [A deletion on a hung cold disk stopped the watermark](bugs/2027-01-08-hung-deletion-stops-the-watermark.md)
- [`--retract` took a neighbour with a long or non-ASCII name for itself](bugs/2027-01-08-neighbour-with-a-long-name.md)
- [A read-only cold disk kept a ledger replica from starting](bugs/2027-01-08-read-only-cold-disk-stops-a-ledger.md)
- [`void --retract --verdict-id rule-N` withdrew that rule's own voids](bugs/2027-01-08-stem-withdraws-a-rules-voids.md)
- [A test looked back at a watermark that later clicks could share](bugs/2027-01-08-test-looked-back-at-a-shared-watermark.md)
- [A test's sick node held up its sound one](bugs/2027-01-08-test-nodes-shared-a-lock.md)
- [Tests let go of ports that they still needed](bugs/2027-01-08-tests-let-go-of-their-ports.md)
- [`--retract` overlooked a waiting void if its id had had a click before](bugs/2027-01-08-waiting-void-of-a-reused-id.md)
- [A new `cold.dir` moved nothing while a seal was late, or with a longer `retention.hot`](bugs/2027-01-08-new-cold-folder-moves-nothing.md)
- [A founder that 0.2.0 had replaced never started its replicas after the upgrade](bugs/2027-01-08-replaced-founder-waits-for-a-roster.md)
- [A move filled the disks to the last byte](bugs/2027-01-08-a-move-filled-the-disks.md)
- [A resume can keep a move that waits for room](bugs/2027-01-08-resume-keeps-a-waiting-move.md)
- [A copy does without a file that a stalled replica has yet to write](bugs/2027-01-08-copy-does-without-an-unwritten-file.md)
- [Three wrong values around verdict runs are not mended cleanly](bugs/2027-01-08-wrong-values-in-verdict-runs.md)
- [Appends queue for ever behind a slow read, in the simulation](bugs/2027-01-08-appends-behind-a-slow-read.md)
