# A node of format 1 that missed the upgrade is not told of its removal (open)

A41. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Four nodes were created with 62b83da. Three were started on this release, which needed `nodes trust`, and the fourth was removed. Back on its old build, it only said that it was catching up, and logged no cause.

**Cause,** by the code. A node learns of its removal from the roster. Any change of the nodes adds the sizing to that, [which such a build can't decode](../../decisions/format-1-is-only-read.md).

**What it costs.** No wrong answer. The others refuse a removed node (`Directory.admit`), so it answered a click, a read and `/health/ready` with 503, and the cluster's count stayed right.
Started on this release, it shut itself out, and said why.

**Not fixed.** The fault is in the old program. The others could only send it a false roster, with the sizing left out, and that is code for old programs alone. The steps of the upgrade already say to upgrade every node.

**Test.** `FormatOneTest.aNodeThatMissedTheUpgradeCanReadOfItsRemoval` is expected to fail, and did so for that reason on 200 seeds. It runs no old build: it shows that the roster without that node has a sizing.
