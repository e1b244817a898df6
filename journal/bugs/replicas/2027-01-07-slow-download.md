# A long answer could never be read over a slow link

**Found by** the independent check of the clients, made by a model.

**How it showed.** At 2 Mbit/s, `clicks` failed each time on an ad with 10,000 clicks whose ids and sources had real lengths. The page has 3.9 MB and needs 16 s, and the timeout is 15 s.

**Cause.** One timer covered the whole answer. The fix for slow uploads had looked at writes only.

**Fix.** For a `GET`, only silence counts towards the timeout. Writes keep their bound, since their callers are promised an outcome in time.

My first fix moved only the connection's timer. The call has another, 5 s later, and both my test and the check's script ended within those 5 s.

**Test.** `SlowLinkTest.aReadWhoseAnswerKeepsArrivingOutlastsItsTimeout`.
