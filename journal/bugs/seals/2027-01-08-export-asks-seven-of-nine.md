# `export` asked only seven of nine replicas

**Found by** an independent reading of the code, made by a model. It was shown against a stand-in server, and not on a cluster.

**How it showed.** With nine replicas, of which the first seven send a damaged copy of a file, `export` failed with "no replica sent a sound copy".

**Cause.** Its number of tries was a constant of its own, lower than the most replicas that a shard may have.

**Fix.** It uses that limit.

**Test.** `ExporterTest`.
