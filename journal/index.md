# All decisions and measurements

## The whole

- [One fault sends one page](decisions/one-fault-one-page.md)
- [The main job, and why it needs a cluster](decisions/main-job.md)
- [What research on revisions taught us](decisions/revisions-research.md)
- [The packages of a click shard, and one name for each class](decisions/packages-and-names.md)
- [The size of the source against 0.3.0](measurements/source-size.md)

## Taking clicks

- [Fair shares for tokens](decisions/fair-tokens.md)
- [Sums in generated clients](decisions/sums-in-generated-clients.md)
- [The gateway](decisions/gateway.md)
- [Packed clicks](decisions/packed-wire.md)
- [Small senders](decisions/small-senders.md)
- [The beat](decisions/beat.md)
- [Several entries in flight](decisions/entries-in-flight.md)
- [A shard knows a node's repeat by its ticket](decisions/tickets-for-repeats.md)
- [Background work gives way](decisions/2027-01-06-giving-way.md)
- [Parsers and binary batches](decisions/parsers.md)
- [A leaner gateway, and overload](decisions/2027-01-06-lean-gateway.md)
- [Reading files without guessing](decisions/2027-01-06-reading-files.md)
- [Tokens](decisions/tokens.md)
- [Revocations that last](decisions/2027-01-06-revocation.md)
- [Routing a retry to its first copy](decisions/dedupe-routing.md)
- [The id index](decisions/id-index.md)
- [False duplicates](decisions/2027-01-06-false-duplicates.md)
- [Mending for every reader](decisions/2027-01-06-mending.md)
- [CSV: named dialects, and one rule for padding](decisions/csv-dialects-and-padding.md)
- [No request drops a field in silence](decisions/no-field-is-dropped.md)
- [An unknown field is declared](decisions/never-guess-a-field.md)
- [Pipelined requests with no token have a budget](decisions/pipelined-requests.md)
- [The Kafka sink commits what is confirmed](decisions/the-kafka-sink-commits-what-is-confirmed.md)
- [A restore suspends the backup's tokens](decisions/tokens-after-a-restore.md)
- [Columns](decisions/2027-01-08-columns.md)
- [Admission](decisions/admission.md)
- [Loops are locks](decisions/loops-are-locks.md)
- [The routing client](decisions/routing-client.md)
- [The id table on huge pages](decisions/table-on-huge-pages.md)
- [Log shippers, the warehouse and sign-in](decisions/shippers-warehouse-and-sign-in.md)

## Counting

- [Spend, pacing and dashboard reads](measurements/2027-01-10-spend-pacing-and-reads.md)
- [A void costs the same at any age](decisions/old-histories.md)
- [Salting hot ads](decisions/salting.md)
- [Watermarks](decisions/watermarks.md)
- [Ledger storage](decisions/ledger-storage.md)
- [Rounds and borrowing](decisions/ledger-rounds.md)
- [Dashboard reads](decisions/dashboard-reads.md)
- [A read in one round trip](decisions/witnessed-reads.md)
- [Budgets and fair shares](decisions/budgets.md)
- [Checking the ledger's own work](decisions/ledger-checks.md)
- [One wrong value anywhere](decisions/2027-01-06-wrong-values.md)
- [Reviewing the mends](decisions/2027-01-06-review-of-mending.md)
- [Verdicts](decisions/verdicts.md)
- [Fraud rules](decisions/fraud-rules.md)
- [Finding a verdict's click](decisions/2027-01-06-finding-a-click.md)
- [Verdicts that take a cluster down](decisions/2027-01-06-bounded-verdicts.md)
- [A retraction reports what is left](decisions/a-retraction-reports-what-is-left.md)
- [A file looks up its voids in batches](decisions/a-file-looks-up-its-voids.md)
- [A search belongs to the void, and not to its request](decisions/void-searches.md)
- [Listings of raw clicks stay within their room](decisions/listing-budget.md)
- [Replicas are compared by one rule](decisions/comparing-replicas.md)
- [Spend is a compacted log in the leader's memory](decisions/spend.md)
- [How often the ledger publishes](decisions/publish-interval.md)

## Billing

- [Bulk data as columns](decisions/bulk-data-as-columns.md)
- [The export of clicks](decisions/export-of-clicks.md)
- [A rule's preview at real size](decisions/previews-at-real-size.md)
- [Budgets cap the bill at the seal](decisions/campaign-budgets.md)
- [A bug of DuckDB must not stop a seal](decisions/engine-bugs.md)
- [`verify` in bounded memory, and the check after a seal](decisions/verify-at-any-size.md)
- [The archive](decisions/archive.md)
- [Old folders](decisions/2027-01-06-old-folders.md)
- [A shard at five years](measurements/2027-01-06-aged.md)
- [One copy of the rows](decisions/one-copy.md)
- [The recount](decisions/recount.md)
- [Recounting as the files land](decisions/recount-as-files-land.md)
- [Sealing](decisions/sealing.md)
- [Checking the archive](decisions/2027-01-06-checked-archive.md)
- [The recount's limits](decisions/2027-01-06-recount-limits.md)
- [Cheap old voids](decisions/2027-01-06-old-voids.md)
- [What the seal vouches for](decisions/2027-01-06-seal-format-2.md)
- [Exports](decisions/2027-01-06-exports.md)
- [Finding a revision's clicks](decisions/explaining.md)
- [The console](decisions/console.md)
- [A redraw keeps presses and the focus, and five smaller faults of the console](decisions/console-redraws.md)
- [Credits](decisions/credits.md)
- [A cheaper seal](decisions/cheaper-seal.md)
- [Sums by source](decisions/sums-by-source.md)
- [Backfill](decisions/backfill.md)
- [A backfill at real size](decisions/backfill-at-real-size.md)
- [Reading files on all cores](decisions/reading-files-on-all-cores.md)
- [A grown cluster recounts side by side](decisions/recounts-side-by-side.md)
- [Statements and the journal](decisions/month-end.md)
- [Open days, other calendars, and changes after a seal](decisions/open-days-and-later-changes.md)

## Staying up

- [Nodes keep 64 days, also with buckets](decisions/three-days-on-the-nodes.md)
- [A new replica takes the recent days first](decisions/recent-days-first.md)
- [A lost machine is made good with no operator](decisions/healing.md)
- [A detour is no overload](decisions/a-detour-is-no-overload.md)
- [Routes round a bad link](decisions/routes-round-a-bad-link.md)
- [A Raft core of our own](decisions/consensus.md)
- [The replication library that it replaced](decisions/replication-library.md)
- [A log of our own](decisions/raft-log.md)
- [Disk identity](decisions/disk-identity.md)
- [Cluster time](decisions/2027-01-06-cluster-time.md)
- [The leap after a full stop](decisions/2027-01-10-leap-after-a-full-stop.md)
- [Changing the nodes](decisions/membership.md)
- [Backup](decisions/backup.md)
- [A backup as one moment](decisions/2027-01-06-backup-moment.md)
- [A nightly backup after five years](decisions/2027-01-06-old-backups.md)
- [Retention](decisions/retention.md)
- [Scrubbing and moving five years of files](decisions/2027-01-06-scrubbing.md)
- [Sharing a cold folder](decisions/2027-01-06-cold-folder.md)
- [Following the deployment guide](decisions/deployment.md)
- [A node without /tmp](decisions/2027-01-06-native-libraries.md)
- [Preventing forks](decisions/preventing-forks.md)
- [Rows of a lost history are set aside, and an operator sends them again](decisions/set-aside.md)
- [Founding is a command that the admin folder remembers](decisions/founding-is-a-command.md)
- [A replica's life is a state machine](decisions/replica-life.md)
- [One owner for a replica's files](decisions/file-set.md)
- [Backups read their old files, and a restore goes on without one](decisions/scrubbing-backups.md)
- [Recycled logs](decisions/recycled-logs.md)
- [Slow nodes](decisions/slow-nodes.md)
- [Distance, and where leads go](decisions/distance.md)
- [Backups in a bucket](decisions/backups-in-a-bucket.md)
- [Old days in two buckets](decisions/offloading.md)
- [A longer beat and packed threads did not cure the cost of a light load](decisions/one-beat-and-packed-threads.md)
- [Reads that took seconds beside a slow node](decisions/reads-under-way.md)
- [A slow or dead machine: each target and its figure](measurements/slow-and-dead-machines-targets.md)
- [The rate of copies follows what is free](decisions/rate-of-copies.md)
- [Restarts, replacements and a day's ids](measurements/restarts-and-replacements.md)

## Changing

- [The layout](decisions/2027-01-06-layout.md)
- [Named formats](decisions/2027-01-06-named-formats.md)
- [Logged rolls](decisions/2027-01-06-logged-rolls.md)
- [Upgrades without a stop](decisions/2027-01-06-rolling-upgrades.md)
- [Format version 1 is read, and never served](decisions/format-1-is-only-read.md)
- [So are versions 2 and 3](decisions/old-formats-need-a-stop.md)
- [The map of shards is data](decisions/shard-map.md)
- [The hand-over](decisions/hand-over.md)
- [Growing in one plan](decisions/growing-in-one-plan.md)
- [Where a hand-over's pause went](decisions/a-shorter-pause.md)
- [Growing to thirty machines, against its targets](measurements/growing-to-thirty.md)
- [A node's state apart from its configuration, and containers](decisions/containers.md)
- [Tokens that expire, and certificates that change while nodes serve](decisions/expiry-and-renewal.md)

## Checking

- [The check of every promise of 0.5.0](measurements/check-of-0.5.0.md)
- [A check of healing and of recent days first](measurements/check-of-healing-and-recent-days.md)
- [The check of files, maps and columns](measurements/2027-01-10-check-of-files-maps-and-columns.md)
- [The check over three regions](measurements/2027-01-10-check-over-three-regions.md)
- [The check of budgets and the quick recount](measurements/2027-01-10-check-of-budgets-and-the-quick-recount.md)
- [A second reading of the tests of regions](measurements/2027-01-10-second-reading-of-the-regions-tests.md)
- [A second reading of the last changes of 0.5.0](measurements/second-reading-of-the-release.md)
- [The check of saved tables, tickets and leaps](measurements/2027-01-10-check-of-tables-tickets-and-leaps.md)
- [A second reading of the new defaults](measurements/2027-01-10-second-reading-of-the-new-defaults.md)
- [Tests that a newcomer can run](decisions/2027-01-10-tests-for-a-newcomer.md)
- [The promises, checked after the fork rules](measurements/checks-after-the-fork-rules.md)
- [The simulation](decisions/simulation.md)
- [Checking the Raft core](decisions/2027-01-06-consensus-checks.md)
- [Mutation testing](measurements/2027-01-06-mutation-testing.md)
- [The fault tests](decisions/fault-tests.md)
- [The load generator and the client](decisions/load-generator.md)
- [CI in ten minutes](decisions/parallel-ci.md)
- [Duties and hand-overs](measurements/checks-of-duties-and-hand-overs.md)
- [Slow nodes and routing](measurements/2027-01-08-slow-nodes-and-routing.md)
- [Faults on one machine](measurements/2027-01-09-faults-on-one-machine.md)
- [The checks of release 0.3.0](measurements/2027-01-08-checks-of-the-release.md)
- [The check of every promise for release 0.4.0](measurements/2027-01-09-check-of-every-promise.md)
- [0.4.0 opens what earlier releases stored, and its README works as written](measurements/2027-01-09-stored-data-and-first-steps.md)
- [Runs of `RemoteCheck` on separate machines](measurements/remote-checks.md)
- [0.5.0 opens what the five earlier releases stored, and its README works](measurements/check-of-stored-data-0.5.0.md)
- [Power loss on separate machines](measurements/power-loss.md)
- [The check of every promise, repeated](measurements/2027-01-09-check-repeated.md)
- [Cheaper simulation and unit tests](decisions/cheaper-simulation.md)
- [CI on a slow machine](decisions/ci-on-a-slow-machine.md)

## The fixes of 0.4.1

- [Six admitted limits that have no fix](decisions/2027-01-09-limits-with-no-fix.md)
- [Time after an outage or a restore](decisions/2027-01-09-time-after-an-outage.md)
- [A click whose cost may be in another currency is rejected](decisions/a-clicks-other-currency.md)
- [What counts as a second opinion, and what the promises must assume](decisions/a-second-opinion.md)
- [Bounding a backfill's work](decisions/bounded-backfill.md)
- [A permission names what it is for](decisions/permissions-name-their-use.md)
- [A resend replays each id, and stores it only where two replays agree](decisions/resend-by-replay.md)
- [What bounds each log entry and message](decisions/sizes-of-entries-and-messages.md)
- [The independent check of the fixes for money, backups and time after a restore](measurements/2027-01-09-check-of-money-backups-and-gaps.md)
- [The check of resends, backups and upgrades](measurements/2027-01-09-check-of-resends-backups-and-upgrades.md)
- [The check of the core, with stopped growths and lost history](measurements/2027-01-09-check-of-the-core.md)
- [The independent check of the fixes for clients and connectors](measurements/2027-01-09-check-of-the-fixes-for-clients.md)
- [The check of the fixes for lost history, tokens and verdicts](measurements/2027-01-09-check-of-the-fixes-for-lost-history.md)
- [Clients' histories beside backups, offloading and growth](measurements/2027-01-09-histories-with-buckets.md)
- [The check of the fixes for backfills and the fence](measurements/check-of-backfill-and-fence-fixes.md)
- [The check of backups amid moves of the lead, hung starts and full configuration disks](measurements/check-of-backups-amid-moves-of-the-lead.md)
- [The fixes for logs, cursors, backups and bounded reads hold, but for one quiet shard](measurements/check-of-disks-and-backups-0.4.1.md)
- [An independent check of the disks and the operator's tools](measurements/check-of-disks-and-operator-tools.md)
- [The check of entry ids, large writes and a backup's wait](measurements/check-of-entry-ids-and-large-writes.md)
- [The check of every promise on 0.4.1, and of the marks that are passed on](measurements/check-of-every-promise-and-passed-marks.md)
- [The check of notes and unanswered credits](measurements/check-of-notes-and-unanswered-credits.md)
- [The check of the fixes for stale permissions](measurements/check-of-permission-fixes.md)
- [The check of clients behind proxies, and of Kafka with several brokers](measurements/check-of-proxies-and-several-brokers.md)
- [The check of reboots and bad blocks](measurements/check-of-reboots-and-bad-blocks.md)
- [0.4.1 opens what the four earlier releases stored](measurements/check-of-stored-data-0.4.1.md)
- [An independent check of the resend with bounded memory](measurements/check-of-the-bounded-resend.md)
- [The check of the tests that changed since 0.4.0](measurements/check-of-the-changed-tests.md)
- [The closing run, and a check of every promise on 0.4.1](measurements/check-of-the-closing-run.md)
- [The check of the console, scores and currencies](measurements/check-of-the-console-scores-and-currencies.md)
- [The check of the last fixes](measurements/check-of-the-last-fixes.md)
- [The check of the last leads](measurements/check-of-the-last-leads.md)
- [An independent check of the resend that stores no retry](measurements/check-of-the-last-resend.md)
- [The check of the README and users' files](measurements/check-of-the-readme-and-users-files.md)
- [An independent check of the resend by replay](measurements/check-of-the-resend-by-replay.md)
- [A restore after 30 h bills every click and credit once](measurements/check-of-the-restore-drill.md)
- [An independent check of the slower catch-up](measurements/check-of-the-slower-catch-up.md)
- [An independent check of the upgrade from 0.4.0, and of the runbooks](measurements/check-of-the-upgrade-and-runbooks.md)
- [The independent check of the fixes to time, searches and offloading](measurements/check-of-time-searches-and-manifests.md)
- [The independent check of users' tools](measurements/check-of-users-tools.md)
- [The independent check of the fixes for voids, rules and senders](measurements/check-of-voids-rules-and-senders.md)
- [What the fixes of 0.4.1 cost the click path](measurements/cost-of-the-0.4.1-fixes.md)
- [0.4.0 against its targets](measurements/release-0.4.0-targets.md)
- [The newest snapshot's age at the peak](measurements/snapshot-age-at-the-peak.md)
- [The scripts of the known bugs, run on 0.4.1](measurements/the-known-bugs-scripts-on-0.4.1.md)
- [The scripts of the known bugs, run on 0.5.0](measurements/the-known-bugs-scripts-on-0.5.0.md)
- [The independent check of commands and connectors](measurements/check-of-commands-and-connectors.md)
- [The check of the operator's tools in pairs](measurements/check-of-operator-tools-in-pairs.md)
- [The check of restores under load, and of unmatched verdicts](measurements/check-of-restores-under-load-and-unmatched-verdicts.md)
- [An independent check of the resend's later comparison](measurements/check-of-the-later-comparison.md)
- [The independent check of the fix for rotten objects](measurements/check-of-the-rotten-object-fix.md)
- [The independent check of the fixes to tokens and input](measurements/check-of-token-and-input-fixes.md)
- [An independent check of restarts, undone moves and lost disks](measurements/check-of-homecomings-and-lost-disks.md)
- [The catch-up amid faults](measurements/the-catch-up-amid-faults.md)

## Speed

- [The figures of release 0.5.0](measurements/release-0.5.0-figures.md)
- [Figures that have left the manual](measurements/figures-that-left-the-manual.md)
- [0.5.0 against the design's targets](measurements/release-0.5.0-targets.md)
- [Thirty machines, with the packed wire and the quick recount](measurements/thirty-machines-0.5.0.md)
- [The seal and the jobs at two sizes, against their targets](measurements/jobs-at-two-sizes.md)
- [What holds counts and clicks up around a cut](decisions/around-a-cut.md)
- [The start of a command](decisions/start-of-a-command.md)
- [The click path of 0.5.0: three small changes, and what stands in the way](decisions/click-path-of-0.5.0.md)
- [Five machines in three regions](measurements/three-regions.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [The click path of 0.4.1, and ClickHouse at its top](measurements/click-path-of-0.4.1.md)
- [The click path after tickets and streams](measurements/click-path-after-streams.md)
- [Large files are copied as streams](decisions/streamed-copies.md)
- [A longer beat near saturation](decisions/longer-beat-near-saturation.md)
- [What feeds an overload](decisions/what-feeds-an-overload.md)
- [A sweep of voids reads each page once](decisions/cheap-voids.md)
- [Writing each click once does not pay](decisions/write-each-click-once.md)
- [The baseline](measurements/baseline.md)
- [Step by step](measurements/speed.md)
- [The click path](decisions/click-path-speed.md)
- [The leader decides](decisions/leader-decides.md)
- [Id lookups](decisions/2027-01-06-id-lookups.md)
- [Parquet a page at a time](decisions/2027-01-06-parquet-pages.md)
- [Sums, verdicts and the ledger's passes](decisions/2027-01-06-sums.md)
- [The JVM](decisions/jvm.md)
- [Scale](measurements/scale.md)
- [The figures of 0.2.0](measurements/release-0.2.0-figures.md)
- [Replicas that only store](decisions/storing-replicas.md)
- [The table of ids, aside and saved](decisions/table-of-ids-aside.md)
- [The disk's roofline](measurements/disk-roofline.md)
- [Where the CPU goes](decisions/where-the-cpu-goes.md)
- [After the new loops](measurements/after-the-new-loops.md)
- [What makes the tail](decisions/what-makes-the-tail.md)
- [Light load](decisions/light-load.md)
- [Writes and compilers](decisions/fewer-writes-less-compiling.md)
- [Separate machines](measurements/separate-machines.md)
- [Why ten cores don't take four million attempts a second](decisions/why-not-four-million.md)
- [Old voids and five years, on format version 1](measurements/old-voids-and-five-years.md)
- [Release 0.2.0 on separate machines](measurements/release-0.2.0-machines.md)
- [The figures of release 0.4.0, against its targets](measurements/release-0.4.0-figures.md)
- [Release 0.4.0 on five and thirty machines](measurements/release-0.4.0-machines.md)
- [What an idle node spends](decisions/idle-nodes.md)
- [Refused batches stay away longer](decisions/longer-retry-after.md)
- [Quiet heartbeats would save no packet](decisions/quiet-heartbeats.md)
- [Release 0.4.0: other traffic, many ids and single clicks](measurements/release-0.4.0-other-cases.md)
- [Spend and backups at the peak](measurements/spend-and-backups-at-the-peak.md)
