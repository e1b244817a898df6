# A node whose disk hung went on honouring revoked tokens

**Found by** the independent check of the core, made by a model.

**How it showed.** Writes hung on the disk of a node's configuration, and the node went on as a gateway. After the next change of any token it applied no other. A revoked fraud token still voided clicks there.

**Cause.** The cache saved `seen-tokens` on its only thread, so every later answer of the control shard queued behind that write.

**Fix.** The file has a thread of its own (`SeenTokensFile`), and following the table never waits for it. A node still confirms a change only once it is saved, so this one is listed as unreached.

The independent check of that fix, made by a model, sent such a node SIGTERM. The stop ended the token thread first and then waited for the hung write, with the HTTP port still open. The server now closes
first, and the write is awaited for 2 s.

**Left.** If that node is killed before the write ends, it starts from what it had saved, as any unreached node does.

**Tests.** `TokenCacheTest.aDiskThatHangsDelaysTheConfirmationButNoRevocation` and `aDiskThatHangsDoesNotHoldUpAStop`.
