# A repeat withdrew the void that its first sending gave

**Found by** the independent check of earlier fixes, made by a model. Send `retract_if_found` and then a void with the same key. The first time gave `no_void`, and the
click was void. The repeat found that void, and the click was billed. A file with a `retract` row above the `void` row did the same.

**Cause.** `no_void` left no trace. The repeat has the very bytes of a first sending, so no fix can do without one: "retract if found, void" must leave another state than "void".

**Fix.** The leader logs each miss (`click.log.misses`) before the rest of its request. It is kept for 62 days in the verdict store, under a name of its own, as a shed key is. A
`retract_if_found` whose key has a miss is refused as `void_came_later`, and renews it. The miss is not archived and cancels no void, so the histories, the recount and the manual's
SQL are as they were. `clickledger void --retract` means the void that is there now, and follows that answer with `retract`. The console sends `retract`, since it shows the void.

In a file, a `void` row below a `retract` row of its click stays a bad row.

| lost | why |
|---|---|
| Store the missed retraction | That is `retract`, and cancels the void (K56). |
| Reject a void that follows such a retraction in its request | The request no longer does what its items do one by one, and two requests still have the fault. |
| Answer `no_void` if the request goes on to repeat the stored void | It is false when that void came from an earlier request. |
| A new `ItemStatus` | Its constants are part of a frozen format. The shard says `UNMATCHED`, and the gateway, which knows the action, names it. |

**Wrong guess.** I first thought that a trace would have to be in the history, and so in the archive and the recount. But only the leader's screen reads it.

**Cost.** A program that sends `retract_if_found` too early and again after the void, on purpose, is now refused and must send `retract`. A request with a miss takes one more log
entry. The fix needs format version 2, so it begins when the upgrade is finished. A run of histories that is lost on every replica and rebuilt from the archive lacks its misses.

**Tests.** `RuleCommandsTest.aRepeatedRequestKeepsTheVoidThatFollowsARetraction`; in `VerdictRequestsTest`, random requests that are sent twice, and a miss through a checkpoint and a
restart. `VerdictRulesTest` had pinned "miss, void, the same retraction" as a withdrawal, which is the bug sent item by item.
