# A retraction that was answered `unavailable` had left its miss

**Found by** the independent check of the fixes, made by a model, as a lead from reading. A test of one shard confirmed it. It was not shown on running nodes, where a leader must fall between two entries and have no successor for 4 s.

**How it showed.** A `retract_if_found` finds no void and is answered `unavailable`, which says that nothing is stored. The void comes. The retraction is sent again, and is rejected as `void_came_later`.

**Cause.** The leader logs a request's misses in an entry before the rest. If it then lost its office or its clock, the rest failed with `NOT_LEADER`, and so did the request.

**Fix.** Once the misses are in the log, any failure of the request is `UNKNOWN`. The router repeats it as before.

**Cost.** The other verdicts of that message are `unknown` too, where they were `unavailable`.

**Tests.** In `VerdictRequestsTest`, `aRequestWhoseMissWasLoggedIsNotSaidToBeUnstored`, and `aRequestWhoseMissWasRefusedIsSaidToBeUnstored` for the other side.
