# Speed after the new loops, columns and storing replicas

All runs were on a 32-core AMD EPYC virtual machine that ran nothing else, and all were exact in 300 advertisers. Each build used its own generator, so only the newer one had waiting voids.
They alternated, three runs each, both primed, with `--uneven`, a new seed, 35 to 40 s of warm-up and 15 to 20 s measured. The saturated row, in which both fell behind,
is of ec314c5f, and the others of 57b8584b.

| options | | 0.3.0 | this version |
|---|---|---|---|
| `--rate 3600000` | Confirmed, million/s | 2.09, 2.57, 2.20 | 3.01, 3.58, 3.58 |
| | CPU, µs | 4.5, 3.5, 4.4 | 3.0, 2.7, 2.7 |
| `--rate 2400000` | p99, ms | 1,202, 78, 285 | 32, 35, 32 |
| | CPU, µs | 3.9, 3.6, 3.8 | 2.9, 3.1, 2.8 |
| `--rate 250000` | p99, ms | 18.1, 17.7, 18.2 | 9.8, 10.2, 9.7 |
| | CPU, µs | 9.0, 8.5, 9.2 | 8.1, 9.6, 8.4 |
| | Freshness p99, s | 9.4, 9.4, 9.4 | 2.0, 2.0, 2.0 |

Before that work, the fixes and the host's redesign (278730f8) took 3.8, 4.1 and 4.1 µs at 2.2 million a second, against 4.8, 3.9 and 3.4 for 0.3.0. That is within the noise.

## One slow node of five

Commit a6f1fcae for the routing sender, and its parent for plain HTTP. Five nodes with four cores each, TLS, 250,000 attempts and 5,000 reads a second, 30 s of warm-up and 12 s measured.
The host kept the cores waiting in every run, and by far the most in the first plain one.

| p99, ms | routing: writes | reads | plain: writes | reads |
|---|---|---|---|---|
| Healthy | 28, 30, 29 | 23, 22, 23 | 495, 38, 30 | 16,564, 25, 22 |
| One node has 50 ms more delay | 52, 34, 37 | 118, 26, 29 | 317, 69, 49 | 13,083, 2,650, 2,339 |

The node was avoided after 2.3 to 3.1 s. Why plain reads take seconds was not traced.

## 0.3.0 against format version 1

It alternated with the last build of format version 1, three runs each, both primed, with `--warm-up 20s --duration 15s --check 100`.

| options | | format version 1 | 0.3.0 |
|---|---|---|---|
| `--rate 1500000` | p99, ms | 32, 27, 29 | 31, 27, 29 |
| | CPU, µs | 4.5, 3.4, 3.8 | 4.1, 3.9, 4.1 |
| `--rate 3600000` | Confirmed, million/s | 2.61, 2.39, 2.67 | 2.66, 2.08, 2.42 |
| | CPU, µs | 3.6, 4.0, 3.6 | 3.6, 4.6, 4.0 |
| `--rate 250000 --fault kill` | Longest gap, ms | 470, 448, 467 | 464, 424, 446 |
| | p99, ms | 356, 323, 494 | 348, 298, 343 |
| | CPU, µs | 11.0, 11.2, 12.9 | 11.7, 13.9, 11.4 |
| `--rate 250000 --seal-after 25s` | Cut to seal, s | 6.2, 6.1, 6.9 | 6.6, 8.2, 6.1 |
| | p99, ms | 47, 37, 89 | 47, 131, 123 |
| | CPU, µs | 22.4, 22.1, 25.2 | 28.3, 32.5, 25.3 |

The rows at 250,000 are of a build from before the last fixes, and the host kept the cores waiting in half of those runs. No rate between 1.5 and 3.6 million was tried, so the highest within the limits is not known.
[The journal](../bugs/replicas/2027-01-07-cost-of-the-fixes.md) has other traffic, and runs on a crowded host.
