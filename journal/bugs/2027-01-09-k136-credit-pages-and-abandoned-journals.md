# Pages of credits and abandoned journals take other reads' room (open)

K136. **Found by** the independent check of sizes and limits, made by a model, on 0.4.0.

**How it shows.** One token asked for 100 pages of long credits, and read none. The node held 156 MiB against a budget of 64, and another token's reads got 429 in 29 of 30 tries.
Separately, eleven reads of `journal.csv` whose clients had gone kept three cores busy, and their token's other reads got 429.

**Cause.** `CreditRoutes` reserves 800 bytes a row, but `BookReader.list` fills a page up to a million characters. `Download.next` goes through empty pieces without writing, and `Connection.channelInactive` doesn't tell an exchange that is streaming.

**Suggested fix.** End a page at the bytes that were reserved for it, and tell the streaming exchange of the close. It has not been tried.

**Test.** `SendingIssuesTest.aPageOfCreditsEndsNearTheRoomThatItReserved` and `AbandonedDownloadTest`.
