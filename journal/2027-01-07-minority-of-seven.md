# From seven nodes on, a minority stops shards (open)

**Found by** the independent checks of histories and of clocks, made by a model (K71).

**Cause.** A shard has five replicas at most by default, so three of seven nodes can be its majority. With zones of five, one and one nodes, three replicas must lie in the large zone.
`nodes add` never raises `replicas`.

**Not tried yet.** The plan is more replicas by default up to nine nodes, and that `init`, `nodes add` and `status` say which failures are survived.

**Test.** `MinorityTest`, expected to fail for seven to nine nodes and for the large zone.
