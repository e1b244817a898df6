# Two backups at once can leave a bucket's snapshot without a file (open)

A8. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It also takes a replica whose merge trails, so that a file which one backup prunes is needed again by the other. The review did not run it.

**Cause.** By the journal, the first backup's delete can arrive after the second has found or copied the file.

**Suggested fix,** not tried. Never use an object's name twice. Looking for the files after the commit would only narrow the gap.

**Test.** None yet.
