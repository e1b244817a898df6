# The rate of copies follows what is free

**Problem.** A node caught up at a fixed 256 MiB/s. That is over twice what a link of 1 Gbit/s carries, and a tenth of what 25 Gbit/s do. And it took all files from the replica with the newest checkpoint, which is often the leader.
[The design](../../docs/internals/health.md#the-rate-of-copies) steers the rate by the probes that find slow nodes.

## Options

None of the losers was built.

| option | why, or why not |
|---|---|
| **The receiver watches round trips, disks and waits for a core** | The probes carry all three already, so no message changes |
| The source paces what it gives | It can't tell a catch-up from the copy of a new file, which must keep up with the clicks |
| Go by the time that commits take | Only leaders know it, and a receiver would also give way to slow shards that it doesn't touch |
| Low priorities for the threads, the disk and the packets | Only the first works on most virtual machines |

## What failed

At first one late time lowered the rate, and the usual time was the lowest ever seen. On shared hosts one of a dozen times is often late, and a node copied 51 MiB/s, hardly above the least.
A time must now be late twice in a row, and the usual one is a mean. It then copied 71 to 76, though under a lighter load.

## What is known

In `CopyRateTest`'s model, the rate settles at 75 to 100% of what a link, a disk or the cores have free. With no queue it reaches 2 GiB/s in 8 s.

[On five busy machines](../measurements/restarts-and-replacements.md#replacing-two-nodes) it copied 30% less than the fixed rate did, and the p99s were too noisy to compare. It has not run on idle machines or a capped link.
The choice of the source was not timed alone.

## Limits

- One shard's copy did not pass about 190 MiB/s there, even where more was allowed. It takes one file at a time, with 3 MB under way. The tunnelled network may also have been the limit.
- Each receiver takes at least 48 MiB/s, so several can fill one source's link. `copy.rate` can be set lower.
- A queue that outlasts a minute or two at the least rate comes to count as usual.
- Until an upgrade from 0.3.0 is finished there are no probes, so a node goes only by its own disk and cores.
