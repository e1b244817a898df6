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

**What a safe fix would take.** One shard must count those rows. It is not shown that neither way can work; neither was built.

| way | what stands against it |
|---|---|
| The parent takes the child's inherited archive up to the birth | It has confirmed new clicks at the same positions meanwhile, as in that trial. Those would have to be dropped and stored again, and storing dropped clicks automatically has bred wrong bills before |
| The child counts its ids from the point where the histories part | A birth would have one position in the parent and another in the child. That changes the seal's format, `verify`, the recount and how the ledger adds a source, and leaves the child's lost opening unmended |

**Expected to fail:** `LostSealTest.clicksThatAParentHasLostWithItsFenceAreBilledOnceWhenTheyAreSentAgain` is that trial, and demands all 40.
`HandOverTest.daysSealAfterAParentHasLostItsFence` loses no rows, so an unsafe fix would pass it.
