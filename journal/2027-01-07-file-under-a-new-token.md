# A `void` file that is sent again under a new token voids its clicks twice (a rule of the product)

**Found by** a reading of the code, made by a model. A file's verdict ids hold a hash of its path and its token's name, and a name is never used twice. So under a new token the file gives each click
a second void. The click is credited once, but stays void until both are retracted.

**Why it stays.** The cluster sees the same whether one person has changed tokens, or two people each have a `/data/suspects.csv`, or send through standard input. For two people the voids must stay
apart, or one's retraction bills what the other has voided. [The other stems](2027-01-06-finding-a-click.md#a-files-ids) have worse faults, and a new one would not find the voids that are stored. No code
was written for it.

`--verdict-id` gives a stem that outlasts any token, and retracts what another token gave.

**Test.** `VoidFilesTest.oneRetractionUndoesAFileThatWasSentAgainUnderANewToken` is expected to fail.
