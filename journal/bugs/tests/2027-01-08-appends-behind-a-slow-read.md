# Appends queue for ever behind a slow read, in the simulation

**Found by** a model that tried to break the fork rules.

**How it shows.** With disks that take 450 to 800 ms, writes stay unconfirmed for 120 s after a restart, under a stable leader. That was 7 of 15 runs, and
also 7 of 15 with release 0.3.0. No run hung without the restart. The first guess was the fork rules, which the second figure rules out.

**Cause.** While the leader reads an entry from disk, `Sender` queues later appends. It then passes each through `loop.blocking`, even an empty probe. The simulation
charges each such call a disk's delay, so the queue never empties. On a real node a probe touches no disk, so by reading it doesn't hang there. No real slow disk was tried.

**Fix.** Queued appends that need no read leave as soon as the read before them ends. `SlowDiskRestartTest` fails 2 of 10 seeds without that. With it, 40 of 40 runs confirm within 12 s.
