# Mutation testing

## The problem

Of 33 one-line bugs that were planted in 0.2.0 by hand, the module tests and the simulation missed 10. Planting by hand finds only
the holes that one thinks of, so we also ran PIT over the code whose mistakes cost money or show one advertiser's figures to another.

## The planted bugs

Only the kinds of the missed bugs were written down, so we planted 17 of those kinds in today's code. Each was compiled ahead of the
real class, and run against that class's own tests. All 17 survived those, and each now fails a test.

| kind | planted in | now caught by |
|---|---|---|
| An advertiser may read every lower id | `Caller` | `RolesTest`, which had tried only the next higher id |
| A file is not synced (5) | `DraftFile`, `DirectFile` twice, `Durable`, `LocalDisk` | `DurabilityTest`, `LocalDiskTest` |
| A folder is not synced (2) | `Durable`, `LocalDisk` | The same |
| A file offset is cut to an `int` (3) | `DiskFileStore`, `DirectFile`, `CheckedFile` | `LocalDiskTest` on sparse files; `CheckedFileTest`, which writes 4 GiB and keeps the tail |
| A log index or position is cut to an `int` (2) | `RecordFormat`, `IndexState` | `LongLogTest`; `IdIndexPropertyTest`, whose runs now start just below 2³² |
| A comparison before the seal is removed (4) | `Sealer` twice, `Seals`, `Differences` | `SealGuardsTest` |

The simulation can't see a missing sync, because it replaces the very classes that sync. Killing a process can't either, since the page
cache outlives it. The options for a test:

| option | outcome |
|---|---|
| A wrapping `FileSystem` | Not tried: the code uses direct I/O and `RandomAccessFile`, which need the real one |
| A seam in each class that syncs | Not tried: it would test the calls to the seam, and leave the seam's own line untested |
| The flight recorder's `jdk.FileForce` and `jdk.FileWrite` events | Chosen. It shows the real calls in order, changes no product code, and takes about a second a class |

Two surprises: JDK 25 records a write at a position only while *read* events are enabled, and it records no `FileDescriptor.sync`. The
test of the one such sync closes the file and expects the sync to fail. The recorder shows no renames, so a folder sync that moved
ahead of its rename would still pass.

## PIT's scores

PIT 1.30.2 with its default mutators, five threads, on a busy machine. A mutant counts as noticed if a test fails, hangs or runs out of
memory. Only fast tests take part, and the simulations of tokens and rules run 5 and 6 schedules in place of 60. So "before" understates
the whole suite: system tests covered several of these holes, slowly and from afar. "After" adds what the new tests alone notice in the
same code.

| area | mutants | noticed before | of those, by time or memory | noticed after | new tests |
|---|---|---|---|---|---|
| Access | 233 | 139 (60%) | 24 | 184 (79%) | `TokenRoutesTest`, `TokenTableTest` |
| Verdicts | 501 | 439 (88%) | 2 | 472 (94%) | `VerdictBordersTest`, `ClickSpanTest` |
| Rules | 313 | 236 (75%) | 39 | 286 (91%) | `RuleLifeTest`, `RuleTermsReaderTest` |
| Sealing | 398 | 286 (72%) | 16 | 360 (90%) | `SealGuardsTest`, `ClosingTest` |
| `verify`, **a part** | 110 of about 400 | 97 (88%) | 0 | 99 (90%) | Cases in `SealAndAuditTest` |

A few cases for access, verdicts and rules came after these runs, so the scores lack them. We also planted 13 survivors by hand, and all but
one failed a test. That one showed a flaw in its test's data, which we mended.

No survivor showed a bug in the product, and none showed dead code that was worth deleting. The holes that mattered most:

- A search for a void's click could end at the first click that it met, though another was nearer or that one was out of reach.
- A reinstated click could read as void, and the limit on waiting voids could ignore earlier requests.
- A rule could stop after the first 5,000 clicks of a pass, or void a burst that only shared a hash bucket with an offender.
- Two operators could revoke each other at once, and a node could read only the first page of revocations.
- The seal's comparisons back each other up, so no test missed any one of them. Each now has the one wrong answer that only it stops.
- A click in a day's first minute could go on the line of the day before, and an idle advertiser could lose its running total.

## The survivors that are left

| kind | examples | why it has no test |
|---|---|---|
| The same answer, found more slowly | `NearClicks` never ends early; `Descent` takes other step sizes; `BurstCounter` counts more bursts exactly | Tests assert no speed |
| `<` for `<=` on a bound that no rule states | Cache sizes, patience, how many keys are shed | Either is right |
| `null` for a result that nobody reads | The last stage of a step in `RuleRunner`, `Adjuster` or `TokenCache`'s polling | The effect has happened by then |
| Outside the area | 25 of `Dispatcher`'s, in its memory budgets and large bodies | They belong to the HTTP tests, which the profile doesn't run |
| Left to a system test | The audit log's lines for tokens; the bytes of a seal of format 1 | `TokenContractTest` and `FixtureTest` check them |
| Implied by earlier checks | `Seals` compares all lines again, after each shard's were compared | It stays as the last guard of a thing that is for good |

Known holes: the limit of 100,000 tokens; the story of a 0.2.0 history with voids on two clicks; and a mend in which two ledger shards
differ at once, which only the simulation has.

## What went wrong

- **`verify` is only partly measured.** Each of its tests takes about 2 s of DuckDB, and a survivor runs some 50 of them. We guessed a
  quarter of an hour, and stopped at 13 minutes with a quarter done: parts of `Export`, `ExportedArchive`, `InvoiceRootCheck`,
  `RecountCheck`, `SealedPeriod` and `ShapeCheck`. The checks of the chain, the invoices, the evidence and carried rows have no score. Their
  new cases came from reading the code. Of the 11 survivors, the two on a false minimum in a file's statistics got a test, and three need
  an export with carried rows or old voids. An export with one shard would make the run several times shorter.
- PIT runs a class's `@BeforeAll` for every test and mutant. `KeptExports` keeps the exports between them, or each would start a cluster.
- A list in a Maven property matched only its first pattern, and PIT reported a tidy score for 50 mutants of 233. The profiles use elements.
- Two of our new tests passed without testing their subject: in one the void was looked up after the retry that it was meant to race, and
  in the other a click at midnight was not the first of its hour. Only running the mutants again showed that.
