# A `void` file that is sent again under a new token voids its clicks twice

**Found by** a reading of the code, made by a model. A file's verdict ids hold a hash of its path and its token's name, and a name is never used twice. So under a new token the file gives each click
a second void. The click is credited once, but stays void until both are retracted. `void --retract` withdrew one, and exited with 0.

**Fix, of the false success.** A retraction reads the click's story anyway, and that names each void's author. So the command works out the id that this path would have under that author. If such a void stands, the
row fails, with two stems for `--verdict-id`: one withdraws the other void, and one leaves it. This works on voids that are stored already.

**Why one retraction can't undo both.** The cluster gets the same requests whether one person has changed tokens, or two people each have a `/data/suspects.csv`, or send through standard input. For two people the voids must stay
apart, or one's retraction bills what the other has voided. That the first token is revoked says nothing, since its holder may have left. A note on the sender's disk would join two people who share an account, and be lost with a container.
[The other stems](../../decisions/2027-01-06-finding-a-click.md#a-files-ids) have worse faults.

The test that is expected to fail could pass only by taking a revoked token's voids from the same path for one's own. Its commands are also those of a person who leaves and a successor with another list
at that path. There it would bill the first one's clicks with exit code 0, where today's fault is loud and one more command mends it. So that was not built.

**Cost.** Where two people void one click from one path, the first to retract gets exit 1 until they name their stem. Their own void is withdrawn all the same.

**Tests.** `VoidFilesTest.aRetractionFailsWhileAnotherTokensVoidFromItsPathStands`. `oneRetractionUndoesAFileThatWasSentAgainUnderANewToken` is still expected to fail.
