# A backup waited for a node that was paused under it

**Found** while a flaky test was being forced: a node of three was paused as a backup began.

**How it showed.** `backup` said "still trying", and after 2 minutes exited with 1: "no replica of control-0 has saved its checkpoint". The other two nodes had it.

**Cause.** The command asks for one named node's checkpoint or file. The answer was 503, which the client repeats for its whole timeout, with the same node named.

**Fix.** Those routes answer 409 once the named node is known to be down, and the command goes on to the next replica. A node's own backups ask each replica once, and were not affected.

On three real nodes, with one paused after the first shard was copied, 0.4.0 took 124 s once and failed once. With the fix both runs took at most 4 s.

**Test.** `BackupRoutesTest`.
