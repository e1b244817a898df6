# The baseline

The baseline is commit **17506a5**, the first on which the demo was exact on three real nodes. Nothing had been tuned. Later
versions are timed against it; see [speed](speed.md) for the steps and [benchmarks](../../docs/benchmarks.md) for today's figures.

```
git checkout 17506a5
./clickledger bench --rate R --cores 0-9 --generator-cores 12-23
```

Three nodes shared 10 cores of an otherwise idle 32-core AMD EPYC virtual machine. Requests had 100 attempts. Each row is one
run, with 30 to 35 s measured.

| offered, attempts/s | confirmed | CPU an attempt | remark |
|---|---|---|---|
| 250,000 | all | 23.7 µs | p99 563 ms, after only 25 s of warm-up: the compiler needs about 45 s |
| 1,000,000 | 852,000 | 11.2 µs | saturated |
| 2,000,000 | 888,000 | 10.8 µs | saturated |
| 3,000,000 | 902,000 | 10.6 µs | saturated |

So its capacity was 850,000 to 900,000 attempts/s, about that of Kafka and Flink on the same cores.

The ten-minute run at 25,000 attempts/s (`--scale 0.1 --duration 10m`) was made on a machine crowded with other work. It held
the rate and was exact, with 82.8 µs an attempt and a freshness p99 of 2.6 s. Its confirmation p99 was 186 ms, **a miss** of the
50 ms target. It was not repeated on an idle machine with this commit.

A later run, on a faster machine of the same kind and after 45 s of warm-up, held 1,000,000/s for 30 s: 8.8 µs, p99 1,236 ms, exact.
