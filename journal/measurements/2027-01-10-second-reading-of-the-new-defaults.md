# A second reading of the new defaults, and of the tests that changed with them

This is the check of a model that did not write the code. It read the changes to the tests of 0.4.1 (732b362d), and then used a real cluster of three local nodes as a sender and an operator would.
The machine was overloaded, so nothing was timed. The fixes below are its own, and nobody else has read them.

## The tests

No bound or timeout of a fault test was loosened. Three tests had grown weaker, and are restored. Two more are weaker, and stay so.

| test | change | verdict |
|---|---|---|
| `PutBackTest` | Two cases before an upgrade's finish were deleted | **Weaker, restored.** One was what showed that a log needs its *own* voters' word, without which [confirmed clicks were lost](../bugs/lost-history/2027-01-10-undone-move.md). With that condition cut from `Homecoming`, the two nearest schedules still passed. The new case deletes the passed marks, and then fails 24 of 24 runs |
| `AttemptRowsTest` | The round trip through varint rows went with their writer | **Weaker, restored.** Their reader stays, and opens old logs |
| `NodeClockTest` | New expectations after a stop and a restore | They are the new rule. One allowed a lag of 5 minutes where it had allowed none: **restored** |
| `BacklogTest` | Rewritten without the pull | As strict up to 12 h and under an operator's steps. **Weaker for a `local` cluster:** random senders became three that keep up. That is a true step back from 0.4.1, and a known issue |
| `WrongDecisionTest` | 80 seeds in place of 24, after a failure | Each seed's audit is unchanged, and the old seeds still run. The old test wrongly assumed that three seeds always make something wrong. But "some mend is told" is **easier** with ten. The strict form, a mend in each seed that had an error, is not built |
| `ClockCatchUpTest`, now two `FullStopTest`s | Replaced | They demand the rule from both sides: 12 h less 10 s leaps and 12 h and 1 s doesn't, a day's leaps add up, years move nothing, late clicks stay valid, and a false leap leaves totals exact |
| `ClockLeapTest`, `RouterTest`, the script of the flapping node | A wait for a lag, and two tests of the pull, went | Deleted behaviour. The first gained a case |
| `ForkSchedule` | A stop of 13 h, not 1 h | Needed for the lag that it still asserts |
| `HealedAudit`, `Disk`, `Readers`, `Observer` | Two new files are allowed, and a watermark ahead | Both names are exact, and only the planted false leap may be ahead |
| The simulation's random streams | Every seed tells another story | Same odds, ranges and counts. A search found no test that names a seed for a bug that it once found. Changing all seeds at once does forfeit what earlier green runs proved |
| `InheritedFilesTest` | Waits up to 11 s before its audit | The old one passed by the phase of a 10 s timer. The wait is asserted, and the audit unchanged |
| `ArchiveProtocolTest` | Waits for the founding | Exactly two writers are still demanded, and the old timing has a case of its own |
| `TokenRoutesTest` | Calls `check` with the control shard out of reach | Same refusal demanded |
| `RollingUpgradeTest` | From 0.4.1 only | Same seeds and steps. Rolling from older releases is deleted behaviour |
| `OldFormatTest`, `FixtureTest` | Seven pairs of versions, one older node, and `BesideOlderNodesTest` | Stricter |
| `DiskFaultTest`, `TestCluster` | Only logs in sectors | Every loss now runs on them, where two did. Torn plain logs remain in `LogCrashTest` and the fixtures |
| `LogCrashTest`, `SpareFilesTest` | The layout is fixed for each run | As strict |
| `DrainedReplicaTest`, `ForkTest`, `UnfinishedUpgradeTest` | Format 4 is the unfinished one | Same seeds and demands |
| `FenceTest`, `StoringReplicaTest`, `DigestTableTest`, and the cases of closed gates elsewhere | Deleted | Deleted behaviour |
| `ClickWayBackTest`, `LedgerWayBackTest` | Files of format 4 | As strict. 0.4.1's own code was run against both files, and gives the same bytes |
| `alerts-test.yml` | Causes got a `job` each | Needed to see each alert fire. It looked only at steady states: see below |
| `ReleaseTest`, `HttpsTest`, the console's tests | New messages and labels | As strict. One case of the console now demands the opposite, on purpose: an earlier watermark shows none of today's figures |

The deleted tests of the word lists, and `NotesTest`, were not compared case by case.

**`docs/promises.md` promises less in two places,** both by the new rule of time. A leap of all clocks at a start now moves stamps, by up to 12 h a day. And after longer stops the cluster needs an operator, where it had needed none.

## Finds

| what was done | what happened | now |
|---|---|---|
| A restore behind a proxy that answered 200 with plain text for 12 s | Sound files were left out with a warning and exit 0, or the snapshot was called damaged | Text or JSON with no ETag is waited out. The four such runs then restored all 41 files |
| `import` with `http://` at a TLS port | It printed nothing for 45 s, when it was stopped. Its check looked for the code in an exception, and the code comes in an answer | It ends at once |
| `clock --confirm` with the true time, against machines 3 days ahead, within 5 minutes of a restart | Success, and no word that the machines are wrong. Any leap made it pass for a repeated step. The time didn't move. `ClockLeapTest` had failed on this once | Only an operator's leap counts |
| A disk in doubt, and then its end | Three pages. `ShardHasNoLeader` ran before the rule that holds it back, and `ClicksStopped` fired as its cause ended | One page |
| A void file that ends in `Total`, or in psql's `(3 rows)` | A void of that id | A bad row. `'Total` is the id |
| `--url 127.0.0.1:8000` | "Illegal character in scheme name" | It asks for `http://` or `https://` |

Left as they are:

- A shard whose replicas all halt sends `ShardHasNoLeader` and then `ReplicaHalted`. While `ReplicaHalted` or `ReplicaFailing` fires, a dead node opens only a ticket.
- `import` says "ignoring ccy" of a column that it does judge.
- `status` at a peer port keeps trying, with `certificate_required`.
- A restore ends at a proxy's 403, with a clear error.

## What held

| what | result |
|---|---|
| 22 clicks with currencies under other names and types, and 9 among 9,000 that break a learned layout | All as the manual says |
| 23 voids and credits with unknown, empty, misspelt and non-Latin names, declared or not | Likewise |
| Listings of clicks, left voids, `causes.csv`, both exports of credits, `credits list` and dry runs, sent back | None needed a declaration |
| A growing file, by its path and as standard input | The half line was held back |
| 119 variants of a file of clicks and one of voids | No id, time or sum was misread |
| 13 kinds of single wrong answers from a proxy before MinIO | 12 restored the same 41 files. The other is the 403 |
| `status` with one node killed, and a second paused; a missing, wrong or unreadable `--ca` | Each named its cause |

Alerts were tried with `promtool` on made-up series, and not with a Prometheus that scrapes a cluster. No fault tried there sent no page.
