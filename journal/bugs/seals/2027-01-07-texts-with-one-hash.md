# Two texts with one hash stopped all sealing

**Found by** two independent checks, of billing and from outside, both made by a model.

**How it showed.** A day with the sources `site-002/slot-01` and `site-005/slot-04` stayed `closing` for good, and so did every later one.
Each node said of a sound file that it "doesn't hold the rows that the log had". Reasons, verdict ids and authors did the same, and `verify` shares the code.

**Cause.** `RowDigests` cached each text's code under DuckDB's `hash(text)`, and never compared the texts. That hash only xors and multiplies 8-byte
words, so texts that differ in the last bytes of two words collide about once in 256. No test had a text of 16 bytes that varied, and the recount's own tests
gave their files no digest, so they never compared one.

**Fix.** The cache is gone. A cache that compares texts must fetch them, which was all that it saved. The other uses of `hash()` were read for the same
mistake: ids' hashes only choose which rows are gathered, and what follows compares the ids.

No stored value was wrong. The log's digest comes from other code, and a period whose digest differed was never sealed. A three-node cluster of 62b83da
was left with two stuck days, and upgraded one node at a time. Both days then sealed by themselves, with the 400 and 600 clicks that were sent, and their exports verified.

**Cost.** Proving a file took about 100 ns more a row that has a source: at best 558 ns against 394, and 600 against 529, on a busy machine with 5 million rows. Nothing on the click's path.

**Tests.** `RowDigestsTest` fails without the fix, and first asserts that its texts do collide. `SenderTexts` gives families of long names, URLs, other scripts and control characters.
`RecountPropertyTest` and half of the seeds of `ClickShardPropertyTest` now use them in every text field, and the files of the product's writer carry their digests there. They found nothing more.
The simulation keeps its short texts, since other ids would change every pinned seed.
