# Journal

One page for each design decision: the problem, the options with their figures, the choice, and the wrong guesses. Pages record
what was known when they were written, and many figures are from a busy machine. [The manual](../README.md#documentation)
describes the product as it is. "The trials" are small programs that timed single options before the design was fixed.

| part | pages |
|---|---|
| The whole | [The main job, and why it needs a cluster](main-job.md) · [What research on revisions taught us](revisions-research.md) |
| Taking clicks | [The gateway](gateway.md) · [The beat](beat.md) · [Background work gives way](2027-01-06-giving-way.md) · [Parsers and binary batches](parsers.md) · [A leaner gateway, and overload](2027-01-06-lean-gateway.md) · [Reading files without guessing](2027-01-06-reading-files.md) · [Tokens](tokens.md) · [Revocations that last](2027-01-06-revocation.md) · [Routing a retry to its first copy](dedupe-routing.md) · [The id index](id-index.md) · [False duplicates](2027-01-06-false-duplicates.md) · [Mending for every reader](2027-01-06-mending.md) |
| Counting | [Salting hot ads](salting.md) · [Watermarks](watermarks.md) · [Ledger storage](ledger-storage.md) · [Rounds and borrowing](ledger-rounds.md) · [Dashboard reads](dashboard-reads.md) · [Budgets and fair shares](budgets.md) · [Checking the ledger's own work](ledger-checks.md) · [One wrong value anywhere](2027-01-06-wrong-values.md) · [Reviewing the mends](2027-01-06-review-of-mending.md) · [Verdicts](verdicts.md) · [Fraud rules](fraud-rules.md) · [Finding a verdict's click](2027-01-06-finding-a-click.md) · [Verdicts that take a cluster down](2027-01-06-bounded-verdicts.md) |
| Billing | [The archive](archive.md) · [Old folders](2027-01-06-old-folders.md) · [A shard at five years](2027-01-06-aged.md) · [One copy of the rows](one-copy.md) · [The recount](recount.md) · [Sealing](sealing.md) · [Checking the archive](2027-01-06-checked-archive.md) · [The recount's limits](2027-01-06-recount-limits.md) · [Cheap old voids](2027-01-06-old-voids.md) · [What the seal vouches for](2027-01-06-seal-format-2.md) · [Exports](2027-01-06-exports.md) · [Finding a revision's clicks](explaining.md) · [The console](console.md) |
| Staying up | [A Raft core of our own](consensus.md) · [The replication library that it replaced](replication-library.md) · [A log of our own](raft-log.md) · [Disk identity](disk-identity.md) · [Cluster time](2027-01-06-cluster-time.md) · [Changing the nodes](membership.md) · [Backup](backup.md) · [A backup as one moment](2027-01-06-backup-moment.md) · [A nightly backup after five years](2027-01-06-old-backups.md) · [Retention](retention.md) · [Scrubbing and moving five years of files](2027-01-06-scrubbing.md) · [Sharing a cold folder](2027-01-06-cold-folder.md) · [Following the deployment guide](deployment.md) · [A node without /tmp](2027-01-06-native-libraries.md) |
| Changing | [The layout](2027-01-06-layout.md) · [Named formats](2027-01-06-named-formats.md) · [Logged rolls](2027-01-06-logged-rolls.md) · [Upgrades without a stop](2027-01-06-rolling-upgrades.md) |
| Checking | [The simulation](simulation.md) · [Checking the Raft core](2027-01-06-consensus-checks.md) · [Mutation testing](2027-01-06-mutation-testing.md) · [The fault tests](fault-tests.md) · [The load generator and the client](load-generator.md) |
| Speed | [The baseline](baseline.md) · [Step by step](speed.md) · [The click path](click-path-speed.md) · [The leader decides](leader-decides.md) · [Id lookups](2027-01-06-id-lookups.md) · [Parquet a page at a time](2027-01-06-parquet-pages.md) · [Sums, verdicts and the ledger's passes](2027-01-06-sums.md) · [The JVM](jvm.md) · [Scale](scale.md) · [The figures of 0.2.0](release-0.2.0-figures.md) |

[experiments/](experiments/) has the scripts behind some of the figures, and designs that were built and lost. None of it is part
of the build.

## Bugs

One page for each bug: who found it, how it showed, its cause, the fix or what was tried, and its test.

- [The revoked admin token worked on a node without `seen-tokens`](2027-01-07-admin-without-its-file.md)
- [A node served from a folder that was restored for another cluster](2027-01-07-another-clusters-restore.md)
- [The manual's audit SQL mixed the shards' positions](2027-01-07-audit-sql-across-shards.md)
- [The pull made a backlog too old (K9)](2027-01-07-backlog-lost-to-the-pull.md)
- [A backup claimed to be complete into the future (K5)](2027-01-07-backup-claims-the-future.md)
- [`explain` said of an invoiced click that it was never counted](2027-01-07-billed-click-told-as-uncounted.md)
- [A rule's range split a burst](2027-01-07-burst-split-by-range.md)
- [A replica gave up on a carried file in silence (L6)](2027-01-07-carried-file-given-up.md)
- [A node that no client could reach said nothing (K68)](2027-01-07-certificate-unusable.md)
- [A node whose clock was years off was shut out by TLS (K38)](2027-01-07-clock-years-off.md)
- [A node without its cold files said that it was healthy (K3)](2027-01-07-cold-disk-not-refilled.md)
- [Links into a cold disk that was away were deleted (K4, L9)](2027-01-07-cold-links-dropped.md)
- [Reads of a hung cold share ended everyone's dashboards (K33)](2027-01-07-cold-reads-stop-dashboards.md)
- [A cold share that hung during a move stopped all sealing (K32)](2027-01-07-cold-share-stops-sealing.md)
- [A node that missed a confirmation undid it (K36)](2027-01-07-confirmation-undone.md)
- [The console showed false figures and states, or acted on another click (K67)](2027-01-07-console-says-what-is-false.md)
- [What the fixes cost](2027-01-07-cost-of-the-fixes.md)
- [The clock of the machine that ran `init` became the stamps (K8)](2027-01-07-created-in-the-future.md)
- [A cut download passed for whole behind nginx (K18)](2027-01-07-cut-downloads.md)
- [One damaged `.snapshot` failed every later backup (K46)](2027-01-07-damaged-snapshot.md)
- [A day moved into the bare mount point of a cold disk that was away](2027-01-07-day-moves-under-the-mount.md)
- [A new leader counted the dead (K2)](2027-01-07-dead-voters-counted.md)
- [The API's description was wrong, and `local up` returned too early](2027-01-07-description-and-local-up.md)
- [A download made its own health check late, and was restarted for ever](2027-01-07-download-restarted-for-ever.md)
- [Sound nodes ran out of heap while another rebuilt (K42)](2027-01-07-entries-fill-the-heap.md)
- [The manual's senders believed a proxy (K19, M10)](2027-01-07-examples-believed-a-proxy.md)
- [`export` asked one damaged replica seven times](2027-01-07-export-from-one-replica.md)
- [Four ways in which one seal could stop a shard, or itself](2027-01-07-failures-of-one-seal.md)
- [A click that 0.2.0 had reinstated raised a false mend](2027-01-07-false-mend-after-upgrade.md)
- [The feed gave a cursor that no node took back (K45)](2027-01-07-feed-cursor-too-long.md)
- [`feed` gave entries twice after a crash and a rotation (K58)](2027-01-07-feed-rotated-after-a-crash.md)
- [Forms of file that were misread (K66, and a lead on times)](2027-01-07-file-forms.md)
- [A sealed day's conflicts waited for one stale replica](2027-01-07-findings-from-a-stale-replica.md)
- [The fraud role read invoices through `/v1/explain`](2027-01-07-fraud-reads-invoice.md)
- [`gap` named none of the days that a leap had invoiced (K21)](2027-01-07-gap-after-a-leap.md)
- [On a German machine, an unreadable log was never replaced (K51)](2027-01-07-german-disk-error.md)
- [`import` was silent for ten minutes when TLS failed (a lead)](2027-01-07-import-silent-on-tls.md)
- [An interim answer shifted every later outcome (K20)](2027-01-07-interim-answers.md)
- [A large request's verdicts were judged out of order (K17)](2027-01-07-large-request-order.md)
- [Two leads on the cluster time](2027-01-07-leads-on-time.md)
- [The limit of 100,000 tokens (S8)](2027-01-07-limit-of-tokens.md)
- [Voiding a listing voided the honest clicks that a bot had replayed](2027-01-07-listed-duplicates.md)
- [An entry's causes ended nodes](2027-01-07-long-causes.md)
- [Full requests with long ids end a small node (open)](2027-01-07-long-ids-end-a-small-node.md)
- [One file that was lost everywhere kept a new replica from starting (K11)](2027-01-07-lost-file-blocks-rebuild.md)
- [A machine that is put back erases confirmed clicks (open)](2027-01-07-machine-put-back.md)
- [A row whose id was an unfilled macro became the header](2027-01-07-macro-row-as-header.md)
- [Errors in the manual on files and operations (M5, M6, M11 to M20, M22)](2027-01-07-manual-errors-on-files-and-operations.md)
- [Unfinished heads ended a node](2027-01-07-many-headers.md)
- [32 rules that applied at once ended a small node](2027-01-07-many-rules-at-once.md)
- [A mend replaced a right history with a wrong one](2027-01-07-mends-of-right-histories.md)
- [From seven nodes on, a minority stopped shards (K71)](2027-01-07-minority-of-seven.md)
- [A replica that moved kept its cold archive on the data disk (K35)](2027-01-07-moved-replica-keeps-cold-files-hot.md)
- [A reinstatement and a void share one entry (open)](2027-01-07-netted-verdicts.md)
- [A new `cold.dir` freed nothing, and a runbook left out where a file is (two parts of K70)](2027-01-07-new-cold-dir-moves-nothing.md)
- [A new cluster took an old one's files beside the configuration (K39)](2027-01-07-old-node-files.md)
- [Many old voids of unknown ids were never confirmed](2027-01-07-old-voids-never-confirmed.md)
- [Clients with no token failed every token's downloads](2027-01-07-open-routes-take-the-room.md)
- [The upgrade from 0.2.0 outvoted sound replicas](2027-01-07-outvoted-by-the-upgrade.md)
- [A path was taken for SQL's names, and a full disk was known only in English](2027-01-07-paths-and-errors-in-sql.md)
- [Behind a proxy for each node, one stopped node failed a third of all commands](2027-01-07-proxy-without-its-node.md)
- [Raw clicks were readable by every user of the machine](2027-01-07-public-backup.md)
- [A field `received_at` switched off the checks of ids](2027-01-07-received-at-skipped-id-checks.md)
- [A recount on a hung disk was awaited for ever](2027-01-07-recount-that-stands-still.md)
- [A refused `nodes remove` removed a node](2027-01-07-refused-remove.md)
- [A repair at a start was told to nobody (K61)](2027-01-07-repair-at-start-is-silent.md)
- [A repeat withdraws the void that its first sending gave (open for the API)](2027-01-07-repeat-retracts-its-own-void.md)
- [`nodes replace` returned before the machine held anything (K6)](2027-01-07-replace-returned-early.md)
- [A source with U+FFFD was stored, but the commands refused it](2027-01-07-replacement-character.md)
- [`retract_if_found` was stored with no void there (K56)](2027-01-07-request-equals-its-items.md)
- [`disk.reserve` was overrun when another replica was down (K12, M2)](2027-01-07-reserve-overrun.md)
- [Nodes were restored from different snapshots of one number](2027-01-07-restore-from-two-folders.md)
- [`restore --dir` could not be repeated (K47)](2027-01-07-restore-repeats.md)
- [A restore revived revoked tokens in silence (S3)](2027-01-07-restore-revives-tokens.md)
- [`void --retract` left the clicks of a mended file void](2027-01-07-retracting-a-mended-file.md)
- [A retraction withdrew another file's voids (K75, M4)](2027-01-07-retraction-by-bare-name.md)
- [A few retried clicks pulled the cluster into the future (K10)](2027-01-07-retried-clicks-pull.md)
- [The review of finished rules ended each control leader in turn](2027-01-07-reviews-end-every-leader.md)
- [A revoked token still acted](2027-01-07-revoked-token-acts.md)
- [The runbook named the wrong cure for a recount with no room](2027-01-07-room-for-a-recount.md)
- [The rows of one id raced each other (K16)](2027-01-07-rows-of-one-id-race.md)
- [`void` by rule hung at a silent node, and its request came back later](2027-01-07-rule-at-a-silent-node.md)
- [A rule on a source that keeps sending never caught up](2027-01-07-rule-never-catches-up.md)
- [Four rules within the limits ended each control leader in turn](2027-01-07-rules-end-every-leader.md)
- [Sealing starved on a busy machine](2027-01-07-seal-on-a-busy-machine.md)
- [A second process was let onto a serving node's data](2027-01-07-second-process.md)
- [A short stop counted as a long one after a lag (K37)](2027-01-07-short-stop-after-a-lag.md)
- [With one name for several nodes, a silent first address failed every command (K50)](2027-01-07-silent-address.md)
- [A silent connection was never replaced (K26)](2027-01-07-silent-connections.md)
- [`import` made no headway on a slow link (K48)](2027-01-07-slow-uplink.md)
- [`status` said healthy while a node stored nothing (K28)](2027-01-07-stale-follower-healthy.md)
- [One stale ledger replica stopped all sealing on four nodes](2027-01-07-stale-ledger-replica.md)
- [A node that missed a change of the nodes (K7)](2027-01-07-stale-roster.md)
- [A start before the restore ended the new cluster](2027-01-07-start-before-restore.md)
- [`status` blamed the clock of a node that was only starting (K62)](2027-01-07-starting-clock-blamed.md)
- [The story of a reused id was about an older click](2027-01-07-story-of-an-older-click.md)
- [A leader whose disk hung in a read kept its lead (K27)](2027-01-07-stuck-leader.md)
- [Two texts with one hash stopped all sealing](2027-01-07-texts-with-one-hash.md)
- [Two emptied disks of three leave an intact survivor unused (open)](2027-01-07-two-emptied-disks.md)
- [Just after its 62nd day, a voided click was told as not void](2027-01-07-void-click-told-as-billable.md)
- [A void stopped waiting at the leap that let its click in (K63)](2027-01-07-void-lost-at-a-leap.md)
- [`--dir` used the admin token though `$CLICKLEDGER_TOKEN` was set (part of K70)](2027-01-07-which-token.md)
- [`writeTimeout` didn't bound a write that waited for a connection (K49)](2027-01-07-write-timeout.md)
- [A wrong value that is copied before it is compared (open)](2027-01-07-wrong-state-that-spreads.md)
- [A later header was taken for data](2027-01-07-later-header-taken-for-data.md)
