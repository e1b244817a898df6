# A download made its own health check late, and was restarted for ever

**Found by** the independent check of the clients, made by a model. On a link of 20 Mbit/s with a queue of 0.5 s, `invoice export` and `feed` never finished with three URLs.

**Cause.** A node was silent until a *whole* answer had come. Its health check then waited behind the download, and the client dropped that and began again.

**Fix.** Any byte ends the silence. Also, since the fix for [slow uplinks](2027-01-07-slow-uplink.md), a node is left only for one that answers sooner.

**Test.** `SlowLinkTest.aNodeWhoseAnswerIsArrivingIsNotLeft`, in which the other node's checks do pass.
