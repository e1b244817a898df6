# `void` dropped a vendor's rows whose status was `duplicate`

**Found by** a review of the fixes, made by a model.

**How it showed.** A vendor's file with `click_id,received_at,status` had its `duplicate` rows counted as duplicates, as if they were void already. The command exited with 0, and they stayed billed.

**Cause.** To [leave out a listing's duplicates](../voids/2027-01-07-listed-duplicates.md) is right, but two common column names were taken as proof of a listing, and nothing was said.

**Fix.** A listing's row also has its advertiser and event time. A row that lacks one has two readings, and is a bad row. For each file the command says how many rows it has left out, why, and how to send them.

**Test.** `FileReadingTest.noRowIsLeftOutInSilenceForItsStatus`.
