# Pipelined requests with no token have a budget

**Problem.** A connection is reckoned at 64 KiB of heap, and a token's requests are charged to that token. A request with no token was
charged to nothing. The limit of 128 pipelined requests did not help: it stops the next read of the socket, and one read can hold 2,000 requests.

This had only been suspected from reading. To reproduce it, 900 connections each sent 2,000 `GET /openapi.json` and read nothing. Release 0.3.0,
as one node with a heap of 512 MB, ended with `OutOfMemoryError` within seconds. With the budget the same node stayed ready. One run each.

| option | why not |
|---|---|
| Stop decoding while a request waits | The bytes stay, up to 64 KiB a connection, which is as much as the heap again at the limit on connections. Answers that are queued but unsent hold their requests too |
| Charge them to the reads' budget, and answer 429 | A queued refusal costs nearly what the request did, so refusing frees nothing |
| Allow no pipelining without a token | Breaks a documented use, though the node has room |
| Charge every pipelined request to one budget | Strangers could then get a sender's connections closed |
| **A budget for those that no token pays for. Past it, the request is its connection's last** | Chosen. It is the only answer that costs no memory, and HTTP clients must already repeat what follows a `Connection: close` |

Refused requests and long heads are charged there too, to their token's share. A write was reckoned at 1 KiB, while 200 header lines take about 25 KiB.

**Test.** `FairShareTest.pipelinedRequestsWithNoTokenAreQueuedOnlyWithinABudget`.
