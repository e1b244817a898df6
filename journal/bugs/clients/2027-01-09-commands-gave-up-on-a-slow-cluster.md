# Commands gave up on a cluster that was only slow

On an overloaded machine, system tests failed with "no node answered in time" or a 503. Four others failed with an unexpected exit code or text.

**Cause.** One limit of 15 s (10 s for `status`) served both a slow cluster and a dead one. A node also dropped a shard's read after 4 s, so a slower read began anew with each repeat.

**Fix.**

| option | verdict |
|---|---|
| Only a longer timeout | A cluster without its majority is reported late, and a 5 s read still never ends |
| Take silence, or `/health/ready`, for down | A starved node is silent too, and its peers call it down |
| A longer limit for every read on the node | Plain HTTP callers lose their prompt 503 |
| **2 min, but 15 s once most given nodes refuse connections; the client sends `Prefer: wait=50`** | Chosen. The kernel takes a connection however slow the process is. Only a leader that has the request is awaited longer |

With the URL of one survivor alone, a lost majority takes the whole 2 min. Commands print the reason every 15 s meanwhile. A read is still restarted once, after 20 s of silence,
since a second copy would take another of the connections that a firewall has forgotten.

**Were the four answers wrong?** No wrong answer was found. CI's full messages were not kept, so three of the causes are inferred.

| experiment, on the code before the fix | result |
|---|---|
| Four shared cores, four busy loops, and all nodes paused for 5 to 8 s every 25 s or so | Three passed. The fourth was still running when the run was ended |
| The first answer to every repeatable request is dropped | Three passed. The void that is too old gave "1 unconfirmed" in place of "1 bad" |

That answer is right: the first try may have been stored while the void was in time. Its test now sends the file again, as the command asks. The other three assert an exit code or a
message that a timeout would change in just the way that CI showed.

**Found on the way.** `token revoke` of the caller's own token failed with 401 if it was repeated, though the token was revoked. It now reports success.
