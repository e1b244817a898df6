# Three gaps in `void --retract` on old clicks

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of [the fix before](2027-01-07-retraction-of-an-old-click.md), made by a model.

| how it showed | cause | fix |
|---|---|---|
| A void had waited 20 h for its click, and the file gave two more later. On day 61.5 `--retract` exited with 0, and the click stayed void | The click still had a story, and its first void was no longer listed. A story shows that only by being void with no listed void standing, which was judged before the others were withdrawn | The story is read again after they are |
| A row with no time was sent on days 0 and 10, and with a time on day 40. On day 64 its retraction gave the wrong advice, and left the void of day 40 | Only the repeat of the row's own void was listed. It names no click, and was taken for a void on another one | With no attempts to place it, a repeat counts for nothing, as if the file had not been sent again |
| For an id with 20,000 attempts, a row with no time was "unconfirmed" on every run, though it had taken effect | The story is refused for good then, and that was treated like a passing failure | A retraction reads `GET /v1/verdicts`, as for an old click. A repeated void is a bad row that asks for its `event_time` |

**Cost.** One more read for a row that withdraws a former void. The repeated void still exits with 1: the node reads at most 20,000 attempts, so nobody knows whether a later click
with that id is billed. Before an upgrade is finished such a retraction stays unconfirmed. While a click has its story and another file's void keeps it void too, an unlisted void doesn't show; it does
once that one is retracted.

**An option that lost.** Asking `GET /v1/verdicts` for every click that stays void. By reading, it would take a young void that waited in release 0.2.0 for an unlisted one.

**Tests.** Four more in `OldVoidFilesTest`, which failed before.
