# An answered change of the nodes was made again, and undid a newer one

Superseded in part by [founding by command, and required versions](../../decisions/founding-is-a-command.md).

**Found by** the independent check of the core, made by a model, on real nodes.

**How it showed.** While the control leader was cut off, `replicas` was set to 3 and then to 5. Almost a minute later the cluster went back to 3. A removal that had been called off went through in the same way.

**Cause.** The router's first try stayed in a closed socket, and was delivered once the link and the lead were back. A change was safe to repeat at once, but not after another.

**Fix.** The gateway reads the roster's version, and sends the change in `RosterChange.AtVersion`. The leader makes it only to that version, and raises the version even if nothing else changes. So an answer
ends all earlier tries, also those of a request that had timed out. If another change came between, the gateway reads again.

The operator's other requests were read for the same mistake. Finishing an upgrade names its version, a manual clock only moves forward, a confirmation of the clock goes to the
gateway's own node and names the time, an acceptance names its gap, and lost disks are declared by a file.

**Test.** `LateRosterChangeTest`, seen failing.

**Cost.** One more read for each change, and one log entry for a change that changes nothing.

**Still open.** A cluster that writes format version 1 sends the bare change, which is all that the last release reads. `noLateTryUndoesALaterChangeBeforeTheUpgradeIsFinished` shows it. Late HTTP requests have
[their own entry](../clients/2027-01-07-overtaken-change-made-again.md).

**Why that can't be fixed while the last release may lead.** Its leader makes any bare change whenever it arrives, and the message has no field for a version or a time. An unknown field is an error there.
So each message that can drain a node can also do it late. These ways round were thought through, and none was built:

- Refusing changes until the upgrade is finished. A finish needs every node up, so a machine that dies meanwhile could never be replaced.
- Resetting the socket of a try that is given up. That misses bytes which lie in a paused leader's buffer already.
- Sending the version to a leader of the new release. That is possible, and would narrow the bug to the time in which an old node leads or is the gateway. It can't end it.
