# The id table lies on huge pages, and still grows with its ids

**Problem.** The fingerprint table took 175 to 184 ns an attempt over three replicas, and searching it 64 more on the leader. A prototype that was
sized at the start for the benchmark's 32 million ids, on huge pages, saved 108 to 257 ns. It did not say which half did that.

**The floor.** A new id costs one cache miss to search and one to insert, about 7 ns each when misses overlap, and 10 ns of arithmetic.

## Options

`IdIndexBenchmark`, one replica, on a busy AMD EPYC virtual machine. Nanoseconds an attempt at 50, 75 and 100 million ids. The lookup includes about 50 for old retries' files.

| option | lookup | locator and table | table at 100 million ids |
|---|---|---|---|
| As it was, two runs | 133, 163, 152; 147, 177, 266 | 56, 79, 58; 57, 83, 50 | 0.5 GB |
| **Parts cut from slabs of huge pages**, at the same moments | 123, 167, 153; 129, 163, 247 | 62, 83, 64; 62, 84, 60 | 0.5 GB |
| Slabs, and sized at the start from a budget of 800 MB | 155, 133, 144 | 43, 41, 46 | 0.7 GB |
| The same with 4 GB, which a full day needs | 204, 212, 192 | 78, 82, 84 | 3.3 GB |

Those totals are too noisy to show the slabs' gain, so the first two were profiled side by side, with 150 million ids:

| ns an id | ordinary pages | slabs |
|---|---|---|
| Search | 66 | 51 |
| Insert and split | 47 | 41 |
| Build at a start | 25 | 15 |

## Decision

Slabs are kept. They save about 27 ns an attempt with two computing replicas, and two fifths of the time that a replica takes to start.

Sizing from the budget is not ([patch](../experiments/table-sized-from-its-budget.patch)). It wins 20 ns only if the budget happens to fit the run. With a real
budget it loses 70: a segment's ids no longer share cache lines, and searches range over more memory. It would also take gigabytes from every small cluster. Growth itself is cheap: splits
are 16 ns an id, and end after the first day.

## Wrong guesses

- That huge pages would bring a search's misses from 44 ns to about 15. They gave 32. In a virtual machine the host's own pages probably set the rest; that was not traced.
- That the prototype's gain came from never growing. Much of it came from a table that was exactly as large as the benchmark.

## Waiting voids

While any void waits, each attempt asks whether one waits for it. With 5,000 waiting that took 122 ns an attempt over three replicas, mostly in probes of a half-full hash map,
whose branches can't be predicted. The plan was to let the leader alone look, and log its hits. That changes the log's format, and a leader's wrong miss would go unchecked.
A filter of 16 bits or more an id now stands before the map, so nearly every attempt costs one hash and one predicted branch, and both computing replicas still look.
