# Listings of raw clicks stay within their room

## The problem

By reading, many tokens that list 10,000 raw clicks at once could exhaust a small heap. Reads had a budget, with three holes:

- A row counted as 400 bytes, but with a long id and source its JSON takes up to 2 KB.
- A read reserves an eighth of the budget at most, which is 2 MB with a heap of 256m. Its page was not cut to match.
- A shard's leader read up to six whole pages at once for each shard that it led, whatever its heap.

**It was hard to reproduce.** With 120 tokens that asked for first pages, six clusters of 256m and 512m all held, on four cores. Then three things were changed together:
the tokens followed their cursors to all shards, live clicks came in requests of 2,000, and the nodes saw 16 cores, which gives eight threads for rendering in place of two. A node of 256m then ended with
`OutOfMemoryError` after three pages. With one token it held. That harsher run was not tried at 512m.

## Options

| option | why not, or why |
|---|---|
| Charge the true size, and keep whole pages | One page may take 20 MB, and the smallest budget is 16 MiB |
| Stream the page | Its status and its cursor would have to follow its rows |
| Keep 400 bytes a row, and ask only for the rows that surely fit | By calculation a page of 1,000 would take eight searches, each of which may read a whole locator |
| One queue of listings for a node's shards | A new shared part. The shards' turns already bound the number of reads |
| **Charge 2 KB a row, end a page at its room, and size a shard's step by the heap** | Chosen. A page could be short before, so no client changes, and no message does |

A shard's step is an eighth of the heap, divided by the node's click replicas and their six turns. [Rules](../bugs/voids/2027-01-08-searches-outgrew-the-heap.md) do without such shrinking steps, since they scan whole days.

## Results

Three nodes of 256m, for a minute, one run each.

| run | before | after |
|---|---|---|
| 120 tokens, 3 shards, sources of 120 emoji | A node ended | 8,922 short pages; every token got some, and every click was confirmed |
| 300 tokens, 6 shards, sources of control characters | Not run | 6,996 pages; likewise |

**Cost,** by calculation. With the default heap a token builds two pages of 10,000 on a node at once, where it built ten, and each takes two searches. At 256m a page has 1,000 to 4,000 rows at most.

**Tests.** `RawClickPagesTest` and `ListingMemoryTest`.
