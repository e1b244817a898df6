# Clicks travel as checked blocks

**Problem.** A click is 31 bytes in the log and 155 as JSON. On thirty machines the network was the limit, and [the sender's JSON](../measurements/click-path-of-0.4.1.md) was 135 of its 330 bytes an attempt.
A prototype sent the log's blocks as they were, but one bad click refused its whole body, nothing covered the sender's packing, and only the generator could pack. [The manual](../../docs/packed.md) has the format.

| question | chosen | not chosen, and why |
|---|---|---|
| How a bad click gets its JSON's answer | The node writes that row as JSON, and parses it | A second set of rules and messages, which would drift. A bad row costs a parser, as it does in JSON |
| What no block can hold, such as an empty id or a Kafka record's other spellings | A section of JSON in the same body | A second request, which could overtake the first. A refusal by the client, which doesn't know the cluster's rules |
| What the client holds until a click is confirmed | A row of bytes, packed anew for each try | The blocks, from which a retry's subset is dear. The `Click`, which is five objects for the collector under a backlog |
| How it learns that a node takes blocks | It tries, and sends JSON for a minute after a 415, 400 or 403 | A flag in the routes, which a client behind a load balancer doesn't use. A mixed cluster needs the fallback anyway |
| A compact answer | JSON in which alike items share a result: about 4 bytes a duplicate, not 35 | A binary answer. With 3% of duplicates it would save another 0.1 byte an attempt |
| Voids | JSON, in batches. The generator's routed ones now go 3,000 at a time | Packed. At 1% of the clicks they are just over a byte an attempt |
| A void and its click | A batch of verdicts waits for the held clicks that it names: by id if they were submitted, and by a scan of the keys of callers' own batches | Waiting for all earlier clicks, by which one stalled shard would stop every void. A table of held keys, which every click would pay for |

The generator's voids keep their own schedule. So those whose clicks it has not yet given to the client still overtake them.

## What a node spends

From the body to the shard's message, in requests of 500, by `ParserBenchmark` on one thread of a busy machine. Nanoseconds a click: the median round of each run.

| body | UUIDs, 31 bytes for 155 | random ids and sources of about 90 and 60 characters, 150 bytes for 265 |
|---|---|---|
| JSON | 276, 224, 234, 234 | 410, 407 |
| Blocks, unpacked and packed again | 245, 249, 272 | 559 |
| Blocks of one shard, checked and passed on | 131, 128 | 355 |

**We first packed every body again,** so that no sender's byte would reach a log, and guessed that this cost 40 ns. It cost 120, and the blocks were no cheaper to read than JSON.
So blocks now go on as they are if every row is sound, all are one shard's, they average 32 rows, and no id of 36 characters is packed as text. Each row is still unpacked, for its key and its digest.

## The digest was too weak

The body's digest was at first the archive's: each row's, times an odd weight. In 200,000 damaged bodies, one passed with other values. The top bit of a column's base had changed, and so that of all its rows.
`mix` turns such a change into one of only two differences, and with weights of 1, 3, 5 and 7 those cancel one time in eight. Each row's digest is now mixed again with its index, and 800,000 damaged bodies then showed no such case.
The archive's own digest never changes, and keeps that weakness for the highest few bits of a column in a very small file. Two such flips in one row can cancel in both digests.

## A prefix for ids, and a dictionary of sources

Their flags are reserved, and neither is built. The generator's long ids share 64 characters, so a prefix would save 64 bytes of the [about 940](write-each-click-once.md#light-loads-and-long-rows) that such an attempt sends, or 7%.
The log compares whole ids in place, so the node would have to pack such a body again, which costs it 200 ns. Its 100,000 long sources almost never repeat in a block of 256. Both belong in the log's block first, where the bytes are sent twice and written three times.

## Not measured

The top rate, and the whole cluster's CPU and bytes an attempt, have not been timed on a quiet machine. Runs of three nodes and the generator on four shared cores were exact, but mostly far behind, with JSON too, and say nothing of speed.
