# `verify` fails a sound export after a change of the zone's rules (O8, open)

**Found by** a reading of the code, made by a model, and shown by the test on a real node.

**Cause.** A cluster keeps the zone's rules of its creation. A seal gives the borders of its own day only, so `RecountCheck.startMs` takes those of earlier days from the JDK.
If the two differ, a prior-period line near midnight gets another service day, and `verify` says that the lines differ from a fresh recount. The bills are right.

**Why it stays.** No fix was tried. The export would have to carry the earlier borders.

**Test.** `ZoneRulesTest.aSoundExportVerifiesAfterAChangeOfLaw` is expected to fail. It gives the cluster a calendar that is an hour ahead of the JDK's.
