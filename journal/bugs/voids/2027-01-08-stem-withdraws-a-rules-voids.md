# `void --retract --verdict-id rule-N` withdrew that rule's own voids

**Found by** the script of the independent check of the clients, made by a model, when it was run on [the fix for such voids](../clients/2027-01-08-sender-takes-a-rules-id.md).

**How it showed.** A file was retracted under the stem `rule-3`. It had voided nothing, but the command succeeded, and the clicks that rule 3 had voided were billed.

**Cause.** The stem and a row's time make the id of the rule's void, and that retraction was sent unseen. For a row with no time, `FormerVoids` took the rule's void for one that the file had given before it was mended.

**Fix.** A void whose author is a rule is never a file's. A retraction to which the stem gives such an id is sent only if the click's story shows a sender's void under it. A row that names the whole id as its `verdict_id` still withdraws that void.

**What lost.** To refuse the stem. Release 0.2.0 used it as the whole id, and rows with an advertiser may use it today, so those voids could not have been retracted by it.

**Test.** `RuleCommandsTest.aFileWhoseStemIsARulesWithdrawsOnlyItsOwnVoids` failed before. No test retracts a sender's earlier void of that form by its stem, since no gateway stores one any more.
