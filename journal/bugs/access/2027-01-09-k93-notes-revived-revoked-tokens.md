# Old notes brought revoked tokens back (K93)

**Found by** the independent checks of clients' histories, of leads (A33), and of the upgrade, all made by models.

**Cause.** `seen-tokens` said how far a node had followed the token table, and whether "admin" was valid. It named neither the run that wrote it nor the token that it meant.

| how it showed | fix |
|---|---|
| A machine was put back beside a node that had missed a revocation. It honoured the token, and entered a credit under it | `seen-by-run` names the run and the version, in the state folder and in the boot folder. Unless the two agree, the node believes only the control shard's leader |
| `state.dir` was lost, and the setting removed. The stale notes in the configuration folder gave the revoked `admin` 200, also for `nodes trust` | If the folder that the data folder's note names has no state any more, `seen-tokens` is emptied |
| After `reset-admin`, a node with no quorum called the new token revoked. With the first `cluster.def` again, it honoured the revoked one | `seen-by-run` lists the hashes of revoked admin tokens, and the configured one is judged by that |

`seen-tokens` is written as before, so 0.4.0 still reads it.

**Cost.** After a reboot, a node serves nothing until it has heard the control shard's leader, even in shards that have one. `admin` can only diagnose until then.
A revocation that 0.4.0 noted names no hash, so any admin token gets 503 until then.

**Still open.** A machine that is put back lets an operator token that was revoked after its image read the status and run `nodes trust`, until it reaches a replica that knows better.
No rule on tokens closes that. Take two runs, in which node 3 is cut off and an image of node 2 is taken:

| | run A | run B |
|---|---|---|
| Meanwhile | Node 2 loses power | Nodes 1 and 2 revoke the token, and node 2 is put back |
| Then | Node 1 is lost, node 2 boots beside node 3, and the token gives its word | The same |
| The word | Must count, or the cluster never serves again | Must be refused |

Nodes 2 and 3 have the same files and messages in both. Only a proof that the revoked operator lacks can tell them apart:

| proof | why it was not built |
|---|---|
| A file that is made on the machine after its start, as for lost disks | It closes the gap for anyone who has lost the machine too. But `nodes trust` and its route, which 0.4.0 documents, would stop working from afar, amid an outage |
| The key in the admin folder | Nothing revokes that, and an operator who had `admin` may have a copy |
| A revocation waits for every node | None could be made while a node is down |

A is `afterARebootTheAdminTokenDiagnosesUntilAnyReplicaCallsItRevoked`, and B is
`TokenCacheTest.aMachineThatIsPutBackLetsNoRevokedOperatorDiagnose`, which is marked as a known issue.

**Tests.** In `TokenCacheTest`: `notesThatArePutBackBringNoRevokedTokenBack`, `anEarlierHostVouchesForNoNotesOfALaterOne` and `aRevocationHoldsForItsOwnAdminTokenAndNoOther`.
In `StateFolderTest`: `theOldNotesInTheConfigurationVouchForNoTokenOnceTheStateIsLost`. Each fails with the old rule put back. All three first cases pass on real nodes.
