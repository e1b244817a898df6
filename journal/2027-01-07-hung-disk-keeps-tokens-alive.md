# A node whose disk hung went on honouring revoked tokens

**Found by** the independent check of the core, made by a model.

**How it showed.** Writes hung on the disk of a node's configuration, and the node went on as a gateway. After the next change of any token it applied no other. A revoked fraud token still voided clicks there.

**Cause.** The cache saved `seen-tokens` on its only thread, so every later answer of the control shard queued behind that write.

**Fix.** The file has a thread of its own (`SeenTokensFile`), and following the table never waits for it. A node still confirms a change only once it is saved, so this one is listed as unreached.

**Left.** If that node is killed before the write ends, it starts from what it had saved, as any unreached node does.

**Test.** `TokenCacheTest.aDiskThatHangsDelaysTheConfirmationButNoRevocation`.
