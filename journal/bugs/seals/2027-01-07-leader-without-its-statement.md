# A ledger leader that alone couldn't write its statement held the seal

**Found by** a model's reading of the sealing code, and then shown in the simulation. It takes a fault that one node repeats.

**How it showed.** The day stayed `closing`, though two replicas had its statement. Only the leader answers a close, and it tried again for ever.

**Fix.** From its second failure on, a replica asks whether another has that statement. If so it stops, which passes on its lead, and after three stops it copies another's state. If none has it, nothing stops, since a restart wouldn't help.

**Test.** `WrongLedgerTest.aLeaderThatAloneCannotWriteItsStatementHoldsUpNoSeal`.
