# A former leader still pulled the time past a backlog that came every 50 s

**Found by** the independent check of the fixes to time and offloading, made by a model, in [the fix for former leaders](../voids/2027-01-09-former-leader-pulls-past-a-backlog.md).

**The promise.** A sender that works through its backlog in order and retries at least every 50 s loses none of it to `too_old` ([cluster time](../../../docs/time.md)).

**How it showed.** Three nodes had been stopped for 30 days. A backlog came in batches 49.5 s apart, and held the time for 8 minutes. Then the leader was drained, 47 s after a batch.
The next batch went to the new leader. 61 s after the earlier one the time leapt by 17.5 h, and a click with the backlog's next event time was `too_old`. It was tried once.

**Cause.** A node forgets a backlog after 60 s, and pulls for 15 s after its last click. So one that loses its leads over 45 s after the backlog's last batch does both.

**Fix.** A node that leads no click shard keeps what it last saw of backlogs, by [one rule for every such blindness](../voids/2027-01-10-pull-passes-a-waiting-backlog.md).

**Test.** `BacklogTest.aNodeThatLosesItsLeadWhileASenderPausesDoesNotPassIt` failed without the fix.
