# `void --retract` succeeded while the file's void stood on an old click

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A file voided a click on day 40, was mended, and voided it again. On day 63 `--retract` withdrew one void and exited with 0, and the click stayed
credited. The same happened if a second token had sent the file. By reading, the check also found that a former void over 60 days old was passed over in silence.

**Cause.** The command finds a file's other voids in the click's story. That ends after 62 days, with the same 404 as for an unknown id, while a void can be
retracted until its click is 120 days old. And the answer `no_void` for a former void counted for nothing beside the withdrawal of another.

**Fix.** `GET /v1/verdicts` lists an id's verdicts without its attempts, and names the clicks on which a void stands that is too old to be listed. The command reads it where
the story is too old, and goes on as for any click. A row is bad if a void of the file keeps its click void and can't be retracted, or if one stands that is no longer listed.
A stored retraction that came too late no longer counts as a withdrawal.

| option | why not |
|---|---|
| Fail every retraction on an old click | It withdraws nothing more, and fails the plain case |
| Tell the story without its click | Its readers would take the click for one that was never counted |

**Cost.** One route, and two fields of format version 2. Until an upgrade is finished, a row on a click over 62 days old withdraws its own void and is unconfirmed.
An unlisted void fails the row even if a rule or another file gave it, since its id is gone. With no attempts to go by, a row that never voided anything
means the voided click that is nearest to its time, within the horizon.

**Tests.** `OldVoidFilesTest`. No test covers the refusal before the upgrade is finished, or the late retraction. [Three gaps](2027-01-08-gaps-in-retracting-old-voids.md) were found later.
