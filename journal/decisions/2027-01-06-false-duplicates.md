# Duplicates that the leader gets wrong

## The problem

Followers believed the leader's lookups. One false duplicate of an earlier segment made the fingerprint table take out an entry that it didn't have, which was an
assertion: all replicas crashed, and again at each replay. A false duplicate within the segment was billed by the recount, but stayed a duplicate for stories and rules.

## Options

| option | cost | built |
|---|---|---|
| Every replica looks up every id again | All that [the leader's deciding](leader-decides.md) saved | no |
| Followers check claims on rolled segments against their tables | A table's false positives differ by replica, so replicas could diverge. The segment that has just rolled would need an index on every follower | no |
| The recount logs corrected decisions, which stories and rules overlay | A new kind of entry and of state, and rules would have to sweep again. It is the only complete answer | no |
| **Every replica compares the two ids if both are in the open segment; the leader checks the other claims twice; the index survives the rest** | A comparison for each duplicate, and a locator's bucket for each older one | yes |

## What is left

A claim on a rolled segment that goes wrong after the leader's second look is believed. So is a missed duplicate. The shard lives and the bill is right, which `WrongLeaderTest` shows
with random claims, but that click's story and rules followed the wrong decision, until [mending](2027-01-06-mending.md) was built.

My first test drew its false claims at random in each lookup, and replicas disagreed. After a cut each replica looks an entry up for itself, so the test had planted a different fault in
each. A fault in one replica's own lookup does go unnoticed there until the recount.
