# A node whose data connections were all silent kept its leads, or said ready

**Found by** the work on [silent connections](2027-01-07-silent-connections.md), which left the outgoing half. Reading that code showed the incoming half, which is worse. Both were then shown on real nodes, behind a proxy that passes only the heartbeats' lane.

| silent | before | now, on 3 and 5 nodes |
|---|---|---|
| Towards one node | It went on leading, since its own entries left and the answers use the other lane. No other node could hand it a click, so nothing was confirmed for all 15 s | Clicks are confirmed again after 2.5 and 2.8 s |
| From one node | It gave up its leads, but said ready, and answered clicks with 503 | It is not ready. The gap is 2.2 s |

**Fix.** A node that has had no entry for 2 s from most of its leaders' nodes, though they are ahead, is unfit to lead. A link whose second connection in a row ends unanswered is *silent*, and goes on probing by itself,
since a node that is not ready gets no traffic to try it with. A node with silent links to most others reports that its followers don't serve.

Both need at least two other nodes to agree. With one, the fault may be that node's, and all the sound nodes would take themselves out at once.

**What remains.** Without TLS, a link that drops only large packets passes the probes, so the sender stays ready.

**Tests.** `SickLinkTest.aLeaderThatGetsNoDataGivesWay` and `aNodeThatCanSendNoDataIsNotReady`, which failed before, and `LinkTest.aLinkIsSilentWhileItsNewConnectionsAreAndRecoversUnused`.
