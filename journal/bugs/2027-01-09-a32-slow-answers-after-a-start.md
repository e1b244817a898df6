# A node that has just started can take over 5 s to answer a write (open)

A32. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Three earlier checks saw 26 such answers on busy cores, after 5.05 to 5.7 s.

**Cause.** By inference, the time limit begins only once the request is queued, and its timers run on a loop that is busy at a start.

**Suggested fix,** not tried. Set one deadline at the request's last byte, and refuse at once until the node has heard of a leader.

**Test.** None yet.
