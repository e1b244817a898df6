# The size of the source against 0.3.0

The redesign of `cluster.host` was to leave the source smaller than in release 0.3.0 (b8b6c0a1), new features aside.
**That was missed. Without the features, it is about 10,200 lines larger, or 10%.** The redesign alone added 2,325.

## The method

```sh
journal/experiments/source_size.py 7a4ea795
```

It counts all lines of the Java files under `src/main`, with imports, comments and blank lines, and without `testkit`. Tests, SQL and the console's
scripts are left out. Each commit's net lines go to one of four kinds, so the kinds add up to the difference.

The kinds are model-labelled from the commits' subjects, and the script lists them. A commit that does two things counts under one.
Doubtful ones, such as storing replicas and the routing client, count as features, and so do the later fixes of a feature. That favours the target.

| | commits | lines |
|---|---|---|
| Release 0.3.0, in 991 files | | 99,003 |
| The redesign, with setting rows aside in place of the rescue, and the splitting of long files | 19 | +2,325 |
| Fixes | 54 | +2,343 |
| Speed | 46 | +5,579 |
| **Without new features** | | **109,250** |
| New features | 73 | +26,780 |
| At 7a4ea795, in 1,283 files | | 136,030 |

Counting speed and fixes as features too would still leave it 2% larger.

## What did shrink

| | 0.3.0 | 7a4ea795 |
|---|---|---|
| `cluster.host` | 54 files, 8,025 lines | 25 files, 3,948 lines |
| The longest file | 788 lines | 499 |

Those lines moved into packages of their own, and were not saved.

## Wrong guesses

| part | estimate | its main commits |
|---|---|---|
| [One `FileSet`, and one `BlobStore`](../decisions/file-set.md) | -1,200 | +647 |
| [A replica's life as a state machine](../decisions/replica-life.md), and [setting rows aside](../decisions/set-aside.md) | -700 | +638 |
| [One way to compare replicas](../decisions/comparing-replicas.md) | -500 | +254 |

The estimates took mechanisms with like purposes for copies. Each held rules of its own, which had to stay. Named states and events also take more lines than
flags, and each new file has its imports and constructor. Splitting `RuleTable` into the table, `RuleAdmission`, `ExpectedBackfills` and
`RuleRunners` added 129 lines to its 513.
