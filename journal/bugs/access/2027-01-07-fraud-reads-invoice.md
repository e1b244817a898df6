# The fraud role read invoices through `/v1/explain`

**Found by** the independent check of the clients, made by a model (K65).

**Cause.** Roles were tested by each route's status, never by the fields of its answer. `ClickTrail` put the whole invoice into each change.

**Fix.** The fraud role gets no invoice there. A null alone would have made the command say "no invoice yet" of a sealed day, so each change now says `sealed`.

**Looked for elsewhere.** The test calls every read that `/openapi.json` lists as the fraud and the advertiser role, and looks for an invoice's fields, a verdict's
reason and author, and another advertiser's data. It found no second case. An advertiser does see `verdict_id`, which may hold a file's name; the roles' table allows that.

**Test.** `BillingCommandsTest.noReadGivesARoleTheFieldsThatAnotherDeniesIt`.
