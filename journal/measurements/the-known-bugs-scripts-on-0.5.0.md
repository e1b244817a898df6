# The scripts of the known bugs, run on 0.5.0

**No script showed a new bug. Eight of 182 gave no verdict or were not run:** K35, K140, and two each of K130, K138 and K139.

They ran once on 9f200278, up to eight at a time on four cores, at a load of up to 190 on the machine's 32. Most JVMs had `-XX:TieredStopAtLevel=1`. No control was run.
Those of K14, K30, K34, K41, K42, K80, K81, K94, K98, K102, K134, K135, K136 and K143 then ran on a4553cce, the release's code, unchanged and with all cores to share. **All passed.** The tables are of the first run.

| scripts | result |
|---|---|
| 150 | Passed as they are. Among them are K147 to K152, and so the cut link |
| 8 | Passed in [changed copies](#changed-copies) |
| 1 | K145's `small_file_faults.py` shows its one fault, as on 0.4.1: `void --retract` leaves a void whose past time was corrected. The known issues have it |
| 7 | [Failed without a verdict](#without-a-verdict) |
| 16 | Not run, or cut short for lack of time: K14, K34, K41, K42, K80, K81, K98, K102, K134, K138 and K140, and the later scripts of K135, K136 and K143 |

## Changed copies

| bug | the script as it is | the copy |
|---|---|---|
| K7 | Fails, and **fails alike on 0.4.1.** The returning node does learn of the new one, which was the bug. But since ef5edc99, which came after [the last run](the-known-bugs-scripts-on-0.4.1.md), a node that missed a change of replicas [waits](../../docs/internals/forks.md#the-rules) in a bare majority | Runs the `nodes trust` that `status` names. A click was confirmed 1.3 s later |
| K9 | Not run: it waits for traffic to pull the cluster time, which is deleted | An operator takes [the manual's steps](../../docs/time.md#after-a-long-stop) whenever the counts stand still. All 8,640 clicks of three days were counted. `import` ran out of time once, and its repeat called 1,460 stored rows too old |
| K110 | Its replay stood at click 1,000 for the same reason, and was ended | The same steps, with the gap accepted after the replay. None of 21,000 clicks was rejected |
| K111, two scripts | Not run | The same operator, who had only to confirm the present time. Both counted all 4,800 clicks |
| K83 | Its mock answers in JSON, and `feed` now asks for columns | The first page comes from a real node. `feed` waited through the 521s |
| K22 | Both twins were refused, but the restarted nodes were not healthy within 120 s | Allowed 400 s, to trace that. It took 62 s, in which a node used 18 s of CPU. So the first run was probably starved |
| K162 | Its load did not end within 900 s, with a third of a core for the node | Longer limits, and eight recount threads, since four cores never showed the bug. The day sealed, 644 s after the script began |

## Without a verdict

| bug | what happened |
|---|---|
| K94 `--seal` | A day with 6 million attempts of one id, a retracted void and a backfilled row **was not sealed within 300 s.** No node ended, which was the bug. Seven other scripts shared its cores. It passed in the second run, so it was probably starved. Its other three ways passed |
| K30 | `recount_stays_on_hung_node.py` never saw its node make a scratch folder for a recount, so it planted no fault. That was not traced, and it passed in the second run. The bug's other script passed |
| K35 | It expects all 16 days once the new replica has a checkpoint, but [recent days now come first](../decisions/recent-days-first.md). Whether the old days then pile up on the data disk was not shown another way |
| K130, two scripts | syslog-ng was not installed. Fluent Bit's passed, by the size of the answer |
| K139, two scripts | They need 0.3.0 beside this release, which is no longer supported. With 0.4.1 in its place, their node did not get ready |

## The bugs without a script

Nothing was run for these here. The journal has each one's fix and measurement.

| bug | state |
|---|---|
| K153 | [Fixed](../decisions/verify-at-any-size.md): `verify` passed 500 million attempts in its default memory |
| K154 | Fixed for [a backfill](../decisions/backfill-at-real-size.md), but for one [open case](../bugs/replicas/2027-01-10-open-at-real-sizes.md). [A preview](../decisions/previews-at-real-size.md) no longer gives up, and misses its target of speed |
| K155 | [Fixed](../bugs/replicas/2027-01-10-archive-encoded-twice.md) |
| K156 | See [distance](../decisions/distance.md). Far clients are still [starved in an overload](../bugs/replicas/2027-01-10-open-at-real-sizes.md) |
| K157 | [Partly fixed](../decisions/fair-tokens.md): the modest token is no longer refused, but its p99 is 0.3 to 0.6 s |
| K158 | [Fixed](../decisions/tickets-for-repeats.md): no first attempt was called a duplicate, against 260 to 1,297 before |
| K159, K160, K161 | Fixed: [sums](../decisions/sums-in-generated-clients.md), [pages](../decisions/one-fault-one-page.md), [the console](../bugs/voids/2027-01-10-console-misleads-a-new-user.md) |
