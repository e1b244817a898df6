# Voiding a listing voided the honest clicks that a bot had replayed

**Found by** the independent check of the clients, made by a model. `clicks --source BOT` listed 10 clicks and 100 replayed ids. `void` of that file voided 110, where the same terms as a rule void 10.

**Cause.** A void names the click behind a duplicate, and the command ignored the listing's `status`.

**Fix.** It leaves a listing's duplicates out, and counts them as such. If their click matches, it has a row of its own. `--retract` still tries them, for files that were
voided before.

A vendor's file may say `status=duplicate` to name a kind of fraud, and skipping that would bill it. So only a row that also has `received_at` is a listing's.

**Tests.** `FileReadingTest.aListingsDuplicatesAreNotVoidedButAVendorsAre`. `VoidFilesTest.aListingWithAConflictingDuplicate...` expected exit 1 for such a row. It now
expects none to be sent, and asks the old question with a file that names the advertiser.
