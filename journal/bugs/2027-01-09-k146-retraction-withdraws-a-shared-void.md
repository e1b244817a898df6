# `void --retract` withdraws a void that another token has sent too (open)

K146. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it shows.** An id got 100 verdicts, and a few more in each later month. On day 180 two tokens voided its new click with the same file, and on day 190 one of them retracted that file.
The command should have refused. It exited with 0, and the click was billed again. The manual had admitted this, as A13.

**Cause.** `VerdictHistory.tellsAll` infers from the length of its list that no verdict was left out. The list shrinks as verdicts expire, so it looks complete again without the second token's void.

**Suggested fix.** Keep the stamp of the last verdict that was left out, and call the list complete only once that has expired. This changes stored state, so it must start at a logged entry. It has not been tried.

**Test.** `SendingIssuesTest.aVoidThatAnotherTokenSentTooStandsAfterTheIdsOldVerdictsHaveExpired`.
