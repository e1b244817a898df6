# The search for a stuck id refuses other tokens' clicks (open)

**Found by** the independent check of the fixes for backfills and the fence, made by a model. It is what is left of K94, in which the nodes ended.

**Promise.** P22: a sender with its own token doesn't hold up others. Nothing is lost or counted wrongly.

**It takes** an id with millions of attempts, a backfilled one and a waiting void. Its sender must still be sending when the shard gets a leader that has not read that id.

**How it showed.** The id had 6 million attempts. After a restart of a lone node, another token's fresh clicks got 429 with "is still searching", for up to 6 and 9 s in two runs.
With an ordinary attempt in place of the backfilled one they got none, and waited at most 0.6 s, in two runs.
On three nodes that were restarted in turn, with one token, the senders of other ids twice waited, for 5 and 14 s. The machine was busy. By reading, the wait grows with the id's attempts.

**Cause.** `RequestCoalescer` joins many tokens' clicks in one message. If one row needs a lineage that `KnownLineages` lacks, `Proposer.goesToSearch` parks the whole message, and `SharedSearches` refuses it after 3 s.
The senders that were refused together repeat together, and so are joined again. Followers take the links from the log, so a new leader knows no lineage. Before `upgrade finish` they read it themselves: there one run had no such wait after restarts, but a few refusals during the backfill.

**Suggested fix,** not tried. Answer `retry` only for the rows that need the search, and store the rest. Or have `ShardQueue` send the parts of such a message singly.

**Test.** `known-issues/operator/stuck_id_search_refuses_others.py`, in the resources of the system tests.

**Expected to fail:** `JoinedSearchTest`, which assumes the first of those fixes.
