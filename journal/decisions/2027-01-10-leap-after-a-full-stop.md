# The leap after a full stop

**Problem.** After a full stop of over 5 minutes, live clicks got `retry` for 15 minutes at best (15 min 4 s on real nodes, after a stop of 8), and for a day at worst.
The cluster [read the time from its traffic](2027-01-09-time-after-an-outage.md), because nothing on the machines tells an outage from a wrong clock.
That took 613 lines in eight classes, hooks in the write path, the router and the heartbeats, and patches in four releases, and it still had four known issues.

The question was put wrongly. The cluster need not know whether a leap is true, if a false one costs little. A click is valid for 24 h, and may have come 6 h late. So a leap of 12 h
loses nothing, true or false, and only brings a cut early. **So the time leaps at once, by at most 12 h in a day, and beyond that an operator moves it.**

## Options

`experiments/clock_leap.py` runs each rule through 20,000 histories of up to five full stops of five nodes, with any majority returning, and clocks that are right or wrong on one, two or all.
The numbers are histories with that harm.

| rule | over 12 h in a day | late clicks lost | the same, after a false leap | other harm |
|---|---|---|---|---|
| Take the clocks, with no limit | 14,645 | 5,799 | 5,485 | Years move it: 3,153 |
| 12 h for each stop | 2,520 | 276 | 52 | |
| The same, and a longer stop moves 12 h | 11,281 | 3,693 | 643 | Years move it: 3,153 |
| An allowance that refills by 12 h a day | 1,026 | 0 | 2 | |
| 12 h in a day of cluster time, leaps included | 724 | 0 | 3 | |
| Each node counts only the leaps that it saw | 1,370 | 120 | 21 | |
| Any shard's quorum decides | 0 | 0 | 6 | A minority moves it: 612 |
| **Built:** 12 h in a day of running, and missed leaps count as recent | 0 | 0 | 2 | |

The two that are left were not expected. In both, a false leap was left standing for a day, and a true stop of 8 or 12 h followed. The time was then 19 or 20 h ahead of the sender.
No rule that believes a majority's clock can see that. The alert pages after two minutes if the clocks are set right meanwhile, and the manual names the limit.

The model was written after a first draft of the code, and changed nothing in it. `FullStopTest` and `BacklogTest` run the real `NodeClock` through the same cases.
The simulation's `FullStopTest` crashes loaded clusters, with true stops, false leaps and clocks that are years ahead, then strikes with all other faults, and audits every seal.

## Where the allowance lives

| option | why not, or why |
|---|---|
| In the control shard | Clicks would wait for its quorum. |
| A list of leaps in the heartbeat | 0.4.1 can't read it, so the fix would wait for `upgrade finish`, and a node of 0.4.1 between two majorities would drop the list. |
| Other meanings for the old fields | 0.4.1 merges and clamps them by its own rules. |
| Each node dates the rises of the sum of leaps, which heartbeats already carried for backups | No message changes. A node errs only toward waiting, and the best informed one decides. **Built.** |

The notes are in a new file, `clock.leaps`, which is written before the upgrade is finished. 0.4.1 never opens it, and leaps that are made after going back count as recent at the next upgrade.

## Smaller choices

- **A window of 10 minutes, and not one moment.** Machines may boot with the time at which they stopped. It also lets an upgraded node leap after a node of 0.4.1 has resumed first, and it closes that node's pull before its 15 minutes are over.
- **What an operator does.** If confirmations counted, each restart on the day after a long outage would need the operator again. If they renewed the allowance, a habitual one would allow 24 h past a backlog.
  So they do neither. Steps count until the last, or a restart would add up to 12 h to a step that the senders have yet to follow.
- **Confirming the present time stays possible** at any lag, unless a gap is open. Otherwise a clock that was a year behind would take 730 steps.
- **A `local` cluster** leaps 17.5 h a minute, the pull's old pace. One leap would lose a backlog that an `import` or the Kafka sink is already sending. A sender that begins minutes late now loses its oldest clicks to `too_old`, which the pull had waited for. That is a known issue.
- **Stops of under 5 minutes** have no rule of their own any more. With clocks that are days wrong, each now costs its length, where 0.4.1 made it up.

## What else a leap touches

| part | effect |
|---|---|
| Leases of files and boots, timeouts | None. They run on monotonic clocks. |
| Tokens | One expires when both the cluster time and most clocks say so. So it may expire early while the clocks are wrong. |
| Cuts and seals | A day that the leap passes seals at once, and its backlog is billed as prior-period lines. |
| Voids that wait for a click | They lose up to 12 h of their 24. |
| A restore | A snapshot of up to 12 h leaps when the gap is accepted, or after 15 minutes as before. The first draft leapt at `found`, and so rejected clicks that the lost cluster had confirmed 23 h late. An older one is moved in steps, as before. |
| Backups | Stops of under 5 minutes now add to the sum of leaps. The snapshot before a leap stays only if they add up to over 5 minutes. |

## On real nodes

`experiments/full_stop.py` loads three nodes of 0.4.1, upgrades them in turn, takes one back and forth, and stops them all by their clocks.
After an hour that passed the day's cut, live clicks were confirmed 4.6 and 6.8 s after a node's first answer, in two runs on four busy cores. That was before `upgrade finish`.
A second stop, of 40 h, took three steps and a confirmation. All 182,100 clicks of the second run were billed to the micro, with no rejection and no adjustment. The first run ended at the seals, where the script asked for a wrong day.
With two nodes still on 0.4.1 at the stop (`--mixed`), it took 5.6 s, and all 181,100 clicks were billed.

Two reproductions of earlier bugs waited for the pull: an `import` of three days' backlog, and the replay of late clicks after a restore. With an operator who takes the steps that `clock` names, neither loses a click.
