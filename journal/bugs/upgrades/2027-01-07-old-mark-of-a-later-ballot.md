# After the upgrade from 0.2.0, an old machine that had voted since was believed (L5)

**Found by** reasoning, when the marks of 0.2.0 were first translated. It was admitted then, and is now reproduced on folders of 0.2.0.

**How it showed.** A machine of 0.2.0 is put back with its configuration, and votes in a later term while the node that knows better is away. After the upgrade that node
vouched for it, though it lacked committed entries. 0.2.0 would have refused it.

**Cause.** A ballot and an index were packed into one count, which was compared as one number. So a later ballot made up for any missing entries.

**Fix.** Both halves are compared, as 0.2.0 did. The stored bytes are the same, so this also holds for marks that are already translated. It refuses no intact disk, since 0.2.0 told its peers only
committed indexes. A node's own mark may have a higher index than its log, where a copied checkpoint contradicts that, so the translated log starts from the higher of each half.

**Tests.** `FolderMigrationTest.alsoIfThatMachineHasVotedInALaterTermSince` fails without the fix. `aLaterVoteAloneCostsALogNothing` is its control.
