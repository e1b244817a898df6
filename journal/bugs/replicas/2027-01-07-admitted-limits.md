# How each admitted limit ended

A reading of the journal, the manual and the tests, made by a model, listed what they admitted: lost data (L), wrong answers (W), crashes and hangs (H), security (S), other promises (O),
loosened tests (T), and limits that were added after a failing run (D). *Open* means that there was no time for a real attempt.

| row | what | end | evidence |
|---|---|---|---|
| L1 | A minority of seven nodes | fixed | Up to ten nodes; past that the operator chooses. See [minority-of-seven](../membership/2027-01-07-minority-of-seven.md). |
| L2 | A machine that is put back | fixed in part | Within 24 h the node that knows better stores the clicks again. Prevention was measured, and left out. What stays is in the known issues. See [machine-put-back](../lost-history/2027-01-07-machine-put-back.md). |
| L3 | A disk that lies about syncing | fixed | LyingDiskTest: a disk drops a synced click and its mark, in all six roles, and the click is billed. The test is new, the rescue is not, so it was not seen failing. If no disk holds the click, no fix is possible. |
| L4 | A flip that passes for a torn write | fixed | The lone bit is found by the checksum and written back. PhysicalLogTest.aRecordThatHasLostTheOnlyBitOfASectorIsKeptAndPutRight; [lone-bit](2027-01-07-lone-bit.md) |
| L5 | Holes in the detection of old disks | fixed | The mark of 0.2.0 was reproduced and fixed (`FolderMigrationTest.alsoIfThatMachineHasVotedInALaterTermSince`; old-mark-of-a-later-ballot). A disk that has started over 1,000 times is still believed, and the rescue bills every click (`ForkTest.alsoIfTheMachineHasStartedSoOften…`, one seed; old-disk-that-no-mark-shows). |
| L6 | A carried file that is given up | fixed | See [carried-file-given-up](2027-01-07-carried-file-given-up.md). |
| L7 | A backup believes its last snapshot | speed or feature | By reading: finding rot or a deleted old file each night means reading the whole backup, which `--recheck` does. `AgedBackupTest` shows both coming back. |
| L8 | A restore loses what came after it | product rule | A snapshot can't hold what came after it, and the 24 h horizon refuses older resends. A backfill would be a feature. Not run. |
| L9 | A disk's error taken for an absent file | fixed | See [cold-links-dropped](../cold-storage/2027-01-07-cold-links-dropped.md). |
| L10 | Slow scrubbing of old files | speed or feature | `scrub.rate` sets the pass's length. Absent files are found by the census; rot needs the reading. Not run. |
| W1 | A wrong value wins the vote | fixed in part | A replica that serves alone replays before it stores for a backup, a copy or a full disk. `SpreadingStateTest.soIsOneWhoseReplicaWasAskedForABackupMeanwhile`; wrong-state-that-spreads. Left on purpose: followers that serve but confirm nothing for 20 s, where a replay would stop a shard for one slow disk. |
| W2 | Senders share a wrong time | no fix possible | Lost `clock` files are fixed (`ClockLeapTest`; [lost-clock-files](../time/2027-01-07-lost-clock-files.md)). What is left, machines and senders or an operator who share one wrong time, gives the same inputs as a true outage. The rule for `local` clusters is the product's. |
| W3 | A leader's wrong lookup is believed | attempt failed | With every replica looking ids up again the duplicate stayed hidden, but one page that is damaged everywhere then kept a replica from replaying its log. `ClickLeaderTest.aLoggedDuplicateIsReplayedWithoutTheFileThatHasItsClick`; believed-leader. |
| W4 | A figure below zero after a wrong decision | fixed in part | A void that the leader alone forgets is contradicted before delivery (`aVoidThatTheLeaderForgetsTakesNoTotalBelowZero`). After a wrong lookup or a fault of all replicas a total can still go below zero; both attempts at that failed. `norDoesOneThatAllReplicasForget`; believed-leader. |
| W5 | A wrong ledger leader is believed for 10 s | fixed | A view is shown once a second replica has made it, also with one of three down. `BelievedLeaderTest.anEntryThatAWrongLedgerLeaderHasShownStays`; believed-leader. Left: a leader that no other replica serves within 3 s of. |
| W6 | Derived state that is not checked | fixed in part | A batch's number, time, end and changes are seconded before delivery, and a checksum guards the first three to the ledger's replicas. `aWrongTimeInABatchDoesNotMoveTheWatermark`; believed-leader. Not reproduced or worked on: the leader's sums, batches from a checkpoint, the note of delivered batches, recent answers and small rankings. |
| W7 | A crash before `outvoted` is written | fixed in part | It needs a wrong stored checkpoint, and so only W1's rest or W8's. The crash before `outvoted` is written was not reproduced or closed. |
| W8 | The weakness of CRC-32C | fixed in part | Reproduced with a verdict run whose peers had restarted; they now read the file for its second checksum. `SpreadingStateTest.aWrongFileWithTheRightCrc...`; disguised-file. They confirm no state meanwhile. Left: a peer that has merged the file away since its restart, or can't read it. |
| W9 | Wrong verdicts that are not mended | fixed in part | Verdicts that change no digest are judged again: `UnseenVerdictsTest`; [wrong-void-that-cancels](../voids/2027-01-07-wrong-void-that-cancels.md). The bounds on age and size stay. |
| W10 | Unexplained differences from the recount | open | Not seen in about 1,100 whole-system schedules, too few to show anything. |
| W11 | `status` blames clocks | fixed | See [starting-clock-blamed](../time/2027-01-07-starting-clock-blamed.md). |
| W12 | A file cut in its last value | no fix possible | By argument: a number that is cut at the end of a file, or an id whose digits became zeros, is byte for byte a valid one. |
| W13 | Stories past 100 verdicts | fixed | Entries past the 200th verdict have their cause and are `complete` (`NettedVerdictsTest`), except those of format version 1. A story and a click's own list still end there; paging them would be a feature. [turns-past-the-story](../voids/2027-01-07-turns-past-the-story.md) |
| W14 | A restored rule's voids | fixed | See [restored-rule-keeps-voids](../backups/2027-01-07-restored-rule-keeps-voids.md). |
| W15 | The chance that digests agree | speed or feature | Not reproduced. Wider digests need a new format of seals. |
| W16 | A wrong index of old rows | fixed | `WrongRecountTest`, `RecountServiceTest`; [wrong-index-that-stays](../clients/2027-01-07-wrong-index-that-stays.md). |
| H1 | A day that never seals | fixed in part | As W1, with the same rest. |
| H2 | Replicas that are all outvoted | no fix possible | For the rest, by argument and not by an attempt: the one checkpoint left is known to be wrong, and the logs before it are trimmed. A ledger or control shard has no other source, so going on by itself would serve a wrong value. It takes faults on all three replicas. `OutvotedStateTest` shows the halt and the operator's way out. Replaying a click shard from its archive was not tried. |
| H3 | A newcomer gives way to its old log | fixed | Shown by a script, then cured by the candidate's pre-vote. RecoveryTest.aNewcomerThatGaveWayToItsOldLogComesBackWhenItsVoteIsNeeded; [newcomer-needed](2027-01-07-newcomer-needed.md). A second loss during the joint change itself still stalls. |
| H4 | Most logs of a shard are lost | fixed | With an operator's word. See [two-emptied-disks](../lost-history/2027-01-07-two-emptied-disks.md). |
| H5 | An id with millions of rows | fixed | `PeriodRecountTest.norWhenThatIdIsVoided` passes with 3 million times in 128 MiB and no spill. An id's distinct verdicts must still fit. [stuck-sender-and-a-void](../voids/2027-01-07-stuck-sender-and-a-void.md) |
| H6 | No seal under load | fixed | Probably the recount's nice value ([seal-on-a-busy-machine](../seals/2027-01-07-seal-on-a-busy-machine.md)). Saturated nodes with 2 cores sealed, and so did a recount that was slowed to over 20 minutes; not repeated on separate machines. [sick-node-runs](../membership/2027-01-07-sick-node-runs.md) |
| H7 | A page that is damaged everywhere | fixed | Only the gateway's message that needs the file is refused, after one stop; shown before and after on three nodes. `ClickLeaderTest`; [page-damaged-everywhere](2027-01-07-page-damaged-everywhere.md) |
| H8 | A verdict run that is lost everywhere | fixed | Verdict runs were already made again (`LostEverywhereTest`; the replay is still untimed at full size). Locators that are mended, or have yet to be checked, now are too. A wrong one whose check gave up is still refused. [derived-files-lost-everywhere](2027-01-07-derived-files-lost-everywhere.md) |
| H9 | A leader with slow reads | fixed | See [stuck-leader](2027-01-07-stuck-leader.md). |
| H10 | A silent data connection | fixed | See [silent-connections](2027-01-07-silent-connections.md). |
| H11 | Background threads stall a node | open | Not provoked; at saturation no collection stopped a node for over 0.31 s. [sick-node-runs](../membership/2027-01-07-sick-node-runs.md) |
| H12 | A part that can't be opened | fixed | Shown on three real nodes with a manifest of mode 000, and passed there after the fix. `ReplicaScrubTest`; [part-that-may-not-be-opened](2027-01-07-part-that-may-not-be-opened.md) |
| H13 | A founder is lost before the founding | fixed | One founder draws up the whole list once all answer together. `FoundingTest`; [founder-lost-before-the-founding](../lost-history/2027-01-07-founder-lost-before-the-founding.md), [founders-with-new-data-folders](../lost-history/2027-01-07-founders-with-new-data-folders.md) |
| H14 | Fifteen minutes of `retry` after a stop | product rule | The wait keeps one bad time server from sealing the future, and `clock --confirm` ends it. |
| H15 | Network threads as the bottleneck | speed or feature | By reading; not run again. A request that waits in a socket is not yet confirmed, so only time is lost. A refusal costs those threads half of what taking it does, so it would not shorten the wait for long. More nodes do. [lean-gateway](../../decisions/2027-01-06-lean-gateway.md) |
| H16 | Slow work on the click loop | speed or feature | By reading; not reproduced. Both are reads that end, the void's after 0.4 s by arithmetic. A task that holds the loop for 1.5 s moves the lead, and so does a disk with [slow reads](2027-01-07-slow-reads-keep-the-lead.md). |
| H17 | A round trip of over 0.6 s | fixed | The waits follow the round trip. Three real nodes serve and fail over at 0.8 s; a write's 4 s still set a limit. `LongRoundTripTest`; [long-round-trip](2027-01-07-long-round-trip.md) |
| H18 | Ten million names, and a crash in a move | speed or feature | By reading; neither half was run. The names last for over 20 years, and ext4's `large_dir` lifts the limit. The crash leaves a sound file on the data disk, which costs its space; deleting `SHARD/moving` moves it. |
| S1 | Certificates can't be revoked | speed or feature | Revoking certificates is a feature. `ShutOutTest` shows that a removed or replaced machine is refused, but a stolen key is not; docs/security.md says so. |
| S2 | A node that is cut off honours tokens | fixed | After an hour, also across restarts. See [cut-off-node-honours-tokens](../access/2027-01-07-cut-off-node-honours-tokens.md). |
| S3 | A restore revives tokens | fixed | See [restore-revives-tokens](../backups/2027-01-07-restore-revives-tokens.md). |
| S4 | `admin` without `seen-tokens` | fixed | See [admin-without-its-file](../access/2027-01-07-admin-without-its-file.md). |
| S5 | No limit on rates | speed or feature | A limit on requests a second would be a feature. Memory and turns are already bounded by token. |
| S6 | No encryption, and a short key | speed or feature | Encryption would be a feature. The key's length was not worked on. |
| S7 | What one export can't prove | fixed | Page indexes: reproduced and refused (`SealAndAuditTest.refusesAPageIndex`; forged-page-index). No fix is possible for the rest, as before. |
| S8 | 100,000 tokens | fixed | See [limit-of-tokens](../access/2027-01-07-limit-of-tokens.md). |
| O1 | Changes that can't be explained | fixed | Netting is fixed, and causes past 62 days are the product's rule. A restored click leads to the recount's entry: `RestoredClickTest`; [restored-clicks-entry](../backups/2027-01-07-restored-clicks-entry.md). |
| O2 | Promises that other rows contradict | open | The promises point to the known issues, which is no fix. |
| O3 | Gaps of over 2 s | open | At 250,000 attempts a second a kill cost 0.44 to 0.47 s, as with 62b83da. The gaps at full load on separate machines were not reproduced. [sick-node-runs](../membership/2027-01-07-sick-node-runs.md) |
| O4 | Slow rebuilds at saturation | speed or feature | Not measured again, so the cause is still unknown. docs/internals/fault-tests.md now states it. |
| O5 | A rule with 500,000 bursts | product rule | By reading: past 500,000 bursts the rule and its preview fail aloud, and its voids so far can be retracted. A later void is credited on a later invoice, so sealing needn't wait. `RuleMemoryTest` shows the like failure for lack of heap. Not run at 500,000. |
| O6 | An unguarded way back in an upgrade | fixed | Real nodes went 62b83da -> new -> 62b83da -> new under load, with exact invoices. `ClickWayBackTest` and `LedgerWayBackTest` pin files and packed states to what 62b83da wrote (seen failing on planted changes); a test, not a guard at run time. BatchIntake's gate has a test. The manual now says that the old release may stay up and answer 503. way-back-unguarded |
| O7 | A replay holds up live clicks | speed or feature | By reading; not run. Live clicks under a replaying token wait or get `retry`, and none is lost. A token of its own for the replay avoids it. [id-lookups](../../decisions/2027-01-06-id-lookups.md) |
| O8 | Frozen zone rules | fixed | A seal states the lengths of the days before it. Seals from before format version 2 still need the old rules. [verify-after-a-change-of-law](../voids/2027-01-07-verify-after-a-change-of-law.md) |
| O9 | Stale pages | fixed | docs/internals/fault-tests.md names the later runs and their missing seal; raft-log.md, consensus.md and the page on scrubbing point to the fixes. "Not mended" in consensus-checks (line 293) is left, as its fix was not confirmed. |
| T1 | `WrongStateTest` skips audits | fixed | Amid faults `WrongStateTest` runs `MendAudit` again, and asks that the mend is told unless that replica started again first. CI still runs 2 seeds a plant; seeds move with every commit, so scripted cases are pinned instead. |
| T2 | The simulation keeps marks | fixed | `ForkTest.afterAPowerCutTookTheMarksOfAnOldDisk` runs the case that was taken out, and demands every click and exact seals. `SimulationTest` still keeps a mark, as it demands one history; `IdentitySchedule` is unchanged. |
| T3 | Totals below zero are excused | attempt failed | Without the excuse 32 of 160 seeds of `WrongDecisionTest` fail, so it stays. As W4. |
| T4 | `MendAudit` excuses mends | fixed | `WrongDecisionTest` excuses only the replica with the fault, or one that starts from a state that no unexcused replica saved. `MendAudit` excuses only a damaged shard, until 2 s after its disk is sound. [loosened-simulation](../tests/2027-01-07-loosened-simulation.md) |
| T5 | Failures after a bad disk are excused | fixed | Excuses end once the disk is sound; full and faltering disks no longer lift the check of checkpoints. [loosened-simulation](../tests/2027-01-07-loosened-simulation.md) |
| T6 | Carried files are not awaited | fixed | Named carried files were awaited with their checkpoint; the audit now also awaits those named later. Same file. |
| T7 | `ENTRIES_EQUAL_RECOUNT` was loosened | fixed | `EntriesNeverChange` is byte for byte as before b3d754f. `NettedVerdictsTest`; [netted-verdicts](../voids/2027-01-07-netted-verdicts.md) |
| T8 | A scenario was dropped | fixed | ClockTest.allClocksLeapAndTheStampsStayTrue records a history with all clocks 25 h ahead, on a cluster that is not local, under every rule. |
| T9 | Changes that followed failures | not a bug | By reading the four commits: the wait makes the old disk really old; the counts come from the archive's rows while the 303 clicks and their cost stay fixed; the 5 s are for a heartbeat; the damage is the test's own flip. The failover bound's later start was not re-examined. |
| T10 | Tests skipped by the environment | fixed | .ci/run ends with .ci/list-skipped, which names each skipped test and why. It does not fail the build. |
| T11 | Never under real faults | fixed in part | Recorded runs had rules, tokens, top ads, hours, days, backups, up to six days and seven nodes under real faults, outside CI. Zones and torn blocks remain. [sick-node-runs](../membership/2027-01-07-sick-node-runs.md), [checks-of-the-release](../../measurements/2027-01-08-checks-of-the-release.md) |
| T12 | Long runs of older code | fixed in part | 100,080 new schedules of consensus passed after the last change to it. The whole system had only a few thousand. See [checks-of-the-release](../../measurements/2027-01-08-checks-of-the-release.md). |
| T13 | Mutants of `verify` | fixed in part | 16 new cases for checks that could be taken out unnoticed; exactly those failed with the checks removed by hand. A second PIT run gave 23 of about 400 mutants in 18 min and was stopped, so there is still no whole score. The 0.2.0 story and the two log bugs: no time. untested-refusals-of-verify |
| T14 | Times are not asserted | speed or feature | Tests assert no speed, by rule; failover times are asserted in simulated time. Measured: 8,678 writes under faults all ended within 4.8 s. The full-size runs need machines. |
| D1 | A day may never seal | fixed in part | As W1. The manual's exception for a replica that serves alone is gone. |
| D2 | A copied wrong state stays | fixed in part | As W1. |
| D3 | Outvoted replicas halt | no fix possible | As H2. |
| D4 | The second checksum | fixed in part | As W8. The read-back still doesn't hash ids again. |
| D5 | Rebuilt runs are not compared | fixed in part | In part, also for K59's runs: rebuilt and merged runs are made twice on their replica (`RunVerdictStoreTest`). They are still not compared between replicas, which needs a new format. |
| D6 | Netted entries | fixed | The exception is gone from docs/promises.md. Netting remains only for batches of format version 1. |
| D7 | Figures below zero | fixed in part | As W4. |
| D8 | A machine put back, and 2 s of marks | fixed | By the rescue, with no new code: the witness forgets all marks since the copy, and 1,000 of 1,000 schedules bill every click, 487 through a fork; 26 of 60 fail without the rescue. Simulated only; `hard-case-image` was not run. The limits of forks apply. old-disk-that-no-mark-shows |
| D9 | A fabricated cluster's mend | not a bug | By reading: the fabricated past really lacks those voids' histories (RealDays writes none), so the mend is true. Only the benchmark's rig makes such a cluster. |
