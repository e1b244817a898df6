# The runbook for a disk in doubt misread a cut link

**Found by** the independent check of reboots and bad blocks, made by a model, as a lead.

**How it showed.** Node 2 of three real nodes rebooted, and could not reach node 3. Its `clickledger_replicas_in_doubt` was 3, so `DiskInDoubt` would page. All shards served, and `status`, which asked node 3, called node 2 down.
The runbook said that a node was away and that the shards served nothing, and led on to `nodes trust`.

**Cause.** A node reports the shards in doubt of whose leader it hears nothing. It can't tell a leader that is out of its reach from none.

**Fix.** The runbook first has the operator look for a leader in `status`, and then mend the link. In that one run the node was ready 3 s after the link was whole, and all 300 clicks were counted.

**Test.** None, since only the manual changed.
