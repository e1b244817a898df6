# An answered change of the nodes was made again, and undid a newer one

**Found by** the independent check of the core, made by a model, on real nodes.

**How it showed.** While the control leader was cut off, `replicas` was set to 3 and then to 5. Almost a minute later the cluster went back to 3. A removal that had been called off went through in the same way.

**Cause.** The router's first try stayed in a closed socket, and was delivered once the link and the lead were back. A change was safe to repeat at once, but not after another.

**Fix.** The gateway reads the roster's version, and sends the change in `RosterChange.AtVersion`. The leader makes it only to that version, and raises the version even if nothing else changes. So an answer
ends all earlier tries, also those of a request that had timed out. If another change came between, the gateway reads again.

The operator's other requests were read for the same mistake. Finishing an upgrade names its version, a manual clock only moves forward, a confirmation of the clock goes to the
gateway's own node and names the time, an acceptance names its gap, and lost disks are declared by a file.

**Test.** `LateRosterChangeTest`, seen failing.

**Cost.** One more read for each change, and one log entry for a change that changes nothing.

**Still open.** A cluster that writes format version 1 sends the bare change, which is all that the last release reads. And an HTTP request that its client has given up may still reach a gateway later, which takes it for a new one.
Ending that needs a version in the request.
