# The figures of release 0.5.0

## A trial of the scripts

At 9f200278, one run each on one 32-core machine, by [`compare.py`](../experiments/click-path/compare.py). All were exact. The generator's heap could still grow, which lengthens its pauses under a backlog.
"Wait" is how long the cores waited for the host's in that run.

| case | wait, s | million/s: p50 / p99, ms |
|---|---|---|
| Java client | 38 | 0.25: 13 / 20; 1.5: 17 / 30; 2: 24 / 47; 2.5: 22 / 54; 3: 55 / 267; 3.5: 75 / 1,192. Offered 5.5, it then confirmed **0.42** |
| Java client, after 48 million attempts | 0.3 | 4: 45 / 1,293, at 1.94 µs. Offered 4.5, 5 and 5.5 for 8 s each, it confirmed 2.47, 1.30 and 2.39 |
| JSON | 64 | 0.25: 10 / 16; 1: 12 / 22; 1.4: 14 / 25; 1.8: 19 / 47; 2.2: 23 / 55; 2.6: 128 / 1,665. Offered 4, it confirmed 1.23 |
| 0.4.1, Java client | 0.2 | 0.25: 7 / 13; 1.5: 9 / 18; 2: 14 / 29; 2.5: 16 / 35. Offered 5.5, it confirmed 2.03 |
| ClickHouse | 34; 0.3 | Offered 5.6, it confirmed 3.66. Offered 6.4, 5.51, at 1.81 µs |
| The baseline | 34 | Offered 2, it confirmed 0.94, at 9.5 µs |

Each of the four clusters fell behind after 75 to 90 million attempts, mostly with idle cores.
