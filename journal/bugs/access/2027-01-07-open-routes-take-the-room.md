# Clients with no token failed every token's downloads

**Found by** the independent check of the clients, made by a model (K44).

**Cause.** Each route that needs no token had a share of the one budget for answers, and a share of small answers may take half of what is left. So two routes whose answers
nobody read took three quarters.

**Fix.** Those routes have a budget of their own, a quarter as large.

**What lost.** One share for all of them would let a flood of one route fail the readiness check.

**Test.** `FairShareTest.unreadAnswersToClientsWithNoTokenLeaveTokensAllTheirRoom`.
