# A click shard hands part of its ids to a new one

[Growing in one plan](growing-in-one-plan.md) supersedes how children are chosen, placed and warmed.

## The problem

The number of shards was fixed when a cluster was created. Grown from three nodes to nine under load, a cluster still had three click leaders. Starting with many shards is no cure: on three nodes at 25,000 attempts/s,
64 shards took 2.9 to 3.1 cores where three took 0.7 to 0.8, and 21 times the syncs. And clusters that exist would gain nothing.

## The options

Only the chosen one was built. The sizes were estimates.

| option | lines | why not |
|---|---|---|
| Many cheap shards, with a shared log | 5,500 | It rewrites the log and disk identity, keeps a ceiling, and leaves an existing cluster with three shards |
| Split in place: one entry ends the parent, and each replica starts two children | 6,500 | A replica that replays the entry makes a voter that has forgotten its votes. Ended shards must still deliver and be recounted. The children start on the old, full nodes |
| New, empty shards at a day's cut | 5,500 | A retry crosses the cut for a day and a void for 60, so they must inherit after all |
| **Hand-over:** the parent goes on, and gives part of its range to a group that was founded beforehand | 5,400 | Chosen. No shard ever ends, stored lists only gain an element, and nothing is rewritten |

[The hand-over](../../docs/internals/hand-over.md) has the rules.

## What each rule is for

A [model](../experiments/split_model.py) came first. With the full rules it has no violation in all 5,049,619 states of seven small cases, or in 30,000 schedules of a larger one. Each of these 25 simpler rules fails in it.
Each is also planted in the real code, by `HandOverTest` or by `RecountPropertyTest`, in a scripted history that passes without it.

| simpler rule | what happens |
|---|---|
| Check the range when a request arrives | The fence passes an admitted click. The parent stores it, and its retry counts again in the child |
| Take the range back after a timeout | Two shards own an id. In the real code the hand-over never ends |
| Call a plan off in the control shard alone | A delayed fence applies, and the ids have no owner |
| Seed from any replica's checkpoint | It lacks the last click |
| Keep the seed only in the fence's checkpoint | The next replaces it, and the ids are never served again |
| Open when one replica has the files | That disk is lost after the release |
| Inherit only the horizon | A void of an older click finds nothing |
| Inherit no verdicts | A void waits in the parent, and the child bills its click |
| Start empty at a cut | A retry across the cut counts again |
| The child stamps by its own clock | It stores a click behind a watermark that was shown |
| The child's positions start at 0 | An id's rows are out of order |
| The child copies the outbox | Undelivered batches arrive under two sources |
| Add the source with its first batch | The parent's ticks move the watermark past the child's clicks |
| Take the child's batches before the fence's | A void overtakes its click, and a total is negative |
| The fence shares a stamp with rows | Both recounts count them. The real recount refuses such an archive |
| Recount without the inherited rows; or count them | A retry counts as a click; or all count twice |
| Each shard reports all its unmatched voids | Both report one. Only the real recount's test shows it, since the simulation's stand-in reports none |
| The sealer trusts its map; or starts no round during a hand-over | It misses the child, and adjusts right entries away |
| A search names no range | The parent skips the moved rows, and the child starts behind them |
| A rule starts in the child at the fence; or at 0 | It misses rows; or counts them twice |
| Back up the shards of the map; or every group | Some ids have no owner in the snapshot; or two |

## Where the code differs from the first design

None of these changes a rule that the model has.

| first design | built | why |
|---|---|---|
| A write names the range for which it was cut | Every id is checked when its entry is applied | That check existed, and trusts no sender |
| The entry that logs the map copies each rule's positions | A rule's leader extends them when it first uses the new map | The parent refuses the old map's searches, so the positions can't pass the fence meanwhile. No entry spans two concerns |
| A birth holds a digest of the seed | It has the stamp, position and batch | Replicas merge verdict runs at their own pace, so their seeds differ |
| | A fence's stamp is at least the last birth's | Otherwise shard 5 could be born before a cut and shard 4 after it, and a seal lists shards by number |
| Mends are refused for moved ids | Both shards mend all ids of their histories | The recount's digests cover the whole archive. A child that checked only its own rows would keep a wrong inherited decision |
| An export holds an inherited row once | Each shard's folder is whole | Carried files are fixed by the seal, and two shards' recounts would have had to agree on who carries a row. The manual's SQL takes a repeated row for a duplicate, which a property test shows |
| Drop inherited days after 190 days, and have repairs ask the storer | Drop them after 260 | That covers the rebuilding of a verdict run, so only a locator's last day has no replay |

## What the real code added to the model

- **A lost log of a later shard.** A node looked for its shards in the first map and in its folders. With an empty data disk it had no replica of the child, so it could not answer for the lost log, and a rebooted peer stayed in doubt for ever. One of the first 80 aimed schedules found it. The marks name such a shard now.
- **Founders that were set aside.** All nodes met read errors between the logging of the founders and their being told. An empty log doesn't know that it is a voter's, so none came back, and the cluster could never have grown again. One of 500 schedules found it. A node now looks for the founder's log when it is told.
- **Damage among inherited files** stopped an opening child once for each file. It reads them all through after the first.
- **Pruning a backup** failed on a snapshot from before a birth.
- **Steps answered from memory.** The first version answered a repeated fence or release without logging it. A deposed leader would then say "called off" or "released" wrongly. This was found by reading.
- **Founding in memory** was the first idea: draw an incarnation, and create the log only once the voters are logged. A restart of most nodes between the two would have left a group that can never vote. So the empty log comes first.
- **Faults at random seldom meet a hand-over.** 60 schedules finished 15 amid their faults. Most now start their faults at the first fence, and strike at each step.
- **A planted bug healed itself.** After "open on one copy", the wiped node replayed the parent's short log, and so wrote the lost file again. The script now keeps that node away.

After those fixes, 600 new schedules of `GrowthTest`, with 547 fences amid their faults, and 75 restores of growing clusters kept every invariant. Real nodes were also taken 270 days past a hand-over.
The children deleted the old days, and the exports and lists of findings still came out right. That takes minutes, so only the simulation repeats it.

## The pause

One run, before inherited files were linked. Three primed nodes shared six cores of a 32-core virtual machine, whose other cores and disk were busy. Under 250,000 attempts/s of the default traffic they grew from three click shards to six in 22 s.

| | |
|---|---|
| From each fence to the child's logged opening | 666, 276 and 185 ms |
| Confirmation over the 45 s around it: p50, p99, longest | 11, 434 and 970 ms |
| Requests sent again; totals | None; exact in 300 advertisers |

Nearly every request of 100 clicks has one in the moving range, so its whole answer waits. The shards held a minute's ids, so this says nothing of the fingerprints of a full day.
