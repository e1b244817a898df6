# A gateway makes an overtaken change again after its client has gone (open)

**Found by** the independent check of the fixes to the list of nodes, made by a model.

**How it shows.** Two changes come at once, and the loser's gateway is paused for 2 s. Its client repeats the drain on another node, and resumes. The gateway wakes and drains the node again.

**Cause.** By reading, `NodeRoutes.make` reads and sends again after a conflict, with no deadline and no look at whether its client is still there.

**Fix.** None was tried.

**Test.** None yet.
