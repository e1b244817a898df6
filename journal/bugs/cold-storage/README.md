# Bugs: cold storage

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
