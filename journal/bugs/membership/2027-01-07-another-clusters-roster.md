# A node spread another cluster's list of nodes

**Found by** a lead of the independent checks, made by a model. It was then reproduced on real nodes.

**How it showed.** Founder 1 of a running cluster was set up again with an empty data folder, in a folder that held another cluster's `roster` and no `owner`, as an earlier release leaves it. Node 2 took that
file for its own, byte for byte, and `local up` never saw the cluster serve again. By reading, a control leader also [takes such a copy back](../lost-history/2027-01-07-forgotten-roster.md) into its log.

**Cause.** The file names no cluster, and the higher version wins. The file `owner` [guards against that](../replicas/2027-01-07-old-node-files.md), but a folder without one was believed.

**Fix.** In a folder with no owner, a founder believes the roster only if its data folder has served this cluster. Otherwise it moves the file to `roster.unowned`, and learns the list from the others, as after damage.
`nodes replace --survivor` is the only tool that gives a founder a roster, and it names the cluster in `roster.owner`. An id in the roster itself would be unreadable to the last release.

**Cost.** A founder whose data folder is emptied at the very restart that upgrades it must learn the list again.

**What remains.** A roster that is copied by hand into the folder of a node that has served, or that the last release had believed already.

**Test.** `NodeFilesTest.aFounderThatHasNeverServedDoesNotBelieveIt`, seen failing. The class also holds the three kinds of node that must keep their file. The case on real nodes was run again, and the cluster served with its own list.
