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
| Speed | [The baseline](baseline.md) · [Step by step](speed.md) · [The click path](click-path-speed.md) · [The leader decides](leader-decides.md) · [Id lookups](2027-01-06-id-lookups.md) · [Parquet a page at a time](2027-01-06-parquet-pages.md) · [Sums, verdicts and the ledger's passes](2027-01-06-sums.md) · [The JVM](jvm.md) · [Scale](scale.md) |

[experiments/](experiments/) has the scripts behind some of the figures, and designs that were built and lost. None of it is part
of the build.
