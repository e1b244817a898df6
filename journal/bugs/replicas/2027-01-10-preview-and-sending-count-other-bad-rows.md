# A void file's preview and its sending counted other bad rows

**Found by** `PreviewsTest`, once in nine runs: both had 17 rows unmatched and the same money, but one had 5 bad rows and the other 2. No verdict was wrong. The search found a fault in the test, and another in the command.

**A wrong reading.** We first took the 2 for the preview's, and suspected the new sorted reads. But that file is the test's first, whose 40 rows are 18 clicks, 17 unmatched and 5 ties. A preview that misses three ties must price them or call them unmatched.

**The test left out a count.** If a lead moves while a write is under way, its node repeats the write, and a tie (`ambiguous`) is then [in doubt](../../../docs/client.md): the first try may yet be stored. The command counts such a row as `unconfirmed`, and asks for the file again.
A new cluster's leads move in just those seconds. With a node paused for 3 s at each sending, one file of four gave 15 pending, 3 bad and 5 unconfirmed, after a preview of 15 and 8. The run that failed did not print that count, so its cause is inferred.

The test now adds the two counts. It then sends each file again, until nothing is unconfirmed, and demands the preview's counts and no further money.

**The command called sound repeats bad.** That second sending failed, with up to five more bad rows a file. A repeated row with no time is checked against its id's story, which knows no advertiser.
After a backfill, two advertisers' clicks may tie there, though the row's advertiser had settled it. So a file that was safe to send again was told to give times, and exited with 1. A lost answer had the same effect on a first sending.
`NamedClick` now settles such a tie by the lookup that the preview uses. `void --retract` finds a row's click in the same way.
