# Unfinished heads ended a node

**Found by** the independent check of the clients, made by a model (K40).

**How it showed.** 1,500 connections with no token each sent 12,000 bytes of empty headers, and a node of 512m ran out of memory.

**Cause.** The limit was on a head's bytes. Each line becomes several objects, so such a head took some hundred KB where `HttpLimits` reckons 64 KiB for a connection.

**Fix.** A head has at most 200 lines. A request that is refused also lets go of its head at once, and not when its answer is sent.

**Left.** A connection may pipeline 128 whole requests, and those of routes with no token are charged to no budget. I did not try whether that ends a node.

**Test.** The 431 in `ConnectionTest`.
