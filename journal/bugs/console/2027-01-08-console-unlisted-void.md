# The console did not say that an old click was still void

**Found by** the independent check of the clients' fixes, made by a model, as a lead.

**How it showed.** A click was voided at once, and on its fourth day a second void was given and retracted. On day 65 its page listed only the second void and its retraction, as if it were charged again.

**Cause.** [The page for a click with no story](2027-01-08-console-old-click.md) ignored `unlisted_voids`.

**Fix.** It names each click of the id that such a void keeps void.

**Not so.** Another lead was that an `event_time` in epoch milliseconds in the address leaves the field blank. In Chromium the page says "This address can't be read", and shows the form that it takes.

**Test.** `ConsoleTruthTest.aClickPastItsStoryIsSaidToBeVoidByAVoidThatIsNoLongerListed` failed without the fix. At first it also failed now and then with it, since it did not wait for the shard to hear of the new time.
