# Restarts, replacements and a day's ids

## The questions

On one machine, five nodes had 15 cores that other work filled many times over, with a load average of 295. A run at 30,000/s stood still for 94 s. Its disk had room for a tenth of a shard's day.
So these need five 4-core machines and a generator, in two sets:

1. Which moments of a rolling restart make its tail, and does compiling before a node takes leads shorten it?
2. With a day's ids in a shard: how long is the gap when its computing replicas are lost, and do clicks feel `nodes replace` of two nodes, at a fixed and at a steered rate of copying?
