# A gateway made an overtaken change again after its client had gone

Superseded in part by [founding by command, and required versions](../../decisions/founding-is-a-command.md).

**Found by** the independent check of the fixes to the list of nodes, made by a model.

**How it shows.** Two changes come at once, and the loser's gateway is paused for 2 s. Its client repeats the drain on another node, and resumes. The gateway wakes and drains the node again.

**Cause.** By reading, `NodeRoutes.make` read and sent again after a conflict, with no deadline and no look at whether its client was still there. And nothing in an HTTP request told a late one from a new one.

**Fix.** A change's body may name the `version` that its client saw, and the `nodes` commands always do. The gateway makes such a change to that version only, and never again. After a 409 the command
reads and sends again itself, since only the client knows that it still wants the change. Nodes of the last release ignore the field. In format version 1 the gateway compares the version itself.

A change with no version is sent only within 4 s of its arrival, and while the client has not closed its side of the connection.

**Options that lost.** `Call.whileWanted` gives a closed connection another second, which is long enough to make the change. Never sending again would refuse one of two changes that merely come at once.

**Cost.** One more read for each command. A client that closes its sending side before the answer must name the version.

**What remains.** A request with no version that is held up on its way, on a connection that stays open, is the same bytes as a new request. No node can tell them apart.
`LateRosterChangeTest.aChangeWithNoVersionThatIsHeldUpOnItsWayUndoesNothing` is expected to fail. To require the version would end it, and break the last release's commands.

**Test.** In `LateRosterChangeTest`, `aChangeThatWasOvertakenIsNotMadeOnceItsClientHasClosed`, `aChangeThatWasOvertakenIsNotMadeAfterALongPause` and `aRequestThatNamesItsVersionCanBeRepeatedButUndoesNothing`, all seen failing.
