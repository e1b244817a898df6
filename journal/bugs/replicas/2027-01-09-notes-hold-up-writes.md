# Verdicts with many notes made all large writes late, and their repeats were never confirmed

**Found by** the independent check of the closing run and the newest fixes, made by a model.

**The promises.** `api.md`: every write but a backfill is answered within 5 s of its last byte, and a verdict's notes pass. One token's requests don't hold up another's.

**How it showed.** A node had four processors and the default heap, on a busy machine. Eight senders each posted 10,000 voids with 40 scores, and repeated them a second after each `retry`. Another token sent 5,000 clicks at a time.

| | slowest answer to voids | to the other token's clicks | senders never confirmed in 40 s |
|---|---|---|---|
| 0594ce58, two runs | 16.8 s and 26.0 s, as 503 | 16.5 s and 25.8 s, as 503 | 6 and 8 |
| The same scores nested in one field | 1.2 s | 0.4 s | 0 |
| 0.4.0 | 16.4 s, as 200 | 16.0 s, as 200 | 0 |

With 60 scores, three nodes and eight processors, 32 such requests took up to 46 s. Others were late too: 200 requests of 350 voids took up to 8.9 s, and 32 of 10,000 credits up to 5.7 s.

**Cause.** Three things meet.

- `VerdictReader.addUnknown` and `CreditReader` call `StrayField.of` for each unknown field of each item. It runs up to ten regular expressions, about 5 µs a name, and remembers nothing.
- Bodies over 512 KiB wait in one queue for `HttpServer`'s one to six threads, whoever sent them. Smaller ones are read on the network threads.
- The deadline counts from the last byte, but its timer is set only after parsing. A request whose time ran out in the queue is still parsed and sent, and is then at once answered `unknown`.
  Its sender repeats it, so the queue never drains. That part is new since 0ee3d6df.

**Fix.** `JudgedNames` judges each name once for a request. `LargeBodies` gives tokens turns at the threads, each with 32 places of its own, and answers 429 to a body
that has not had its turn 2.25 s after its last byte. That body is never parsed, so the queue drains.

**Not chosen.** One cache for the node would be shared by tokens, and need eviction. To stop a parse at the deadline would refuse a slow request for ever.

**Cost.** Under overload a large write can get 429 where it waited. Bodies of up to 512 KiB take the same way as before.

**Tests.** `NotesTest` and `LargeBodiesTest`. The two cases that count allocations failed before, and so did `itsSenderGets429WhileAllThreadsAreBusy`.
The check's script passed on three cores that a simulation also used: the slowest answer took 3.2 s, and every sender was confirmed.
Its control failed on those cores: all senders were confirmed, but one 503 came after 5.6 s. That was not traced. A parse that has begun has no deadline, which may be why.
Without the simulation beside it, the control passed, with no answer over 1 s.

## Names that all differ

Remembering names did nothing for a body with a million different ones. `StrayField` now looks a name's words up, and runs no regular expression for a verdict. Three million random names, made of the old patterns' words,
got the same kind from both versions. A limit on different names would have been less code, but a shipper repeats a refused batch for ever.

| 10,000 items with 100 names each, on one node with two busy cores | first request | second |
|---|---|---|
| Voids, 0.4.0 | 7.4 s | 4.7 s |
| Voids, now | 3.8 s | 1.2 s |
| Credits, 0.4.0 | 3.5 s | 5.5 s |
| Credits, now | 2.8 s | 2.2 s |

`NotesTest.notesWhoseNamesAllDifferCostNoMore` failed before. It counts the bytes that 80,000 different names allocate, since a test asserts no speed.
