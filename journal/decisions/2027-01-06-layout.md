# The layout

## The problem

One feature lay in four places, and names needed a key: `Books`, `Press`, `Shelf`, `Loans` and `Courier` in the ledger, and some thirty class
names that meant two things. Seven classes each had a flag for "my term has ended", three merges each had a heap, and the lint for
ignored futures was off.

## What was done

One script moved the classes by feature and renamed them, before any other work began. Only the names of stored fields were left alone.

**The benchmark rig** needs the command line's local cluster, and the command line lists the rig's commands. The options were to move only the
rig's few classes that know no cluster, to move the local cluster below both, or to put `bench` above `cli`. The last was the only one that
moved all of it unchanged. `bench` brings its commands through `ServiceLoader`, and a module `release` holds the class path.

**`explain`** reads a click shard's state, and the shard routes requests to it. A three-method interface, `ShardState`, broke that cycle without
making the write path public.

**Futures.** The lint found about 65 places. Most ended in `whenComplete`, which deals with a failure before it, but keeps what its own callback
throws in a future that nobody reads. The old excuse for the lint being off, "the last stage handles the failure", missed exactly that. Such a
throw now stops the replica or is logged. One place was a bug of another kind: an exception in `Retention.poll` would have ended its schedule
for good, in silence.

## What was left

- **Two encodings of cursors.** The ledger's are numbers in base 36, and the server's are records. A cursor of the feed is one of the second
  kind that holds one of the first for each shard, and it is promised to be good for ever. One encoder would need two old decoders beside it,
  which is more code. A test now follows a cursor that 0.2.0 gave.
- **The shards' tests lie in `storage`**, since they run `core`'s logic on the real files, and `core` can't depend on `storage`.
- **`Verdict`** is both the client's public record and the server's.
