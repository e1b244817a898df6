# How each lead ended

The independent checks of 62b83da, made by a model, listed what they suspected and had no time to show. A row with only a link rests on that entry, and nothing was run again for it.
The runs that are told here were made on a busy machine.

| lead | end | evidence |
|---|---|---|
| A new replica votes before it holds the carried files | fixed | It still votes, but no holder is removed until it serves. In the simulation only. [carried-file-given-up](2027-01-07-carried-file-given-up.md) |
| A failed save of the roster is never retried | fixed | [stale-roster](../membership/2027-01-07-stale-roster.md) |
| A round of adjustments passes 16 MiB | fixed | [failures-of-one-seal](../seals/2027-01-07-failures-of-one-seal.md) |
| Two right recounts disagree on rows of zero | fixed | [failures-of-one-seal](../seals/2027-01-07-failures-of-one-seal.md) |
| An exception in `Invoicer` or a merge ends the ledger shard | fixed | [failures-of-one-seal](../seals/2027-01-07-failures-of-one-seal.md) |
| `BatchSender` retries a permanent refusal in silence | not shown | By reading it still would. The ledger has two such refusals: an unknown click shard, and a batch of over 12 MiB. A batch closes when a part has 4 MiB, and `OpenBatchTest`, which checks the bound, was run. No way to provoke either was found, and nothing was changed. |
| A peer's answer of 32 KiB loses its timeout | fixed | [silent-connections](2027-01-07-silent-connections.md) |
| A silent shard costs other shards' requests | fixed | Shown on four real nodes, before and after. It needs no overload. The first 2 s of a silence can still cost them. [silent-shard-passes-for-busy](2027-01-07-silent-shard-passes-for-busy.md) |
| A stale replica answers 404 for an archive file | fixed | [export-from-one-replica](../seals/2027-01-07-export-from-one-replica.md) |
| `export` waits for minutes while a ledger shard has no leader | shown, unchanged | With two of three real nodes killed, it said nothing for 306 s, and then exited 1 with "control-0 has no leader in reach". It repeats each read for 5 minutes, and so rides out an outage. A ledger shard alone without a leader was not run; its reads have the same limit. By reading, a file that no replica can send may take that long for each of seven tries. |
| Two texts with one hash make `verify` fail | fixed | `verify` shares the mended code. [texts-with-one-hash](../seals/2027-01-07-texts-with-one-hash.md) |
| One id with a long history gets others reported as mended | fixed | [mends-of-right-histories](../lost-history/2027-01-07-mends-of-right-histories.md) |
| Concurrent requests pass the limit of 100 waiting voids | fixed | Shown on three real nodes, before and after. [waiting-voids-at-once](../voids/2027-01-07-waiting-voids-at-once.md) |
| Four rules with a limit void nothing in 180 s at 1g | not shown | The check's script was run once at 1g. After 108 s each rule had voided all 960,000 clicks, and no node had ended. The rules' memory has changed since the lead: [rules-end-every-leader](../voids/2027-01-07-rules-end-every-leader.md) |
| Twelve verdict requests of 16 MB hardly progress at 512m | not shown | Run once on three real nodes, with 10,000 voids a request, of which about a sixth was padding. Each was repeated a second after a 429 or 503. All were confirmed within 35 s, after 7 to 11 tries, and no node ended. |
| A restore needs all cold files on the data disk | open | Shown by a test that is marked as a known issue. No fix was tried. [restore-needs-room-for-cold-files](../backups/2027-01-07-restore-needs-room-for-cold-files.md) |
| A snapshot lacked part of a request from before its printed time | not shown | No attempt was made to repeat it. If the cluster time ran ahead, as the check guessed, it is fixed: [backup-claims-the-future](../backups/2027-01-07-backup-claims-the-future.md). That cause was never measured. |
| `Database` knows a full disk by its English text | fixed | [paths-and-errors-in-sql](2027-01-07-paths-and-errors-in-sql.md) |
| The systemd unit doesn't wait for other disks | fixed | Checked with `systemd-analyze`; no machine was booted. [unit-and-other-disks](../upgrades/2027-01-07-unit-and-other-disks.md) |
| An upgrade overwrites `ReadWritePaths` | fixed | The paths go in a drop-in. An edited unit must be moved there by hand, once. [unit-and-other-disks](../upgrades/2027-01-07-unit-and-other-disks.md) |
| `nodes wait` keeps a removed node's URL | fixed | [refused-remove](../membership/2027-01-07-refused-remove.md) |
| `import` is silent with an untrusted certificate | fixed | [import-silent-on-tls](../access/2027-01-07-import-silent-on-tls.md) |
| An advertiser sees file names and rule numbers in `verdict_id` | true, unchanged | By reading; not run. The manual withholds only `reason` and `author`. Hiding the id would change an answer that advertisers' programs may use, and `--verdict-id` replaces a file's name. [fraud-reads-invoice](../access/2027-01-07-fraud-reads-invoice.md) |
| The audit line of a rule's retraction lacks the rule | fixed | Shown on real nodes by its test. [audit-line-of-a-retraction](../access/2027-01-07-audit-line-of-a-retraction.md) |
| `explain` says "no invoice for it yet" of a sealed day | fixed | `Explanation` now says that the day is sealed. That was read; a void and a retraction that cancel were not run again. [billed-click-told-as-uncounted](../seals/2027-01-07-billed-click-told-as-uncounted.md) |
| Refusals of nanoseconds or `1.78048E+12` don't name the cause | fixed | [file-forms](2027-01-07-file-forms.md) |
| The pull ends a day after the first attempt | fixed | `ClockCatchUpTest.pullingGoesOnWhileALagIsLeft` was run again. [backlog-lost-to-the-pull](../time/2027-01-07-backlog-lost-to-the-pull.md) |
| Two nodes of five can confirm a time | fixed | In unit tests only. [leads-on-time](../time/2027-01-07-leads-on-time.md) |
| With every `clock` file lost, `backup` misses the leap | fixed | [leads-on-time](../time/2027-01-07-leads-on-time.md), [lost-clock-files](../time/2027-01-07-lost-clock-files.md) |
