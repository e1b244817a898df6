# `nodes trust` gave its word to a node that refused the token

**Found by** the independent check of the upgrade and the runbooks, from a lead of the check of permissions.

**Promise.** The runbook for `DiskInDoubt` ends an outage with `nodes trust ID --dir D`, once one node takes `admin`.

**It takes** a bare majority with no quorum, of which only one node takes the operator's token. The runbook's step for a change of `state.dir` leaves just that.

**How it showed.** Node 3 was down, and nodes 1 and 2 had rebooted with a new `state.dir`. After `seen-tokens` was deleted on node 2, `status` worked. `nodes trust` failed nine times of ten, in two runs, with
"this node doesn't know the token", which names no node. With node 2's `--url` it worked at once, for both nodes.

**Cause.** `NodesCommand.vouchFor` makes two calls, and the client takes the nodes in turn. The `GET` is repeated until it meets the node that takes the token, so the `POST` goes to the next.
It is not repeated after a 503, on purpose, though the run that it names would now make that safe.

**Fix.** A word that gets 503 goes to the next node at once, ten times at most. It names its run, so a repeat can't vouch for another disk.

That alone passed its test, and still failed on real nodes. The client did not take the nodes in turn, as both the check and the fix had assumed. It prefers nodes that it has not found unready,
and it checks a node only after silence. So a node that had always refused at once got every try, of any command. Now a call's 503 makes its node wait for a check too.
`PatienceTest.aNodeThatRefusesACallIsNotPreferredToOneThatIsKnownNotToBeReady` failed without that. On real nodes the check's script then passed three times of three, each word at the first try.

**A second fault** was in the runbook. If `admin` is revoked, as the manual allows, deleting `seen-tokens` lets no token in: `admin` got 401, and an operator's token 503.
A new admin token did get in, and the runbook now says so.

**Test.** `NodesCommandTest.aWordGoesOnPastNodesThatCannotCheckItsToken` failed without the fix.
Its neighbour demanded that a word with a 503 be sent only once. It now demands that the command ends with 1 after ten, which all name the same run.
