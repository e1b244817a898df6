# A replica that was about to replay claimed to have made its file twice

**Found by** `CopiedFileTest.norDoesACopyOfASoundFileLetAWrongOneStay`, once [the simulation's random streams were divided](../../decisions/2027-01-10-tests-for-a-newcomer.md). It takes a planted wrong value, so it was shown only in the simulation.

**How it showed.** One replica had merged a verdict run rightly, a second had copied that file, and the third merged it wrongly. The third began a replay, and 4 ms later the first was outvoted and gave up its state.
In that run it copied the sound file back from the second. It could as well have been left with the wrong one.

**Cause.** A run that ends for a replay notes its disputed digests, so that the next run can tell what it has made twice. But the ended run still answered the questions that were on their way, and found its own digests in that note.
So it called one computation two, and the holder of the copy sided with it.

**Fix.** A run sees only what was noted before it began (`Replays.Earlier`). That also covers the note of a replica that replays alone.

**Test.** That test failed before the fix, with its seed unchanged. Twelve other seeds passed before it, since a question must arrive within those milliseconds. No test forces that moment.
