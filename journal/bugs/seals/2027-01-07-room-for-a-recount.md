# The runbook named the wrong cure for a recount with no room

**Found by** a reading of the manual against the code, made by a model.

**How it showed.** For a recount that "failed for lack of room" the runbook said to raise two settings, and the page on sealing knew one exception to "a full disk doesn't stop it".

**Cause.** The only failure that speaks of room is a second one: the carried files don't fit on the disk. They are part of the seal, so they can't be dropped, and neither setting bounds them.

**Fix.** Both pages now tell the two failures apart, and the runbook does so by their messages. No code changed, so there is no test.
