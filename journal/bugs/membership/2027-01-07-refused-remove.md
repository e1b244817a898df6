# A refused `nodes remove` removed a node

**Found by** the independent check of the operator's tools, made by a model, which also gave the two leads on `nodes add`.

**How it showed.** On four nodes with three replicas, `nodes remove 3 4` failed with "3 replicas need as many active nodes". Node 3 was gone for good a few seconds later.

**Cause.** The command sent one change for each id, and the cluster judged each alone.

**Fix.** It checks the whole against the list of nodes first, sends unlisted ids before the others, so that a mistyped one is refused before anything has changed, and names each node as
it starts to leave. That is how it works until an upgrade is finished. From then on it is [one request](../voids/2027-01-07-removal-refused-halfway.md).

The same kind, a command that fails or misleads after it has changed something, was in three more places:

- `nodes add` and `replace` changed the roster before they wrote the folder. Without the authority's key, or with an `--out` that can't be written, a node was left in the roster that
  had no configuration. They now write the folder once on trial, and delete it, before they ask.
- `nodes add` with a running node's address passed for a retry, gave exit 0, and wrote a second configuration for that node. It is now refused unless the node has never come.
- `nodes wait` after an interrupted `nodes remove` left the removed node's URL in the admin folder. It now writes the URLs too.

**Cost.** One more request, and one more key made, for each such command.

**Test.** `ShutOutTest.aCommandThatFailsShutsNobodyOutAndAddsNobody`.
