# K125: a stopped growth left logs of shards that don't exist

**Found by** the independent review of the hand-over and the independent check of growth, both made by a model.

**How it showed.** A growth was asked for and stopped while a node was down. After any later reboot, `status` failed and advised `nodes trust` for `click-1`.

**Cause.** Each node makes an empty log before the founders are logged. The roster then forgot the shard. Only a shard's leader dismissed replicas, and this group never had one.

**Fix.** A node that has an empty log of a shard outside the map asks the control leader every 5 s, and deletes the log if the roster doesn't name the shard. That covers those that 0.4.0 left.
A log that is on its way out is not offered as a founder.

**Not built.** Going by the node's own copy of the roster needs no request. But a founder may hear of its group before it has that roster, and a majority that deleted their logs would leave a group that can never vote.

**Test.** `StoppedGrowthTest`. Its first case was seen failing, and the second guards the founders.
