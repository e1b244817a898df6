# Offloading under faults: two ways to lose a file, and two smaller bugs

Offloading deletes the replicas' copies, and had only been tested by its author. We read it for ways to lose a file, and then ran three real nodes
against two MinIO servers on loopback, once before the fixes and once after.

The cluster had 24 days of clicks, old voids, conflicts and credits, a `cold.dir`, and a shard that was added on day 10. Its counts, entries, invoices, conflicts,
sums by source, seals and three exports were noted before any offload. After each trial a sample was compared, and an export was verified.
The build had `runPublishes` at 8 in place of 100,000, so that ledger runs were offloaded too.

## The bugs

| bug | found by | fix |
|---|---|---|
| **An emptied bucket passed for full.** A restored rehearsal on the same prefix saw it first, marked it, and filled in the days of its own snapshot. The real cluster was then healthy with 133 of its 299 archive files in that bucket, until its next scrub, up to 30 days later. A restored cluster would have believed a half-filled bucket too | Reading, then the real cluster | Each mark has a random id, which the fact records. Another id means a new fill. The same trial ended with 303 of 303 |
| **A replica could delete the last sound copy.** It asked only for receipts and sizes. If it was away during the offload and both objects were altered meanwhile, it deleted its file, even one that the scrub had named as lost | Reading | It reads one copy through first. A file that is bad in both is added to the fact's lost ones, so the leader uploads the replica's at once |
| **The runbook's repair was ignored.** A file that was put back from an old backup had no receipt, if whatever removed the objects had removed those too | Reading | The receipt is made again from an object that has the right CRC, and the hash that its key names |
| **Three recent reads needed the buckets.** The feed's `since` and a click's explanation searched all publishes by halving, so they began in the middle of history. A period's entries opened every run for earlier revisions. With both buckets hung, the feed and the entries got 503 for the present day | The real cluster | The search first tries the two runs around 62 days back. The entries open only runs that share minutes with the period's |

The first fix of the search tried only the first run that begins within 62 days. The real cluster failed again, since the answer was that run's first publish, and
the halving then went over all older ones. A small cluster's runs span weeks.

Reading both copies before each deletion was weighed and left out: every replica would pay for traffic from the far region, and one sound copy can mend the other.

## What held

| trial | result |
|---|---|
| 17 kills during the move from `cold.dir`: the control leader, another node, all nodes, either bucket, and one emptied disk | It went on each time. Where we compared them, in the first run, the cold folders had no file without a link, except on an emptied node |
| The first bucket down, or hung | Old days were read and exported from the other, and `status` failed |
| Both hung | Clicks, voids, credits and recent counts went on, and two hand-overs ended. Old counts got 503 after 4 s |
| One bit flipped in an archive file, and all runs zeroed, in the first bucket | Right answers, and the copies were mended |
| Growth from three shards to five, and a fourth node, after offloading | The same answers |
| A backup into an earlier folder and into a bucket; a restore of the second on the same prefix | The same answers |

## Five years against 400 days

The target was a node's disk and rebuild within 1.5 times. [One run](../../measurements/figures-that-left-the-manual.md#five-years) gave 1.05 times the files and 0.77 times the rebuild, but 3.3 times the bytes.
The rebuild copied 130 to 230 small files a second on a busy disk, so its ratio is mostly noise. The bytes miss the target as measured: the scenario's recent files are tiny, while its manifests
have their full size. By the sizing formula, the 570 MB would be added to about 1 TB. Full-size invoices, which also stay, were not measured.

## Left open

A shard that has logged under 32 MiB since an offloaded day still has that day in its log, and a new replica replays it. With both buckets hung, such a rebuild
waited until they were back. A child's new replica also missed an inherited file three times, copied a checkpoint after 3 s, and reported a mend.
The cure is for a leader to drop the log of offloaded days. A shard with real traffic passes 32 MiB within a day.

A bucket that loses objects but keeps its mark is still found only by a read or the scrub.
