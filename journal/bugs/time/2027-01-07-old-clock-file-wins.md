# An old `clock` file won over a newer one

**Found by** the independent check of the operator's tools, made by a model, as a lead from reading.

**How it showed.** After the configuration folders of a stopped cluster were put back from a copy, its time started three days behind, before a leap that had been confirmed.

**Cause.** The file in `data.dir` was read only if the one beside the configuration was missing or damaged.

**Fix.** A node reads both, and takes the one with more confirmations, or else the later time.

**Test.** `ClockLeapTest.configurationFoldersThatArePutBackDoNotTakeTheTimeBack`.
