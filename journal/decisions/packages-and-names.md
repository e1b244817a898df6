# The packages of a click shard, and one name for each class

`core.clicks` had 67 files side by side, and growth, backfill and the resend were mixed with the write path. A module's packages may have no
cycles, and the package was both top and bottom: `ClickShard` calls each feature, and each feature used `Stored`, `ClickMachine` or `SavedShard`.

| option | result |
|---|---|
| Move the files, and let `LayeringTest` count the new packages with their parent | It hides the cycles. Not built |
| The features above the write path, and `ClickShard` above them | `ClickMachine`, `Leader`, `Proposer` and `ClickEntry` would be public, so any module could change a shard's state. Not built |
| **The features below the write path** | 48 files stay. `growth` has 7, `resend` 6, `backfill` 3, and `requests` the 3 that they share with the write path |

Four cycles were simple to break. `ResentRows` gets a `Writer`, and `PreviewBackfill` the stamp, in place of the machine. `BackfilledIds` gets the voids, and
not the entry's groups. `Seed` is only the record, and `Seeds` makes one. The price is that the methods which the write path calls are public, among
them those that change an `Ownership`.

## What stayed

| class | why |
|---|---|
| `UnbornShard` | `ClickShard.Builder` makes it, and it makes a `ClickShard`. An interface between them needs seven methods, with one implementation |
| `Seeds`, `Rehearsal` | They build a `SavedShard` and run a `ClickMachine` |
| `OwnIds` | It checks each `ClickEntry` as that is applied |
| `LineageLookups`, `StrayVoids` | They are parts of the leader, and use its `SharedSearches` and its `Proposer` |
| The lineages in `verdicts` | The replay of verdicts uses them. Moving `KnownLineages` alone was tried, and needed four more members to be public |

The features' tests stay in `storage.clicks`, where they drive a whole shard.

## Names

Forty names stood for two to four top-level classes each, tests included. The client's public names stay, so `core` has `FraudVerdict` and
`GivenCredit`. Elsewhere the test rig mostly gave way. Of the 399 files that changed, each had the same tokens as before, apart from those names and its imports.
One test knew classes by strings: the Raft search's `Fingerprint` would have compared four fields that it must ignore. Nested classes may still share a name.

## Repeated lines

A search for runs of six alike lines found 981 pairs, of which 883 are alike only in shape. Two in the product were one rule written twice: the columns of a
file of verdicts, and those of a listing. The others that were read are components of records, options of commands, methods that delegate, or the recount's own
copies, which are on purpose. The scripts of experiments keep their near-copies of `stages.py`, `run.py` and `lib.py`, since each is what its figures were measured with.

`Upload` had grown from 299 to 447 lines, and `Settlement` now counts its outcomes. `PeriodRecount` grew from 482 to 585, and stays whole: its quick way and its
SQL share the sums, the slice and the fallback from one to the other.
