# A click shard's folder after years

## The problem

A shard's folder keeps every archive file, or a link to it, for ever: 1.8 million after five years. Each checkpoint listed and sorted it twice on the loop, to find obsolete
spill files and verdict runs, which stopped confirmations for 2 s at one year. A start parsed every day's manifest and looked at every file, and a seal loaded the whole manifest.

## Options

| option | why not |
|---|---|
| A folder for each day | The only way never to list them all. But it moves every file of an old cluster, and changes cold links, backups and the documented paths |
| Each owner remembers its own files | Three owners, each with its own handling of what a crash left |
| **The store remembers the names that are not the archive's** | Built. They are bounded by 62 days, and it read the folder at its opening anyway |

A start now leaves the days before the last 64 to the scrubber, unless a file turns out missing. A recount reads the manifest from three days before its period, and further back only when a row points there.

## Measured

On a busy machine. With 510,000 names in the folder, the slowest confirmation around each of five checkpoints took 21 to 34 ms, against 23 to 30 with none. With 1.8 million, a start took 0.6 s longer than with none.
Those names belonged to no manifest, so the second figure shows the listing alone. A start still reads the folder twice, without keeping or sorting the archive's names.

## Not done

Old voids still make a recount read the days that they point to. The scrubber's search for a suspect file, and the hourly pass for cold files, still go through every day.
