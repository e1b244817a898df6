# Parsers and binary batches

With [the beat](beat.md), parsing is half of the gateway's time, and about an eighth of the 3 µs that the cluster may spend on an attempt.
[A reader of our own](gateway.md#parsing) was ruled out. Is a library faster than Jackson, and does a binary format pay?

[ParserRace](experiments/ParserRace.java) reads 400 arrays of 100 clicks, each library in a JVM of its own. The figures are nanoseconds of
thread CPU a click: the minimum and the median of 300 passes, on a busy machine, where equal runs differ by about 15%. It then offers each
reader twelve kinds of broken JSON.

## Libraries

These only fetch the six values.

| reader | ns | broken JSON that it takes | |
|---|---|---|---|
| **Jackson 3.3.0**, names by matcher | 238, 273 | none | |
| Jackson, tokens only | 221, 263 | none | The floor for any use of it |
| Jackson, asking for the expected name | 234, 265 | none | |
| Jackson over a decoded `char[]`, by matcher | 378, 387 | none | |
| The same, asking for the expected name | 226, 234 | none | The byte reader took 217, 236 beside it |
| fastjson2 2.0.66 | 167, 202 | 10 of 12: `007`, `5L`, a lone `-`, missing commas | Matches names by a hash alone |
| DSL-JSON 2.0.2 | 173, 185 | 4 of 12, partly since our loop must check commas itself | Built in 2023; its quick string reader knows no escapes |
| jsoniter-scala 2.43.0, called from Java | 213, 227 | none | Jackson took 269, 283 beside it. Commas and brackets are left to our code, and it needs Scala's library |
| simdjson-java 0.4.0 | 449, 496 | none | Its index alone takes 173, 195, but is not public. One value a call, and it needs an incubator module |

Jackson stays. The others save under 0.1 µs, or 3% of the whole, and the two quickest take what is not JSON. I had expected simdjson to win
by a wide margin, and the `char[]` reader to gain by not copying strings and numbers.

The product's reader also checks, routes and packs each click. It took 382 to 397 at best, and 352 to 376 side by side once UUIDs were
packed eight digits at a time. Larger inlining limits for the compiler changed it by under 4%. A name matcher of our own, which Jackson
allows, saved about 20 ns and would tie us to how Jackson packs a name's bytes. Neither is used.

## Binary batches

From bytes to packed rows, side by side:

| body | bytes a click | ns |
|---|---|---|
| JSON | 153 | 373, 385 |
| CBOR, through the same reader | 126 | 448, 458 |
| A format of our own: two counted strings and four 8-byte numbers | 77 | 93, 102 |

CBOR would have cost no second reader, but is slower. Our own format saves 0.28 µs, about a tenth of the cluster's CPU at its highest rate
and 3% at 250,000/s, and only for senders that use the Java client. It would be a second public format to keep for ever, with a second set
of checks that must agree with the first. It is not in the product, and was measured only this far, not through the client and the sockets.
