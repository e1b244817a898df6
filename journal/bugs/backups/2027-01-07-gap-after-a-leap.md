# `gap` named none of the days that a leap had invoiced (K21)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A wrong leap of two days sealed and invoiced today. After the restore that the runbook orders, `superseded_periods` was empty, so advertisers
would get two invoices.

**Cause.** The list ended at the last cut by the *new* cluster's time, as if the old one's had been right.

**Fix.** Nothing in a snapshot can say how far its cluster leapt afterwards. The list now has every period that had begun when the old cluster stopped, which are all
that can hold a rightly dated click. The command always adds the rule that covers the rest: withdraw all that the old cluster issued from the first period on.

**What failed.** Always naming just the first period passed the test, and failed the check's script: it ran at 04:00, when the first period is still yesterday.
Later snapshots would show a leap, but there may be none, and each node restores from its own copy of the folder and must get the same state.

**Costs.** The list names up to two days for which the old cluster usually issued nothing.

**Test.** `BackupAndRestoreTest.theRestoredClusterHasTheSamePastAndSealsExactlyOnceItsGapIsAccepted`.
