# The test of a leader that cannot write its statement rested on its seed

CI found it, once other fixes had added random draws.

**How it showed.** The day sealed and the audit passed, but `WrongLedgerTest` missed the mend that copies another replica's state.

**Cause.** By the trace, the replica turned to storing after its second failure, and then got the statement. That mend comes only at the third.

**Fix.** One case keeps all replicas computing, on four seeds, with the old assertion. Another leaves the schedule as it was, and demands the seal, the audit and the statement.
