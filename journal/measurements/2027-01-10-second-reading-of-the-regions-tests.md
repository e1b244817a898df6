# A second reading of the tests that changed with regions, routes and budgets

This is the check of a reader who wrote none of the changes. It covers every test that was modified between 8ddad141 and deb44000, and three new schedules that were changed after they had failed.
The restorations are its own, and nobody else has read them.

No existing fault test lost a seed, and none got a looser bound or timeout. Four tests checked less than before, and are restored.

| test | change | verdict |
|---|---|---|
| `CheckedIndex` | Read all ids ahead just before it checked them all | **Weaker, restored.** That check no longer met an id that was read ahead before a roll or a mend, or never. Now it does both |
| `SealingTest` | "Prepared exactly once" became "at least once" | **Weaker, restored.** The hint is now repeated by design, so its count is bounded from both sides |
| `RegionsTest` | Leads had to rest for only 15 s | **Weaker, restored** to 65 s, which passes. A move is first repeated after 30 s, so leads that go to and fro were not seen |
| `BadLinkSchedule` | Audits before the links heal, and not after | Stricter for the seals. But nothing looked at the healed cluster: **restored** |
| | Rest ignores a detour's cause | Right: the ends and the relay are still compared, and the cause is only shown |
| | Twice the time after the second set of cuts | It was four times at first. Still **weaker than the aim**: when links heal and others break at once, it shows 6 s for clicks and 10 s for counts, not 3 s and 5 s. The first set is held to the aim |
| `RegionsTest` | The real outbox | Right for a test of times: it is the product's default. The schedules of faults over distance keep the tiny one |
| | Leads are even only among a shard's holders | Only while a region is away, when no other node could take the lead |
| `HealedAudit` | Waits 3 s before its last checkpoint | As strict, and no bug: see below |
| The fault rig's proxy | Marks tunnels | As strict. `cut` still stops two nodes by any route, so the old faults are not gone round. The same holds in the simulation |
| `ItemLimitTest` | A node may have fewer connections | Unlimited in the old cases |
| `Readers` | Each read of counts is also made through a node | Stricter |
| `Faults` | Three schedules in ten also break links | Stricter. It has its own random streams |
| `LoneShard` | May skip the check of saved files | Only `InFlightPropertyTest`, which is new, does |
| `LedgerReplicaTest`, `OpenBatchesTest`, `RolesTest` | Other intervals, batches and roles | They are the new rules. A sender of 10,000 clicks a second to many nodes may now wait four lingers, not one |

## The day's part that came after the checkpoint

Without the wait, 3 of 200 seeds of `BadLinkSchedule` end with a `manifest-*.part` that no checkpoint names. Seed 72 was traced. The audit warms a replica, which starts from a checkpoint
in which the day is not yet closed. It closes the day in the background, 0.2 s after the audit's checkpoint. The part is derived from listings that this checkpoint still has, so nothing depends on it yet.
The wait hides no leak, since every file must still be named by the last checkpoint.

It is a time and not a condition, though. An idle replica that has warmed may close its day only when the next checkpoint is taken, and the one after that names the part. A seed that meets this would fail for no fault of the product.

## Last writes that stay unproven

`MissingRows` counts a dropped entry as committed only if a later one was logged once it was no longer in flight. The count is exact, and within one site it is the last write alone, as before.
The rows of up to 16 last writes are kept, and a resend sends them. But by themselves they raise no alarm, and without other evidence of a loss they are deleted after 48 h. That is past the promise: a majority's disks must have gone back unnoticed.
No test had lost a history with entries in flight. `ForkTest.alsoWithEntriesInFlight` now does.

## What the simulation found

`StoringReplicaTest` failed for a replica that copies more slowly than the files grow. Such a replica made its own checkpoints only once a single copy took over a minute. Here the first took 55 s, which reset that
clock, so it fell almost two minutes behind, with its log untrimmed. The minute now counts from when the last finished copy began. The test is unchanged.

Two more seeds met mistakes of the tests:

- **`RestoreTest`, seed 43.** A restored node's `disk.label` was damaged before the node had any log. It refused to start, and asked for its folder to be restored again. That is right, since nothing else says whose
  the checkpoints are. The schedule had no operator for it. Now one does what the error says, only on a node with damage, and the whole audit follows.
- **`FullStopTest`, seed 5.** The operator confirmed the time once, in the very millisecond in which all clocks had stepped by 8 hours. No heartbeat had told of that, so the node rightly answered `unavailable`.
