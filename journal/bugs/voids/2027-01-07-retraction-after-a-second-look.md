# `void --retract` exited with 0 and left a file's second voids

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A file was voided, retracted, and voided again with `--verdict-id`, as the manual advises. A `--retract` without that option exited with 0, and the clicks stayed void.

**Cause.** It took the file's first, withdrawn voids for the ones that were meant, and counted its rows as duplicates. It looked for other voids only under [other tokens](../access/2027-01-07-file-under-a-new-token.md). A file that was
voided twice with no retraction between had the same fault.

**Fix.** One check covers all of these: a row fails while a void stands that may be the file's. That is one from its path under another token, a later one of its token whose stem is no path's, or any but a rule's since the
file was retracted. The message has the option that withdraws that void, and the one that leaves it. A file may retract that void by its id further down, so such a row is asked again at the end.

| lost | why |
|---|---|
| Withdraw those voids too | They may be another list's, and its clicks would be billed. |
| Fail whenever the click stays void | Two vendors' lists often overlap, and the manual says that they are retracted apart. |

**Cost.** A retraction that is repeated after someone else has voided the click fails until it names its stem. So does one whose token has since voided the click through the API.

**Left.** The check reads the click's story, which lists an id's first 200 verdicts.

**Tests.** In `VoidFilesTest`, three named `aRetractionFailsWhile...` failed before. `theLaterVoidsOfAnotherFileOrSenderFailNoRetraction` and `aFileThatVoidsAClickAgainByAnIdOfItsOwnIsRetractedWhole` hold the other side.
