# One silent connection ended `feed --follow`

**Found by** the independent check of the clients, made by a model.

**How it showed.** The packets of one connection were dropped. `feed` wrote nothing for five minutes, and exited with 1 beside three healthy nodes.

**Cause.** A read's first try had the whole timeout, so it was never repeated. The check of a silent node uses another connection, and passed.

**Fix.** A read with a long timeout is repeated, on a new connection, after its first 20 s of silence. Later tries have all the time, since some reads think for minutes. TCP's keep-alive would not do: it
doesn't run while a request is unacknowledged.

**Cost.** A read that takes over 20 s for its first byte starts twice.

**Test.** `SlowLinkTest.aReadWithALongTimeoutIsRepeatedIfItsConnectionIsSilent`.
