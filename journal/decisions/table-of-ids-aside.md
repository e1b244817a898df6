# The table of ids is built aside, and saved

## The problem

Failures cost more as a shard's day filled. On five machines with 470 to 627 million ids in a shard, counts stood still for 36 to 45 s when computing replicas were lost, and a restart of all took 31 to 39 s.

`FingerprintTable`'s constructor read every locator and inserted every id, on one thread, before the replica applied anything. A follower doesn't use the table, yet counts waited for it.
A study on six shared cores, with 285 million ids, found this:

| part | seconds |
|---|---|
| Building the table | 7.7 to 9.6: 30 ns an id, and over 80% of the warming |
| Three nodes at once; from a cold disk | 8.5 to 10.4; 15 to 16 |
| The floor: reading its 1.14 GB, cached; from disk | 0.4, 1.1; 2.2, 2.3, 2.3, 8.7 |

After three of four kills, the node that returned built its table, dropped it 3 s later because enough others computed, and built it again when its lead came home.

## The options

| option | evidence | taken? |
|---|---|---|
| Build it aside while the follower applies | In the study's patch, warming took 0.5 s. But the lead then moved there, and clicks stopped for 4.1 s | Yes, with a duty to which no lead moves |
| Several threads | Two took 5.0 s for 8 | Yes: the cores but one, in steps of 1/256 so that sums get their turns |
| Save it whole every few segments | Counts stood still for 2.0 s in place of 9.6, and a whole restart took 16 s for 30. It writes gigabytes at once | As stripes, each by itself |
| Storing replicas keep a table current | 93 to 132 ns an id and 2.6 GB, [measured earlier](storing-replicas.md). It gives back much of what storing saves | No |
| Lead from the locators meanwhile | A new id costs a read in each of 500 segments | No |
| Say "unfit to lead" while building, which 0.4.1 would understand | From the code: a follower must be fit for 15 s before a lead moves to it, and may store again by then | No. Until an upgrade is finished a replica says "warming" for longer |

**A lookup that comes early finishes the build.** So correctness rests on no duty and no heartbeat. A follower looks ids up only if a roll lies between an entry's lookup and its place in the log.
That was meant to be once a day, at the cut. But a checkpoint that a returning node asked for rolled the segment under the next entry too, which is just when a follower builds. It is now logged between writes.
A cut during a build still holds that follower for the rest of the build. Asking the locators would take 500 reads for each id of the entry.

**A saved stripe must never let a duplicate through.** [The model](../experiments/saved-table/leads_to.py) brings a table of any history to any other, with mended and restored locators.
By the whole rule, 86,590 tables were taken and none missed an id. Without the clause on the first segment 10,949 did, without that on the end 7,855, and without equal locators 4.7 million.
Three things lie outside the model:

- A table that went wrong in memory, or was saved by other code. A restart used to cure that. So each part must find the ids of its last segment, and a mend or a dispute makes the files useless.
- A wrong locator with the right checksum. Its replacement deletes the files.
- A file torn between two versions passes checksums by block. So each section's checksum covers all before it.

**Bytes.** A stripe that is saved once it lacks a share *f* of its ids costs 4.3 / *f* bytes an id. No useful *f* is cheap beside the 250 bytes that an attempt writes over three nodes: an eighth is 35 bytes, on two of them.
But the disk limits only a busy shard. So saving takes 16 MB/s below 200,000 rows a second, and 1 MB/s above. These are derived, not measured. A shard that is always busier than that keeps little of use, and builds.

## Measured

A quiet 32-core machine with one disk. 0.4.1 filled one shard with 503 million ids, and a copy was upgraded. The two clusters then met the same faults **at the same time** and not in turn, each on 16 cores: four for each node and
four for the generator, at 100,000 attempts/s. Nodes were primed, and the files were in the page cache. [The scripts](../experiments/saved-table/compare.sh) ran three rounds. Times are the longest gaps that a probe saw, in seconds.

| fault | | 0.4.1 | now | aim |
|---|---|---|---|---|
| The leader is killed | clicks | 1.0, 0.8, 0.5 | 0.6, 0.6, 0.4 | 1 |
| | counts | 19.3, 14.5, 15.4 | **1.6, 2.2, 1.7** | 5 |
| | it is ready again | 25.0, 21.1, 16.5 | 10.4, 9.5, 7.5 | |
| All restart in turn | clicks | 0.2, 0.2, 0.2 | 0.2, 0.5, 0.5 | 1 |
| | counts | 13.2, 10.7, 10.8 | **1.9, 1.8, 1.8** | 5 |
| | the generator's p99, ms | 31, 21, 13 | 20, 57, 27 | |
| | each is ready again | 14.9 to 20.1 | 5.9 to 12.0 | |
| All are killed | clicks | 15.3, 15.8, 19.5 | **8.8, 8.1, 7.7** | 12 |
| | counts | 17.5, 16.5, 20.2 | 9.8, 8.3, 8.0 | |

Every run was exact. After each fault 5,335 ids from all over the fill were sent again, and all were duplicates. This machine builds about twice as fast as the five on which the problem was seen.
Five replicas, a cold disk and a killed follower were not timed. A rolling restart now passes leads to nodes that have run for only seconds, which may be why two of its gaps are longer.

What each change gains, from the nodes' logs:

| change | |
|---|---|
| Aside | Warming took 0.1 to 0.3 s, with or without saved stripes. This is all of the gain in counts |
| Three threads | With nothing saved, all three nodes had their tables after 6.8 to 8.1 s |
| Saved | With all stripes, after 2.6 to 4.6 s. About 4 s more go by before a node's replicas open |

Loading is still several times the floor. It was not profiled; each byte is copied twice, into memory that was never touched, by a JVM that has just started.

0.4.1 started on a folder with saved stripes before `upgrade finish`, deleted them, and found all 2,445 duplicates, with 45 million ids.

### What it costs

`IdIndexBenchmark` ran the parent commit and this change in turn, on four cores of a busy machine. At 30 million ids an attempt took 533, 545 and 421 ns before, and 422, 480 and 424 after. That leaves out the saving.

For that, three nodes on those four cores held about 70 million ids and took 50,000 attempts/s. Before every other run their saved stripes were deleted, so that they saved throughout.

| | p99, ms | CPU an attempt, µs |
|---|---|---|
| Nothing to save | 15, 20, 33 | 14.0, 13.7, 13.1 |
| Saving | 48, 19, 15 | 14.1, 15.5, 13.4 |

The noise is larger than any difference. A whole saved table took about 4 bytes an id. Its stripes were a seventh of those at 500 million ids. A cluster's top rate has not been compared.

## What went wrong on the way

- Three tests of wrongly loaded stripes passed with the checks taken out. A part that had been saved with room to grow looked too large on loading, and was built again at once.
  That hid the planted faults, and wasted the load. A loaded part is now not shrunk until the replica can lead. The runs above are from before that.
- The simulation's wrapper of replicas didn't pass `canLead` on, so the first tests of the new duty saw none.
- Looking at one stripe a second, a restarted node took minutes to reach those that it lacked. It now looks at 16.
