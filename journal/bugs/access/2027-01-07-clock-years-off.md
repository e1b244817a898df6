# A node whose clock was years off was shut out by TLS (K38)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** A node booted two years back, as after a dead battery. It served nothing, and the others called it down.

**Cause.** Certificates begin a year before `init`, and the node judged its peers' by its own wall clock. Twenty years ahead does the same.

**Fix.** `PeerTrust` judges a peer's certificate as of its first day if the clock is before that, or is past the end of the node's own certificate. The authority, the
signature and, by any plausible clock, the end are checked as before. Dating new certificates further back would not have helped the clusters that exist.

**Costs.** Nodes whose certificates have all truly expired still talk to each other. `status` says that clients refuse them.

**Test.** `CertificatesTest.aNodeWhoseClockIsYearsOffStillTrustsItsPeersAndNobodyElse`.
