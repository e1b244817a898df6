# Following the deployment guide

The guide and the systemd unit had been written, and tested on one machine, but nobody had followed them. We did, on three virtual
machines of 4 cores and 16 GB and a fourth of 2 cores for the operator and the load: the release archive, `prime`, `init`, TLS, the
unit, tokens, a rolling restart, backups, and a restore onto the same three machines. The machines' own init was not systemd, so
systemd 252 ran as process 1 of a set of namespaces on each. Starting at boot was therefore not tried.

The restored cluster had the same counts, answered an old click `duplicate` to an old token, refused the old certificate authority,
showed its gap, and then took 250,000 attempts a second exactly.

No day ended in that run. So one node of 0.2.0 later recounted and sealed two days under the same unit, in namespaces on one machine,
and systemd brought it back after a SIGKILL. The upgrade from 0.1.0 was followed on three local nodes at 12,500 attempts a second, and
was exact. Started on the upgraded data, 0.1.0 named the format that it can't read, and 0.2.0 served from it again afterwards.

## What it found

| found | by | now |
|---|---|---|
| With TLS, one hiccup made the client open 3,072 connections at once. It confirmed 2,000 attempts a second for 20 s | `bench --tls` from cold | The client opens two at a time in each pool |
| A backup copied 24 MB/s, and at the peak it ended only after the load had | A backup under load | Four shards at a time. At 250,000/s, 532 MB took 31 s and the next 261 MB 23 s, with no round repeated |
| The size of a backup's pieces followed an internal constant, so a command and a node of different builds disagreed | Using a newer command on the running nodes | Fixed at a mebibyte, and a failed copy says why |
| `status` took a node that had just stopped for healthy until its last heartbeat aged | Reading it with a rolling restart in mind | A node that doesn't answer is a problem |
| Survivors logged nothing when a node died | `status --watch` through a kill | One line when it goes, and one when it is back |
| `copy.rate=0m` was accepted, to divide by zero at the first catch-up. An impossible heap or `data.dir` failed without naming the setting | Twenty wrong configurations | Refused at start, by name |
| A byte order mark made the first setting unknown | The same | Ignored |

About 110 variants of a file of clicks and one of voids, as spreadsheets and editors save them, found no misreading.

## Rolling restarts

At 250,000 attempts a second, with primed nodes. Every run was exact, and each row is one run.

| where | pause between nodes | p99 of the run | worst 5 s | longest gap |
|---|---|---|---|---|
| Separate machines with TLS, before leads waited for a warm node | 40 s | 363 ms over 150 s | 782 ms | 440 ms |
| One machine, 10 cores | none: all three within 7 s | 162 ms over 70 s | 737 ms | 229 ms |
| The same | 20 s | 57 ms over 65 s | 221 ms | 202 ms |

These gaps may be too short. During an upgrade that stopped the cluster for 5 s, the generator reported a longest gap of 419 ms: it
looked only at the first request to be confirmed afterwards, which was a new one. That is fixed. The percentiles were not affected.

We had expected the stop to hurt. It takes 0.3 s and hardly shows. What hurt was the return, when a node with cold code was given its
shards' leads at once. Leads now come back after 15 s, and the guide asks for a pause. The separate machines were not timed again.

## The whole suite on two cores

Release 0.1.0 took 52 minutes on two cores that other builds also used, and three of its tests failed.

- A node that was wiped while it joined a shard was never sent that shard again. This was a real stall, and is fixed.
- Two test runs on one machine picked the same ports. A block of ports is now reserved by a socket.
- A test expected every row of an import to be `accepted`. On a slow node the client sends rows again, and they are `duplicate`.

With those mended, all 878 tests of commit aea3bee passed on the same two cores, in 43 minutes.
