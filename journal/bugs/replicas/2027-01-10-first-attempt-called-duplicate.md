# With no fault, a first attempt was answered `duplicate`

**Found by** a run on 96 machines, whose archive held 8% more attempts than were sent.

**Cause.** On busy cores leads move and connections are replaced. A node then sent its writes again, and the shard stored them again.

**Fix and test.** [Tickets](../../decisions/tickets-for-repeats.md), from format version 5 on. `RepeatedWriteTest` failed without them.
