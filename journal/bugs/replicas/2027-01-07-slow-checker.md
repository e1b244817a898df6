# A follower with slow reads delayed the archive

**Found by** an independent check of sick nodes, made by a model, which saw segments wait for 15 to 46 s.

**Cause.** One node checks a segment's files before they are listed: the first to hold a copy. A node whose reads are slow writes as fast as any. The leader waited 8 s for it, then began again with another writer and 16 s, and so on.

**Fix.** After 2 s without a verdict the next voter is asked too, and so on. The first verdict counts. It is still one from a node that didn't write the files.

**Cost.** A check that takes over 2 s on a busy node is made twice.

**Test.** `ArchiveProtocolTest.aCheckThatHangsIsAlsoAskedOfAnotherNode`, which failed before.
