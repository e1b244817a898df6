# A damaged log was listed with 0 rows and no reason

**Found by** the simulation, as soon as it [judged each item that is set aside](2027-01-09-simulation-excused-failures.md): `SpendFollowerTest`, seed 42. It was not run on real nodes.

**How it showed.** After a damaged log and an operator's word, `status` said that rows were set aside. The list showed a folder with "rows at most" 0, and no reason. That invites a discard, though the damage may hide confirmed rows.

**Cause.** `ShardQuarantine.compare` counted only the rows that it could read, and named the damage only after a resend.

**Fix.** The list says at once that a part of the log fails its checksums, and may hide rows that are not counted. "Nothing need be lost" would be the wrong words: in the test, confirmed clicks are lost.

**Test.** `SetAsideLogTest.aLogWhoseRowsAreHiddenByDamageIsListedWithThatReason`, seen failing.
