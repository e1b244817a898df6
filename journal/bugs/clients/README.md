# Bugs: files, clients and commands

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
