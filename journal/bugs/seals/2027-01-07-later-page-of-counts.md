# A later page of counts left out late clicks

**Found by** the independent check of the clients, made by a model. Five late clicks came between two pages of counts by hour. A whole read gave their hour 6 clicks at revision 2; the second page gave it 1 click at revision 1, under the same watermark. Bills were right.

**Cause.** The cursor was the first minute that had an entry in the next bar. The next page is read at the newest publish, so it cut off what had since come for earlier minutes of that bar, and for bars in the gap before it.

**Fix.** The cursor is the minute after the last bar shown. Its format is the same, so old and new nodes read each other's cursors. One that an old node made still has the fault.

**Test.** `LedgerReplicaTest.aLaterPageOfCountsHasTheClicksThatCameSinceTheFirst`, by minute, hour and day.
