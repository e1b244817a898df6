# A shard that had moved onto a lost machine was never revived

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After `nodes remove` or `nodes add`, two machines of three were lost, and the runbook was followed. Shards that had come to one of them since the founding stayed down beside a sound survivor.

**Cause.** A new machine opened only the replicas of the founding, and any other once a leader named it as a voter. A revival needs every voter's answer. So it waited for a leader, and the leader for it.

**Fix.** A node opens a replica when a revival asks about it, since the asker counts it as a voter. The replica starts empty, as a new incarnation, and a later leader removes it if it is unwanted.

**Test.** `MovedReplicaRevivalTest`, with a founder and with an added node.
