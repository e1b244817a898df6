# Growing to thirty machines, against its targets

## The questions

One machine has no real round trip, and no room for nine new groups of nodes or a full day. So these need thirty:

1. What is the p99 while three machines grow to thirty at 250,000 attempts/s, now that the hand-over's pause is shorter?
2. How long after its cut is a full-size day sealed, now that a recount keeps its head start?
