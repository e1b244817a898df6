# A rule was taken for an earlier one whose source was the text `null`

**Found by** the independent check of the clients, made by a model. After a rule for one advertiser and the source `null`, the console confirmed a rule for the whole advertiser, and showed the first one. The other clicks stayed billed.

**Cause.** A rule's key is a hash of the caller, the `Idempotency-Key` and the terms' `toString()`, in which no text and the text `null` read alike. So do reasons that contain `, publicReason=`. The console uses one `Idempotency-Key` for different rules.

**Fix.** If a text could be misread in either way, the lengths of the three texts are hashed too. All other terms keep their keys. No released version makes keys from the terms.

**Test.** `RuleCommandsTest.termsThatOnlyReadAlikeMakeTheirOwnRulesUnderOneKey`.
