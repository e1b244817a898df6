# `verify` failed a sound export after a change of the zone's rules (O8)

**Found by** a reading of the code, made by a model, and shown by the test on a real node.

**Cause.** A cluster keeps the zone's rules of its creation. A seal gave the borders of its own day only, so `verify` took those of earlier days from the JDK.
If the two differed, a prior-period line near midnight got another service day, and `verify` said that the lines differ from a fresh recount. The bills were right.

**Fix.** A seal lists the `uneven_days` among the 130 before it, with their lengths. Most lists are empty or have one day. `verify` counts back from the seal's start, and uses no zone rules.

| lost | why |
|---|---|
| A calendar file in the export | No hash vouches for it, and an older `verify` refuses a file that it doesn't know. |
| Accept any borders that fit the lines | It would pass lines that are on the wrong day. |
| A seal of format 3 | An older `verify` would refuse it, while it passes over a new field. |

**Left.** A seal never changes, so one from before format version 2 still needs a JDK with the old rules. Nothing in its export states the borders.

**Test.** `ZoneRulesTest.aSoundExportVerifiesAfterAChangeOfLaw` gives the cluster a calendar that is an hour ahead of the JDK's, with and without a day of 25 h.
