# With `ca.key` lost, a dead machine of three could not be replaced

K141. **Found by** the independent check of the upgrade, tokens and runbooks, made by a model, on 0.4.0.

**How it shows.** `nodes replace` and `nodes add` ask for a new authority. `certificates add-ca` asks that the dead node be started or removed, and three nodes can't become two. So the cluster stays on a bare majority.

**Cause.** `CertificatesCommand.requireHeard` wants word from every node, and no certificate can be issued without the old key until `renew` has run.

**Fix.** While the admin folder has no key, `add-ca` and `renew` pass over nodes that are down, and say so. They still write those nodes' files. After `renew` there is a key, so the machine can be replaced.
With a key, and in `drop-ca`, every node must answer as before.

**Test.** `LostAdminFolderTest.aNewAuthorityIsAddedThoughAMachineIsLostWithTheKey`, which failed before. The check's script passes on real nodes.
