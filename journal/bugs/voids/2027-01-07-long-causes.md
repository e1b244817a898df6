# An entry's causes ended nodes

**Found by** the independent check of the clients, made by a model (K43).

**How it showed.** Downloading 10,000 causes with reasons of 1,000 Japanese characters ran nodes of 512m out of memory.

**Cause.** Three places counted rows and not bytes: the 5,000 verdicts that a step reads only for their ids, the changes that it lists, and the page, which reserves 400 bytes
a row and held 6,000.

**Fix.** The shard reads verdicts 500 at a time and keeps only their ids. A step and a page each end once their reasons take a mebibyte.

**What lost.** Smaller steps for all would search each stretch again ten times, also for the usual short reasons. Now only long ones pay that.

**Test.** `CausesTest.aStepListsFewCausesIfTheirReasonsAreLong`.
