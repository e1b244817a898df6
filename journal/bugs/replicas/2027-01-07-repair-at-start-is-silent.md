# A repair at a start was told to nobody (K61)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A file was cut in half while its node was down. The start fetched it again, but no metric, alert or entry in `status` said so.

**Cause.** Only the scrubber, and a replica that had failed at the file, counted repairs.

**Fix.** `Recovery` tells `Trust.repaired` of each file that it fetches or rebuilds, of a copy that cured a lost file, and of a damaged checkpoint that it replaced. A damaged log that was set aside was as silent, and is told too. A failure at such a file is
not counted a second time.

**Cost.** None.

**Tests.** The three cases of `AbsentFilesTest` whose names end in `IsReported`.
