# A retraction overlooked a second void whose stem ends like a path's

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the fix for second voids, made by a model.

**How it showed.** One token voided a file, voided it again with `--verdict-id`, and retracted it without. The command exited with 0, and the clicks stayed void.

**Cause.** A stem that ends in a dash and 12 hex digits was taken for another file's, whose void must fail no retraction. Every UUID ends so. A first fix told UUIDs apart by their shape, but
`model-dc0c00170042` is byte for byte what a file named `model` could get.

**Fix.** The shape no longer counts. A stem is another file's only if its hash proves it: the command works out the stems of standard input, of its own files, and of a file with the stem's name in each of their folders.
Any other later void of the token fails the row, and the message has both stems.

| lost | why |
|---|---|
| Fail on every later void of the token | No two lists that overlap could be retracted one at a time without an error. |
| Give paths' stems a check digit, or mark named stems | The released ids would change, and a file that is sent again after the upgrade would void its clicks twice. |
| Ask for an extension before the hash | `suspects.csv-` and a commit's hash is a likely stem. |

**Cost.** If the same token has since voided the click from a file in another folder, and that void stands, `--retract` exits with 1 until it names its stem. So it does for a neighbour whose name is over 72 characters or not ASCII.
The file's own voids are withdrawn all the same.

**Tests.** In `VoidFilesTest`, `alsoIfThatStemEndsLikeAPaths` was expected to fail. `alsoIfThatStemBeginsWithTheFilesName` is its kin. `filesOfTwoFoldersAreRetractedInOneCommand` and
`theLaterVoidsOfAnotherFileOrSenderFailNoRetraction` hold the other side.
