# A sealed day's conflicts waited for one stale replica

**Found by** the independent check of the clients' histories, made by a model.

**How it showed.** With one node's writes hung, `/v1/periods/{p}/conflicts` and `/unmatched` gave 503 through every node.

**Cause.** The route always asked the replica that sealing tries first, and no other.

**Fix.** It asks one replica after another, and stops at one that has the list or is making it. One whose making [stands still](2027-01-07-recount-that-stands-still.md) refuses, and is passed over too.
A node that has failed is asked last for the request's other shards.

**Cost.** A silent node adds 5 s to each page. **Test.** `FindingSourcesTest`, and `RecountServiceTest` for a list that stands still.
