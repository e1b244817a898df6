# `feed --follow` exited when its only node restarted

**Found by** the independent check of the clients, made by a model, as a lead.

**How it showed.** With one `--url`, a restart of that node ended the command with "cannot connect". No entry was lost or doubled, but none came until somebody started it again.

**Cause.** The client gives up after two refused connections to each node, so that a wrong address shows at once. The command took that for the end.

**Fix.** Once it has had a page, `--follow` asks again every 2 s after no answer, 429, 502, 503 or 504. Any other refusal still ends it.

**Tests.** `FeedCommandTest`. The command also outlasted the restart on a cluster of three.

**A like lead was no bug.** `backup` was said to exit if a shard has no leader for a few seconds. It repeats each request for 15 s. It finished in all ten runs in which a node was
killed, restarted or paused for 8 s while it ran, six of them under load, and one with two nodes of three down for over 3 s. It does exit with 1 if none of its URLs takes a connection, and the next backup goes on from its files.
Two failures under load came from the rig: the jars were rebuilt under the running nodes.
