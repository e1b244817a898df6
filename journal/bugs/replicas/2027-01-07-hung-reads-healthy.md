# `status` said healthy while a node's reads hung

**Found by** the independent check of the core, made by a model. Backups and exports waited for that node at each file.

**Cause.** A follower keeps up without reading. The trial read that makes it unfit to lead was used for nothing else.

**Fix.** Once that read has waited 5 s, the node's followers report that they don't serve. So it is not ready, `status` names it, and backups and recounts go elsewhere.

**Cost.** If all nodes' reads hang, none is ready, though new clicks could be taken for a while.

**Test.** `SickLinkTest.aNodeWhoseReadsHangIsNotReady`, which failed before.
