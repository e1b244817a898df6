# The checks of release 0.3.0

All ran on one machine. Models that had not written the code wrote the records' and upgrades' checkers.

| check | commit | result |
|---|---|---|
| 100,080 new schedules of consensus, from seed 13,000,000 | 0c23afdc | All pass. Logs, elections, recovery and claims have not changed since |
| `WrongStateTest`, 3,840 runs from seed 0 and as many from 60,000 | 08f3e360 | All pass |
| A record of five nodes at 250,000 attempts a second, with kills, pauses, cuts, sick disks, a replacement, a seal and a restore | 8395a08a | 37 million attempts, no violation. 120 writes had no answer within 5 s, all on a paused, dead or starting node |
| Another, by another checker, with up to two faults at once on shared cores | e6fa8e59 | 39 million attempts, 237,000 a second sent and 204,000 confirmed, no violation. 637 writes had no answer as their node was ended. 7 creations of tokens took their documented 10 s |
| Upgrades of loaded, killed clusters from 62b83da (there, back and for good) and c03bed4, with restores and exports | e6fa8e59 | Pass, with no replica outvoted |
| `viral-ad`, `idle-and-storm`, and `dedupe-state` with a wiped node, at 250,000 a second on shared cores | 8e1dfa74 | Exact. The replay of 200 million ids fell behind, with a p99 of 45 s |

**Runs that failed.**

- On busier cores both records had writes that took over 5 s, up to 7.9 s in the second. Most were on nodes that were not yet ready, and 16 on a node with no fault. The second checker then got an excuse for nodes that are not ready, which the run above did not need.
- One upgrade from c03bed4 told of four mended files. The checker had looked for links in the wrong folders, and so deleted the old cold folder too early. With that put right it passed.
- The scripts of K71's zones and of K72 still exit with 1. The first expects `init` to accept a layout that it now refuses. The second [reads only the first day](../bugs/lost-history/2027-01-07-machine-put-back.md).
