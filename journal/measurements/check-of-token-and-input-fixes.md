# The independent check of the fixes to tokens and input

A model that wrote none of the code tried the unchanged programs of abb39ad1, on four cores of a busy machine.
It covered tokens on removed nodes, marks of retraction, spelt-out currencies, small heaps and `local down`.

## The find

[The Kafka sink lets a vague spelling replace a currency's code](../bugs/clients/2027-01-10-sink-hides-a-currency-code.md).

## What held

Each row is one run.

| what ran | result |
|---|---|
| Good, revoked, expired and false tokens on three nodes, and with two of them paused | Only the false one changed without a quorum, from 401 to 503. A refused request between pipelined good ones stored nothing, and they were stored |
| 300 connections with false tokens, 4,300 requests a second | A good sender's median was 3.6 ms and its 99th percentile 38 ms. They were 5 and 12 ms alone, and 7 and 18 ms beside a revoked token. All its requests passed |
| An upgrade from 0.4.0, with one node going back. Tokens were made and revoked through each node | Each held on all nodes at once |
| `reset-admin`, a restore and `token accept` | Each token got the documented answer |
| A paused node was removed, and another replaced | Both answered a new token with 503, and a revocation named them |
| Three nodes of 0.4.0 on 96m were upgraded, and got six requests of 100,000 clicks | They ran on 144m, and took all. A damaged roster didn't stop the launcher |
| 2,500 bodies of odd, cut, damaged or wrongly encoded JSON, to 8a872738 and to this build | No 500 and no lost connection. The differences that were traced are spelt-out currencies and the split names below |
| Listings of clicks, left voids and credits, and exported credits, sent back in. Odd values of `status` | No sound row was refused |
| Nine verdicts through the sink, with namesakes or nulls in their envelopes | No retracted one voided its click |
| `local down` and `local up`, five times | No process outlived `down` |
| Four of the new tests of tokens, 350 runs on two cores beside ten busy loops. `LocalClusterTest`, 25 runs, mostly without them | None failed |

## Small changes for the worse

- A charge that bills a click again is refused if it says why, as in `"void_status": "retracted"` or with a `retraction_date`. The refusal says how to send it.
- A credit with a date under the bare name `reinstated` is now entered, though `"reinstated": true` is still refused. A `retracted_at` before 2010 no longer counts.
- A click's currency is missed under a name that is split, such as `c_c_y` or `c.u.r`, or that ends in a quote. 8a872738 rejected those clicks.
- A false token is refused only after its body, so it gets `100 Continue`, and 413 past 32 MiB. A revoked one gets 401 at once.

## Leads

- Not run: false tokens during a growth or amid changes of leader, a heap near the machine's limit, and `local down` with a hanging disk.
- The simulation never calls `TokenCache.check`.
