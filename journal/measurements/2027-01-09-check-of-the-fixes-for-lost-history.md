# The check of the fixes for lost history, tokens and verdicts

An independent check of 0.4.1, made by a model in about 20 minutes, on real nodes on one busy machine. The build had the fixes up to "Serve spend and the feed while a quiet shard's last run can't be read".
Unless a row says otherwise, three nodes lost history in one way: node 3 was away, node 2 was put back from an image and trusted, and node 1 returned with the rows.

## Finds

| find | runs that showed it | control |
|---|---|---|
| [A resend bills a duplicate](../bugs/replicas/2027-01-09-resend-bills-a-duplicate.md), or two clicks as one | Two comparisons of counts, and one run of each case up to the invoices | Both hold. 0.4.0 bills no duplicate |
| [The list asks for a retracted rule](../bugs/voids/2027-01-09-list-asks-for-a-retracted-rule.md) | 2 | Holds |
| [A reset admin token is no operator](../bugs/replicas/2027-01-09-reset-admin-is-no-operator.md) | 2 | Holds |

Each comparison gave 1,511 ids up to four clicks, backfills, voids and retractions, mostly at random, and with far more changed times than real senders have.
Over 30 h of lost history, 243 ids had another count after the resend, 148 of them a higher one. Over 3 h, with the resend 30 h later, 30 had, all higher.
Their first runs showed no difference, because the checker looked numbers up among ids that are strings.

## What held

Each was run once.

| case | result |
|---|---|
| Three lost credits, of which one had been entered again | Each is there once, also after three resends |
| A lost rule, and the lost retraction of an older one | Both are listed until they are made again, and the counts are then right |
| Four nodes, of which a click shard loses a retracted rule's withdrawals | The earlier check's script passes |
| Only node 1 is upgraded from 0.4.0 | The revocation is repeated, the credit entered, and the rule listed. Clicks of 31 h were too old, and were counted by a second resend after the upgrade |
| Only node 1 is still on 0.4.0 | The old clicks and their voids are counted rightly. The credit and the revocation are lost in silence, as in 0.4.0 |
| `token reset-admin`, with the new files on the one upgraded node, and no loss | The old token gets 401 on all nodes, also on those of 0.4.0, through their upgrade, and on one that starts alone |
| The scripts of K137 and K138 | All three pass |
| A void with no time in a restore's gap, for a reused id | It is rejected as `ambiguous`, and takes the right click once it has that click's time |

The deleted script of the last row fails with `--after` as it was committed, since its sender then gives the other click's time. It passes with that corrected.

## Changes to existing tests

| test | verdict |
|---|---|
| `ForkSchedule.returnAfterADay`, `LostMachinesTest` | As strict. The case of clicks that are too old moved from 25 h to 14 days with the product's limit, and the simulation now audits the day-old ones |
| `ForkSchedule.damageTheWitnessesCheckpoint` | Stricter: every item must be readable, and the audit always runs |
| `ForkSchedule.asSent`, `SetAsideOperator` | As strict. The first takes off only the backfill's name, and the second resends in one more case |
| `TokenTableTest` | Stricter |
| `GapVoidsTest` | As strict. It demands the final rejection at once, where it first demanded a retry |
| `SignedTokensTest` | As strict. The limit of checks a second is gone, and its tests were replaced by three. None fills the queue of 4,096 |
| `LostAdminFolderTest` | As strict for the new runbook. It no longer runs the old one, which copies only `cluster.def` |
| `RestoreIssuesTest`, `SendingIssuesTest` | Their expected failures became ordinary tests elsewhere. That of the preview is stricter. That of the SQL is a little narrower: on a grown cluster it runs the script of `audit.md`, but not the query of `explain.md` |
| `RuleLifeTest`, `TokenCacheTest`, `FakeCluster` | Only new arguments |

## Leads that were not run

- The table has one place for a revoked `admin`. A revocation through a node with the old `cluster.def` takes it over. The new token stayed refused, but `isLastOperator` may then count it, and let the last operator go.
- A full token table would refuse the entry that ends a replaced admin token, and only a debug line would say so.
- Lost credits in filed volumes, a resend across a growth, and archive files whose checkpoint is damaged.
- Changes to `portal.keys` on running nodes, and `may_be_repeat`, were only read.
