# Bounding a backfill's work

In 0.4.0 every replica searched the history for a duplicate's click while it applied the entry, once a row, and kept all the id's attempts in a list.
One row could [end most nodes after every restart](../bugs/voids/2027-01-09-k94-one-backfilled-row-ends-nodes.md).

None of the alternatives was built or timed.

| choice | instead of | why |
|---|---|---|
| Fold attempts into ranges of event time, each with the click of its latest near attempt | A limit on an id's attempts | Entries that are logged already must give the same result |
| Keep a click's earliest and latest time between the times that voids ask for | One span a click | Clicks interleave. The price is another read of the id for each new time |
| The leader logs each awaited duplicate's click | The same bounded search on every replica | That still holds each loop for seconds. It remains for entries before format version 4 |
| Take a request out of its entry when the lookup shows that it needs a search | Searching as it arrives | Only the lookup tells duplicates, and a void may be stored in between |
| The void searches' turns and budgets, made generic | Reads in `AttemptLookups` | A search must outlive its request, and repeats must share it |
| Remember per id how far it was read | A mark for backfilled rows in the locator | No file changes, and 0.4.0's files gain too |

## Runs

Each is one run of three nodes with heaps of 1 GB, on four cores of a busy machine. One id had 6 million attempts and a waiting void.

| step | took | longest wait of a live sender |
|---|---|---|
| The id's first backfilled row, with its repeat after a 429 | 4.4 s | 0.2 s |
| 10,000 more such rows | 0.3 s | 0.3 s |
| 10,000 ordinary repeats | 0.2 s | 0.2 s |
| A row that is near none of the 6 million, but within their segments' range | 2.4 s | 0.2 s |
| 1,000 voids with duplicates' times | 4.5 s | 0.3 s |
| The story at a duplicate's time | 4.1 s | 0.2 s |

The sender pauses 0.2 s between requests. With two more clusters on those cores the first row took 20 s, and the sender waited at most 0.7 s, also through the seal.

In another run 0.4.0 lost two nodes to that row. All were then started with this build, which took clicks 18 s later. It sealed all 161 confirmed clicks with no adjustment in 109 s, still in format version 3.

## What still grows with an id's attempts

- A new leader reads the id again. Its rows are put off meanwhile. At first the other senders' clicks in the same messages were refused too, for 5 to 14 s at 6 million attempts; [that is fixed](../bugs/voids/2027-01-09-stuck-id-search-refuses-others.md).
- A story at a time that is no click's own reads the id in one piece, and a repeat doesn't share that.
- A row that is near none of its id's attempts reads the times of all those around it, off the loop.
- An entry that applies at another position or stamp than its leader expected is looked up by every replica.
