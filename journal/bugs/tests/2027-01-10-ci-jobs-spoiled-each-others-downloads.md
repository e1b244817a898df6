# CI's jobs spoiled each other's downloads

**Found by** a run on a new machine, which failed after 9 s: Maven's local repository had an empty jar, which would also have failed every later build there.

**Cause.** Three threaded builds start at once, and fetch the same files. Maven 3.8 gives a download that can be resumed one draft, `NAME.part`, under a file lock. Builds moved that draft from under each other.
Four builds with one thread each did no harm in four tries. So we infer that a second thread, which closes the lock's file when it can't have it, frees the lock for its whole process.

**Fix.** `.ci/run` turns resuming off, so each download has a draft of its own. That also holds for the builds of earlier releases that tests start.

**Test.** Three builds with four threads each filled one empty repository from a mirror on loopback, alternately with and without the fix.

| | builds that failed | files that differ from the mirror's |
|---|---|---|
| before | 2, 2 and 2 of 3 | 0, 2 and 3 of 183 |
| after | none | none |
