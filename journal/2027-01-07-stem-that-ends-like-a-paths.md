# A retraction overlooks a second void whose stem ends like a path's (open in part)

**Found by** the independent check of the fix for second voids, made by a model.

**How it shows.** One token voids a file, voids it again with `--verdict-id`, and retracts it without. The command exits with 0, and the clicks stay void.

**Cause.** A stem that ends in a dash and 12 hex digits is taken for another file's, whose void must fail no retraction. Every UUID ends so.

**Fix.** A UUID is told apart by its shape.

**What stays.** A stem such as `model-dc0c00170042` is byte for byte what a file named `model` would get. Only failing on every later void of the token would cover it, and then two files that overlap could not be retracted
one at a time without an error. That was not tried.

**Tests.** In `VoidFilesTest`, `alsoIfThatStemIsAUuid`, and `alsoIfThatStemEndsLikeAPaths`, which is expected to fail.
