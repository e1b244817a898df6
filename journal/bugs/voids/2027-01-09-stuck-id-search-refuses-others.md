**Fix.** If the search does not end in time, or fails, `Leader.storeOtherIds` stores the message's other rows, and those with the sought ids are answered `retry`. All copies of an id stay back together, so the first still wins.
A message of ordinary clicks waits only for a search that has run less than a second. After that it is parted at once, so that the stuck sender's rows don't fill the node's queue to the shard either. A backfill waits 3 s, as before.
The new answer is one that a node of 0.4.0 can't read, so it waits for `upgrade finish`.

| option | why not |
|---|---|
| Put a row off as soon as it needs a search | Most searches take milliseconds, and their senders would have to repeat |
| `ShardQueue` sends a refused message's parts singly | Each sender would first wait the 3 s, and one request's other rows would still be refused |

Neither was built.

**Result.** With the finder's script, the other token got only 200 in two runs, and waited at most 1.4 s in each. In the control run it waited 0.4 s. The script is deleted.
On three nodes that were all restarted, with 100 senders of 200 stuck rows a request, it again got only 200 and waited at most 1.9 s, in one run. The stuck rows were confirmed within 15 s.

The repeats of other ids for which a void waits still had to wait; [that is fixed too](../replicas/2027-01-09-stuck-id-delays-awaited-repeats.md).

**Test.** `JoinedSearchTest`. The simulation's senders now accept such an answer, but only for an id that has had a void.
