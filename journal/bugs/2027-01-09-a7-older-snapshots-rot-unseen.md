# Damage to an older snapshot shows only in a restore (open)

A7. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** A file that only older snapshots need is damaged, and no backup notices. The review did not run it.

**Cause.** `Backup.scrub` goes by the newest checkpoint alone.

**Suggested fix,** not tried. Scrub the files of every kept snapshot, beginning with the one from before a leap of the clock.

**Test.** None yet.
