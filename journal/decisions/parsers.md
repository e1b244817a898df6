# Parsers and binary batches

With [the beat](beat.md), parsing is half of the gateway's time, and about an eighth of the 3 µs that the cluster may spend on an attempt.
[A reader of our own](gateway.md#parsing) was ruled out. Is a library faster than Jackson, and does a binary format pay?

[ParserRace](../experiments/ParserRace.java) reads 400 arrays of 100 clicks, each library in a JVM of its own. The figures are nanoseconds of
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

At the time Jackson stayed alone; [a scanner](#a-scanner-before-jackson) came later. The others save under 0.1 µs, or 3% of the whole, and the two quickest take what is not JSON. I had expected simdjson to win
by a wide margin, and the `char[]` reader to gain by not copying strings and numbers.

The product's reader also checks, routes and packs each click. It took 382 to 397 at best, and 352 to 376 side by side once UUIDs were
packed eight digits at a time. Larger inlining limits for the compiler changed it by under 4%. A name matcher of our own, which Jackson
allows, saved about 20 ns and would tie us to how Jackson packs a name's bytes. Neither is used.

## A scanner before Jackson

Once the whole path was to cost 1.5 µs, parsing was a quarter of it, and the judgement above no longer held. The objection to a reader of our
own had been that each difference from Jackson is a billing bug. So the scanner judges nothing: it finds values, hands them to the one
`ItemReader`, and declines any body that is not plainly right. A seeded test of 60,000 odd and damaged bodies holds it equal to Jackson.

| reader, from bytes to packed rows | ns a click | |
|---|---|---|
| Jackson, then the first scanner | 690, then 306 | Two profiles of a busy cluster |
| The first scanner: a name is found by trying the next one first | 198 to 205 | This and the rest are minimums of thread CPU, side by side in one JVM |
| The same, comparing the text between values with the last item's | about a tenth less | From separate runs. I had expected most of the gain here |
| **Also** a zero behind the body in place of checks for its end, digits read as they are found, and ids packed from the body | 148 to 159 | Chosen |
| A trial that reads one shape of line and checks the values itself | 113 | It writes the validation twice |

The checks for the array's end were never what cost: their slow branch was a call, which the compiler had to prepare for at every word.
That is my reading of its inlining log, since the three changes were timed only together.

| body, medians | first scanner | with layouts |
|---|---|---|
| An array with blanks | 333 | 256 |
| RFC 3339 times | 355 | 306 |
| Ids of 128 characters | 347 | 265 |
| Two unknown fields, one nested | 474 | 337 |
| Each item's fields in another order | 442 | 427 |
| One click a body | 470 | 398 |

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
