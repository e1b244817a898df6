# A removal doesn't end while its request is repeated (open)

**Found by** the independent check of the fixes to the list of nodes, made by a model.

**How it shows.** With a silent node, `POST /v1/nodes/remove` once a second kept it `leaving` for 90 s. It went a second after the last repeat. It came with the fix for [late changes](2027-01-07-late-roster-change.md), which stays, since that bug could shut a node out.

**Cause.** A request that changes nothing raises the roster's version too, and each new version makes `Mover` settle again.

**Fix.** None was tried.

**Test.** None yet.
