# A move that was undone within 5 minutes lost confirmed clicks

**Found by** the independent review of replication, and by [the check of reboots](../replicas/2027-01-10-new-machine-never-heard-of-a-move.md), both made by a model. The last case was found while fixing the others.

**How it showed.** A node moved from host X to host Y, and helped to confirm clicks. It then started on X again, from the folders and [boot marks](2027-01-09-k90-earlier-host-proved-an-old-copy.md) that it had left there, and made a quorum with nodes that lacked those clicks.

| case | why nobody refused X |
|---|---|
| Y got `nodes trust` | No quorum had heard of Y |
| The voters changed within a second of the move, or before `upgrade finish` | The new voter had not heard of Y |
| Of five voters, X reached only the one that had not heard of Y | A third, which knew of Y but lacked the clicks, voted with them. It never spoke to X |

**Cause.** A boot mark proved a log at once. The rule on Y puts a node that knows better into every quorum of *Y's* voters, but X neither had to ask that node nor to keep to those voters.

**Fix.**

- A log with an earlier process's boot mark takes part only once a quorum of its own voters has vouched for it (`Homecoming`). That meets the nodes that Y relied on, and one that holds any change of voters since.
  If the voters have changed by more than one newcomer, or too few have stayed, it is proven as after a reboot. It uses the messages that 0.4.0 knows, so it holds before `upgrade finish`.
- A node takes no word for 5 minutes after its data folder came to a new boot folder (`Arrival`). By then X's lease is over. X can't tell this case from a plain restart, so only time can close it.

| option | why it lost |
|---|---|
| Doubt at every start | With one node of three away, killing a process would stop the cluster |
| Y always waits 5 minutes, or changes of voters do | Every reboot would cost that |
| Passing marks on before each change of voters | It needs a round among the old voters and one among the new, removals too. It does nothing before `upgrade finish`, or for the last case |
| A word at once if the machine's names are the same | A clone has them too |

None of these was built.

**Cost.** After a reboot in a bare majority, `nodes trust` works only 5 minutes after the node's start. A restarted replica takes part one round trip later, and must itself reach a majority.
One that missed a change of voters may wait in a bare majority. None of this was timed, and the click path is untouched.
Two tests had such a voter serve beside the newcomer alone, which is just how the second case looks from there. `ReplicationTest.aVoterThatMissedAMoveElectsTheNewcomer` now demands the doubt and gives a word.
`MembershipTest.aNodeThatMissedASwapServesWithTheNewNode` gave one only after a reboot, and now does so after a kill too.

**Limits.** Two voters that were added and removed again while the node ran on Y are covered only by passed marks. A node of 0.4.0 vouches for a run before it has stored its mark.
The simulation's hosts keep their names through a reboot, so only its moves wait for a word. The model in `Doubt.java` has no peers' marks and was not changed: both rules only make a log wait, or send it through the modelled doubt.

**Tests.** Without the fixes, these fail in `PutBackTest`:

| test | schedules that failed |
|---|---|
| `aMoveThatIsUndoneAtOnceLosesNothing`, whose operator now repeats the word until it is taken | 1 of 1 |
| `aMoveCanBeUndoneBesideNewMachinesBeforeAnUpgradeIsFinished`, now `oneThatWasToldNothingMakesNoQuorumWithTheOldDisk` | 12 of 12, on three nodes and on five |
| `aNodeThatMissedAMoveMakesNoQuorumOfTheOldDiskAndOneThatKnows` | 9 of 12 |

`HomecomingTest` tries every set of witnesses after up to four changes of two to five voters. `BootMarksTest` has the arrival.

On three real nodes, in one run each:

| case | before | after |
|---|---|---|
| A word on Y | X served at once, and 100 of 300 confirmed clicks were counted | The word was refused for 5 minutes. X waited, and all 300 were counted |
| A new machine that can't reach Y, before `upgrade finish` | 200 of 200 confirmed clicks were lost | X waited, and none was lost |

A first run of the word counted only after all nodes were back, and so saw nothing. The last case, and a change within a second, were not run on real nodes.
