# Bugs: seals and audits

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
