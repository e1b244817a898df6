# An interim answer shifted every later outcome (K20)

**Found by** the independent check of the clients, made by a model. After one unasked `100 Continue` from a proxy, rejected clicks read `ACCEPTED`, and the reverse.

**Cause.** `ConnectionPool` took a 1xx for the answer and reused the connection, so each request got the answer to the one before.

**Fix.** A 1xx is skipped, and the request's timer runs on. It costs nothing.

**Test.** `ProxyAnswersTest.anInterimAnswerIsNobodysOutcome`, with 100, 102 and 103.
