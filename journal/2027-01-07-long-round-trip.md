# No leader stays with a round trip of over 0.6 s (H17)

**Not fixed.** The manual states it. On three real nodes with a round trip of 0.8 s, no shard had a leader. All served 2 s after the delay ended.

**Tried.** Heartbeats overlap, so only a follower's first answer takes a whole round trip. I gave that one three times as long. In `ElectionTest`'s story of two survivors, the longest round trip that elects a leader rose from 18 to 32 ticks.
Past that it fails again, presumably as the followers stand before the winner's first heartbeat arrives.

So the limit moves, and stays. To remove it the election timeouts must follow the round trip, which trades against a failover in 2 s. I left the consensus as it is.

**Test.** `LongRoundTripTest.alsoOverOneOf800Ms` is expected to fail. The same story passes with a round trip of 0.2 s.
