# A sender that pauses before a repeat and after it is passed by the time (open)

**Found by** a seed of `BacklogTest`, once its senders paused between requests. It was not run on real nodes.

**How it shows.** After a stop of days, one click of a backlog's request is too early, and waits for the first step. Its sender repeats it 40 s after that step, and sends its next request 40 s later. All of that request is `too_old`, though the sender was never silent for 50 s.

**Cause.** The repeat of one click reaches one leader. The others see nothing of the backlog for 80 s, and step again after 60.

**Not fixed, for lack of time.** To try: begin [`LeadWatch`'s two minutes](2027-01-10-pull-passes-a-waiting-backlog.md) anew at each leap while any backlog is about. That halves the speed of catching up beside a backlog.
Until then, the tests of moving leads keep the two pauses under 50 s in all until the first step is past, and on a `local` cluster throughout.

**Test.** `BacklogTest.aSenderThatPausesBeforeARepeatAndAfterItIsNotPassed`, expected to fail.
