# A node that stalled for 10 s at its start ended

**Found by** the independent check of the fixes to operations, made by a model.

**How it showed.** A node with TLS that was paused for 11 s as it started exited with only `ClosedChannelException`. It was also seen on an overloaded machine.

**Cause.** `TrialHandshake` kept Netty's timeout of 10 s.

**Fix.** It has none. Both ends are in memory and on one thread, so it waits for nobody. Real connections keep theirs.

**Test.** `TrialHandshakeTest.aStallDoesNotEndIt` failed before. A real node was also paused for 11 s as its JVM loaded `ServerHelloMessage`: it exited before the fix, and leads its shards with it.
A first try paused it at the client's hello, and showed nothing.
