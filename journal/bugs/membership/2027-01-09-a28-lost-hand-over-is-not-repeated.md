# A shard that loses a hand-over's history refuses the moved ids (open)

A28. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It takes a loss of history that the promises exclude. No day is sealed afterwards: "click-0 has another record of a hand-over than the other shards".

**Cause.** Nothing logs the hand-over's steps again. The refusal itself is deliberate, and keeps the bills right.

**No repeat of the steps is safe.** The review suggested that the control shard repeat them for a shard that is behind the map. Nothing of that was built, but its premise was tried in the simulation.
The parent lost 20 clicks with its fence, on all nodes, and each click was then sent again to its owner. The parent accepted its 10. The child called its 10 duplicates, since it has them as inherited rows.
Only the shard that stored a row counts it, and the parent no longer has those. So whatever only makes the shards agree on a birth seals 30 of 40 confirmed clicks, and no resend can add the rest.
By the code, a void of one of them would also credit a click that was never billed. The fence comes after those rows in the log, so a loss spares them only if it begins in between.

Two lesser obstacles, by the code:

- A second fence gives another `Birth`, with another stamp, position and batch. The map, the child, the ledger shards and any seal since have the first.
- A child that has lost its opening needs the seed, which the parent has dropped at the release.

**What a safe fix would take.** One shard must count those rows. **It is not impossible:** the child has every row that its parent lost before the fence, and the shards can tell that they differ.
So there are no two runs that look alike and need different bills. Each way below was worked out on paper, and none was built.

| way | what stands against it |
|---|---|
| The parent logs the map's birth as it is, and the rows that nobody counts are reported | The parent has new rows at those positions and stamps, and the recount refuses a segment on both sides of a birth. Without that check, a seal would leave out valid clicks of its own archive, their repeats would stay duplicates, and their voids would be credited |
| The child counts its ids from the point where the histories part, or the parent stores the lost rows again and fences late | A birth would have one position in the parent and another in the child. That changes the seal's format and the recount, and `verify` could no longer show that each id has one owner at each stamp |
| The parent fences again, and the child sets its history aside and opens anew | It drops the confirmed clicks of a sound shard, and of all its descendants. Those over 14 days old are then never billed. The new birth is also later than those of higher shards, which a seal can't state if a cut lies between |
| **The parent goes back to its fence,** from a checkpoint that its last child cuts back to the birth, and sets its newer rows aside | The best: births, seals and `verify` stay, and an operator resends only what came since the loss. But verdict histories must be replayed to the birth, and all replicas must replace their state at one entry, files of the same names included. Only a fork can do that today, from a leader's checkpoint |

The last two drop confirmed clicks in order to end a stop, so they need an operator's word. Only the third also mends a child that has lost its opening.
The stop loses nothing more, and no snapshot is taken while the births differ, so the last sound one stays for a restore.

**Expected to fail:** `LostSealTest.clicksThatAParentHasLostWithItsFenceAreBilledOnceWhenTheyAreSentAgain` is that trial, and demands all 40.
`HandOverTest.daysSealAfterAParentHasLostItsFence` loses no rows, so an unsafe fix would pass it.
