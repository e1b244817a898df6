# Pages of credits and abandoned journals took other reads' room

K136. **Found by** the independent check of sizes and limits, made by a model, on 0.4.0.

**How it shows.** One token asked for 100 pages of long credits, and read none. The node held 156 MiB against a budget of 64, and another token's reads got 429 in 29 of 30 tries.
Separately, eleven reads of `journal.csv` whose clients had gone kept three cores busy, and their token's other reads got 429.

**Cause.** `CreditRoutes` reserves 800 bytes a row, but `BookReader.list` fills a page up to a million characters. `Download.next` goes through empty pieces without writing, and `Connection.channelInactive` doesn't tell an exchange that is streaming.

**Fix.** The two routes end a page of credits where its JSON would pass what was reserved. They do so on the node that answers, so no request between nodes changes.
A download hands its empty pieces to `ReplyWriter`, which ends it if the connection is closed, or if the client's input has ended and nothing was written for a second.

**Not chosen.** Telling every streaming exchange that its client's input has ended. That would cut off a client that closes its half and goes on reading, which works today.

**Tests.** `OddRowsTest.aPageOfCreditsEndsNearTheRoomThatItReserved` and `AbandonedDownloadTest`, which failed before. Both scripts pass on real nodes.
