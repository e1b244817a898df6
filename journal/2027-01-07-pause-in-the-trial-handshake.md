# A node that stalls for 10 s at its start ends (open)

**Found by** the independent check of the fixes to operations, made by a model.

**How it shows.** A node with TLS that is paused for 11 s as it starts exits with only `ClosedChannelException`. It was also seen on an overloaded machine.

**Cause.** By reading, `TrialHandshake` keeps Netty's timeout of 10 s.

**Fix.** None was tried.

**Test.** None yet.
