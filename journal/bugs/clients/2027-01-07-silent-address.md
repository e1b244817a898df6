# With one name for several nodes, a silent first address failed every command (K50)

**Found by** the independent check of the clients, made by a model. With the first of three addresses paused, commands failed after 15 s, or hung for 5 minutes.

**Cause.** Health checks ran only with several URLs. A timeout did turn to the next address, but one try's timeout is the whole call's, and each command starts afresh.
The test of it expected the first read to fail.

**Fix.** A name with several addresses is watched too. A check that gets no answer turns to the next address, and once that has answered, the requests at the
former one are sent again. Idle connections to it are no longer used.

Giving up as soon as a check fails would have been simpler. But most names have two addresses, for IPv4 and IPv6, and on a far or slow link a long download would
then be dropped for ever. So another address must have answered much sooner.

**The same mistake elsewhere.** A `POST` that can't be repeated, such as `token create`, went to the silent node and stayed there, also one time in three with
three URLs. A health check now goes ahead of it, which can be taken back.

**Cost.** One more round trip for such a `POST`. While one node is silent, the others are checked too.

**Tests.** `UrlsTest.leavesAnAddressWhoseNodeIsSilent`, which now asks that the first call succeeds, and `leavesAnAddressThatFallsSilentDuringARead`.
