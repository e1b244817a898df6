# A reason with a comma and a second line was refused

**Found by** the independent check of the clients, made by a model.

**How it showed.** Under `click_id,reason`, a rightly quoted reason of two lines was a bad row, with the advice to quote it.

**Cause.** Two stray quotes can join rows into one value, so a value with a line break and a row's separators is refused. With two columns that was any comma.

**Fix.** A swallowed row leaves its first columns' separators after the line break, so those are counted too. A value that still has both readings is refused, and the message now names the apostrophe that settles it.

**Test.** `FileReadingTest.aReasonMayHaveACommaAndASecondLine`.
