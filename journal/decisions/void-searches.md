# A search belongs to the void, and not to its request

## The problem

A publisher's tag gave all its clicks the nil UUID, so one id had 12 million attempts. A vendor then voided some of those rows, each with
the row's own time and advertiser. A stress test, made by a model, found two faults with no node failing:

| voids | what happened | cause |
|---|---|---|
| Eighty, one a request | A third of all dashboards stood for over two minutes | Each void read all attempts, at about 1 µs each, in the pool that also publishes, checkpoints and writes the archive. Nothing ended a search whose sender had left |
| 150 in one request | Only 503 and 429 in 50 tries. Another token got 429 for 54 of 86 requests | The 50 that are `too_many_waiting` store no key, so each repeat searched again and ended after the gateway's 4 s. All tokens shared one backlog |

[The earlier fix](../bugs/voids/2027-01-07-old-voids-never-confirmed.md) judged a search's size by its number of voids, and relied on the first try being stored in the end. Neither holds.

## Options

| option | why not, or why |
|---|---|
| Only a pool of their own | Frees the dashboards. Eighty searches of 12 s still hold four threads for four minutes, and the repeats never end |
| Only read less for this void | Makes both cases quick. But an id that is repeated for days has an old click, whose own advertiser's void still needs every attempt. Thousands of unknown ids take minutes too |
| Cancel at the gateway's deadline | Then no search of over 4 s ever ends |
| Store the rejection | A new entry in the log, and `too_many_waiting` must pass when the queue shrinks |
| Share a search among equal requests | A repeat is seldom equal: gateways join requests, and voids with held keys drop out |
| Each segment's range of event times for each repeated id | The real cure for the cost. It changes the locator's format, and old segments would still lack it. Not built |
| **Searches in steps, kept for each void, in a pool of their own; and read less** | Chosen |

Only the last was built. [The click shard](../../docs/internals/click-shard.md#finding-a-voids-click) has its rules. Their reasons:

- **Refuse after 3 s, and search on.** The sender hears "nothing is stored" in place of `unknown`, and its last repeat gets the true first answer in place of `duplicate`.
  The request's memory is free meanwhile. The price: a slow void that is never repeated is no longer stored, as 429 says.
- **Steps end at segments.** To resume inside one would list its matches again, up to a million. Each step takes the history anew, so a long search keeps no old segment in memory.
- **Two searches for a token.** With one, a void from the console would wait for the same token's file.
- **An old result is safe to use** for the hour that any lookup is, since `EntryVoids` adds what has come since its stamp. A rejection is decided before that. So a result is kept
  under the void's author and id and the id's latest click. A repeat of a void that is over a day old may still get the `too_many_waiting` of its first try after a click has come.
- **Gateways join only one token's verdicts,** since a message is refused whole.

The decoding of other nodes' long answers, and the reads ahead for recent voids, were the other work of users in the pool of publishes. They have left it too.

## Results

Three nodes of 1g on one busy machine, one run each.

| case | before | after |
|---|---|---|
| Eighty single voids: the oldest dashboard | 131 s | 2 s |
| 150 voids in one request | No answer in 90 s | Answered at the first try, within a second |
| The same with 25 million attempts and a click two days old, which needs them all | Not run | 429 twice, and the answer after 11 s. Another token's 10 requests were all confirmed |

## A wrong guess

The passes that spare the duplicates at first sent each void on by itself. But the voids of one id share a range of stamps, and a narrower range has another first attempt,
whose click may lie before it. So they stay together until the clicks are known.

## Left

- The way back from a duplicate to its click is not cut into steps. It reads one bucket for each segment between them.
- A search of over an hour is stale when it ends, and begins again.
- `EntryVoids` still reads on the loop what an id has gained since the search, for a void that could go either way.

**Tests.** `SlowVoidsTest`, `WorkersTest`, `ShardQueueTest`.
