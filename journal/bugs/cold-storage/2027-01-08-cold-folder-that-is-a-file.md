# A `cold.dir` that was a file or a dangling link gave only its path as the error

**Found by** the independent check of the operator's tools, made by a model, with `restore`.

**Cause.** The JDK's `FileAlreadyExistsException` has the path for its whole message.

**Fix.** `Durable.createDirectories`, which makes the data folders too, says that the path must be a folder, and what is there instead.

**Test.** `DurableTest`, which failed before.
