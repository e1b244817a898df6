# No alert warns that a token is about to expire (open)

A38. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** Its sender then gets 401, on which some shippers drop their clicks. Clients also miss a new authority until they restart. The review did not run it.

**Cause.** No alert covers tokens, and clients read their CA file once.

**Suggested fix,** not tried. Add an alert for the nearest expiry, and read the file again when it changes.

**Test.** None yet.
