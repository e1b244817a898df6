# A wrong value that is copied before it is compared (open)

**Found by** the simulation: at 62b83da, 10 of the 3,600 runs of `WrongStateTest -Dwrong.schedules=120` fail. It has not been seen on real nodes, since it takes a wrong value in a replica's memory.

| plant | seeds on a leader | on a follower |
|---|---|---|
| `VERDICT_RUN` | 9, 93 | 39, 93 |
| `CLICK_CHECKPOINT` | 55, 56 (never seals) | 25 |
| `LEDGER_ENTRY` | | 57 (never seals) |
| `LEDGER_CHECKPOINT` | | 105, 117 |

**Cause**, as far as it is traced. Replicas find a wrong value by a vote. If one copies the wrong state while the sound one is away, the wrong state has two votes. It stays, and the sound replica may be outvoted. No wrong total is sealed.
The even seed 56 has no other fault, so it has another cause, which is not traced.

**Tried.** I meant to pin those ten runs as expected failures. After a few unrelated changes all ten passed: any new message moves every later event of a seed. That shows no fix, and such a test would turn red at random.
`SpreadingStateTest` forces the known cause instead: a follower gets a wrong ledger entry while the third node is down, the sound node crashes, and the third copies. It fails so with each of six seeds, and its twin, in which the sound node stays, passes.

No fix was tried. [The options](2027-01-06-review-of-mending.md#what-is-left) stand: both sides of a dispute would have to rebuild the value from the archive.

**Test.** `SpreadingStateTest`, as a known issue.
