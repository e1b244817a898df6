# A returning node undid all that was confirmed since a recovery

**Found by** the independent check of disks and lost history in 0.4.0 (K121).

**How it showed.** An operator trusted node 2, which had been put back, and then confirmed the clock. The cluster confirmed 300 clicks, 20 credits and a revocation.
Node 1 returned with the older history, and won. The credits were gone, and the revoked token got 200.

**Cause.** Of two histories, the one with the higher term wins, and a word moved the term to the cluster time. After a full stop that stands at the image's time, which is before the lost history's elections.
Going on without lost disks chose its term in the same way.

**Fix.** Both take `RaftMember.recoveryTerm`: the latest of the cluster time, the majority's wall clock and the node's own. A fast clock can thus put terms ahead of the time.
So a recovery that finds its term ahead adds that lead once more, up to an hour, which passes 3,600 elections. That branch and the path of lost disks have no test of their own.

**Not chosen,** and not built.

- An epoch for each word, logged and compared before terms. It changes every vote and entry, and two words for the same image would draw the same epoch, so they would still need the time.
- The word's time in the term's high bits. Terms would stop being times, on which the evidence for a log's last write and the order of resumed machines rest.

**What is left.** The old history still wins if the trusted machine's wall clock and the majority's both stand before its last election. The manual now says that the clock must be right.

**On real nodes** the script passes. Its control confirmed the clock on the rebooted node before the word, which that node now refuses to the admin token. It passes when it asks the other node.

**Test.** `ForkTest.whatIsConfirmedAfterAWordStaysThoughTheClusterTimeLags`. The other fork schedules never stop all nodes for long, so their cluster time never lags.
