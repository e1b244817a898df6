# A new machine voted with the disk that a moved node had left

**Found by** the independent check of reboots and bad blocks, made by a model. [The fix for moves](../lost-history/2027-01-09-k90-earlier-host-proved-an-old-copy.md) had suspected it. The manual said that such a loss takes `nodes trust`.

**The promise.** An old disk neither votes nor answers until it has caught up.

**How it showed.** Node 2 moved from host X to host Y, and both others proved it. Node 3's machine was then replaced by one that could not reach Y. That joined through node 1, and stopped.
Nodes 1 and 2 confirmed 100 clicks. With node 1 away, node 2 started on X within 5 minutes, from the folders that it had left there, and served with node 3.
Of 200 confirmed clicks 100 were counted. Node 1 set the others aside when it returned.

It showed in three runs of three that got so far. In a fourth the new machine never got ready, probably because node 2 kept a lead. With the link whole, the two waited for node 1 and all 200 were counted, in one run.

**Cause.** `Doubt.joinIfKnown` makes sure once that every quorum has a node with a mark of the new run. A voter that joined later got marks only from the moved node itself, in `Vouching.attest`.

And a node said that it held a mark before it had stored it, so a crash could take the mark back.

**Fix.**

- A node's answer to an attestation passes on its marks of the shard's voters. Voters ask each other every second, and a log that has yet to vote asks every node.
- A newcomer's application lists the marks that it has synced. The leader admits it only if they show each voter's latest run that the leader knows, its own too.
- A node returns a mark of a log's current run only once it has synced one. Until then it returns none, so Raft messages don't wait for that sync.

The first two are format 4, behind `PASSED_MARKS`. The third changes no format. 0.4.0 looks marks up by a node's id, so it never meets those that were passed on.

| option | why it lost |
|---|---|
| Only the leader hands its marks over, once | Of five voters, the leader may be the one that never heard the run. And removing two voters can leave a quorum with no mark, with no newcomer at all |
| A mark that is passed on fills only an empty slot | A node may hold a mark from before the move |
| It replaces any lower mark | It comes without the log's runs. An old disk that had written more elsewhere would erase the mark that refuses it. `aMarkThatWasPassedOnNeverReplacesOneThatWasShown` fails with one slot |
| The moved node stops until each new voter has heard it | It would have to remember who has, across restarts, or a killed process would wait for a node that is down |

Only the third was run.

**Cost.** Each second's answers carry a mark of each other voter. A new run costs each other node a sync of its marks, and a rebooted log asks once more, 50 ms later.
A node that can't sync its configuration folder doesn't count toward proving another, and doesn't become a voter. None of this was timed.

**Left open,** by the code, and [since fixed](../lost-history/2027-01-10-undone-move.md).

- Before `upgrade finish` no marks are passed on, so the bug stays until then.
- A change of voters that is decided while the mark is still on its way to the leader leaves a voter without it, until that one next asks, within a second.
  A loss then needs it to be cut off within that second, as well as all of the above.

**Tests.** `PutBackTest.aNewMachineKnowsOfAMoveThatItNeverSaw` failed with each of 50 seeds on three nodes before the fix. With the gate shut it fails in all 12 schedules, on three nodes and on five.
`PeerMarksTest` and `RaftMemberTest.aNewcomerThatHasCaughtUpVotesOnlyOnceItKnowsTheVoters` have each rule alone, and a test failed for each rule that was taken out.
On real nodes the check's script now counted all 200, with the cut and without it, in one run each: nodes 2 and 3 waited for node 1. The script is deleted.
Three real nodes also went from 0.4.0 to this release once, with one going back, and with data folders emptied before and after `upgrade finish`. All 800 clicks were counted.
