# With `ca.key` lost, a dead machine of three can't be replaced (open)

K141. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it shows.** `nodes replace` and `nodes add` ask for a new authority. `certificates add-ca` asks that the dead node be started or removed, and three nodes can't become two. So the cluster stays on a bare majority.

**Cause.** `CertificatesCommand.requireHeard` wants word from every node, and no certificate can be issued without the old key until `renew` has run.

**Suggested fix.** Let the steps pass over nodes that are down, and warn that those must be replaced. It has not been tried.

**Test.** `LostAdminFolderTest.aNewAuthorityIsAddedThoughAMachineIsLostWithTheKey`.
