# Replicas are compared by one rule

[Derived state](../../docs/internals/derived.md) describes the result.

## The problem

In 0.3.0 four classes asked replicas and counted their answers, each in its own way.

| class | guarded | enough was | what was wrong |
|---|---|---|---|
| `Witness` | Checkpoints, files and chains | A majority, itself included even as a learner | It took a forgotten digest for confirmed, and told what a digest was by parsing its name |
| `Seconding` | Views and batches | Any second replica, or 3 s | A wrong entry was shown if the followers lagged by 3 s. A follower never learned that its batch differed |
| `LedgerPairs` | A seal's sums and invoices | Any two, or one if the *control* shard had one voter | While a cluster grew from one node, one replica's invoices were sealed |
| `SealBasis` | Withdrawing a seal | The same, with "no" counted first | A wrong leader and a lagging follower withdrew a valid seal, against three sound replicas |

A model's reading of the code found the last two. `SealQuorumTest` then reproduced a withdrawal by two of three and by one of three, and the sealing of one replica's invoices.
It showed the same mistake in `Adjuster`, which skipped the second recount.

## The rule

| option | with 3, 5 and 9 replicas | |
|---|---|---|
| Any two | 2, 2, 2 | Two of five that share a copied error confirm each other, and two values can both be right |
| Any two while nobody objects, and otherwise a majority | 2, 2, 2 | The outcome depends on which answer comes first. It is weaker than what checkpoints had |
| **A majority of those that compute** | 2, 3, 5 | No check gets weaker, and no answer undoes a decision (`QuorumTest`) |

With five replicas a view now waits for the second quickest follower, and a seal needs three ledger replicas that serve. That cost was not measured.

The rule needs no change if only two replicas compute and the rest store the log. `ComparedReplica.quorum` and `ReplicaPoll` then name those two. Both must agree, and a third that is warmed for a dispute decides it.
The members must not shrink to one merely because the other is down, or a lone replica would confirm itself.

**A majority alone must not withdraw a seal.** A follower answers without a read barrier, so one that lags also says that a period is not closed. Of three, that and a wrong leader are a majority. So any voter that serves can veto a withdrawal, by a yes or by not answering.
A barrier for followers would be exact, but needs a message that 0.3.0 lacks. The veto fails only if the leader is wrong and every other replica lags or is down.

## One verified index, and why checkpoints have none

Views and batches wait for one index. Making checkpoints part of it fails in two ways. A checkpoint's digest comes only once its files are written, so views would wait for the followers' disks.
And a checkpoint can be wrong while all before and after it is right, as in `SpreadingStateTest`. So it waits for its own digest, in the same table and by the same rule.

Followers now compare their outputs too. That made two special cases needless: a digest of each chain at each publish, and one of the view after a skipped batch.
Outputs have a bounded list of their own, so that they can't push out the digests of a waiting checkpoint.

## Waiting without a timer

Deleting the 3 s is not enough. A follower that starts from a later checkpoint never makes the leader's digest, and an idle shard makes no later one, so the leader would wait for ever. The follower has to say what it has left behind.

| option | |
|---|---|
| Infer it from later digests | An idle shard has none |
| A new field in the answer | It could be sent only after the upgrade is finished, so the 3 s would be a rule that a format gate chooses |
| **An entry under a name that no digest has** | 0.3.0 ignores it. Only a node that doesn't send it is given 3 s |

**A wrong guess.** I expected that followers which hang would now freeze the dashboards, and changed a test to demand that. It failed, and was put back: a follower that stands still for 5 s, or lags by 30 s, no longer counts as serving.
So a leader is still believed once *all* its followers are that far behind, as it is when they can't open their replicas.

## What it cost

The aim was less source, and it was missed: 169 lines more for the detector, and 81 for the seal's rule and the fixes below. About 100 are the interface and adapter that let the package do without `cluster.host`.
In return the counting is a class with no clock or network, which has a property test. Second checksums take another 100 or so, and can go once a file's identity is a strong hash.

## The other wrong values

| fault | cause | now |
|---|---|---|
| A wrong verdict run grew a huge file | A length was believed, and the copy padded with zeros | `ByteReader.readBytes` refuses it (`ItemTest`) |
| A wrong checkpoint overwrote a verdict run | A finished file replaced any of its name | A replica fails before it replaces a file of its stored checkpoint with other bytes |
| An unconfirmed checkpoint was stored | It needed no replay while a majority served | It always does. One node down and one slow can pause a shard for a replay at a backup |
| A wrong verdict run stopped a replica | Not its writer, as was guessed. A sound replica fetched it in place of a damaged file, since its CRC-32C fitted | Stopping on nonsense is right. `aReplicaThatReadsNonsenseForAVerdictIsMended` demands the mend and the bill |
| A leader misses a duplicate, all replicas forget a void, or a lone replica errs | No vote can find these | `BelievedLeaderTest` demands exact bills, and the promises state the assumption |

The three seeds that showed the first, second and fourth passed with these changes, before any message had changed. They take other courses now, so each also has a directed test.

## Runs

- 1,280 runs of `WrongStateTest` and 160 of `WrongDecisionTest` pass.
- Three real nodes went from 0.3.0 to this code one at a time, and one of them back and forth, at 3,000 attempts/s on four cores. For 20 s and a backup, one node of each release served with the third killed.
  No replica replayed or reported a mend, the totals were exact, and freshness had a p99 of 2.2 s.
- Beside two upgraded nodes, a ledger follower of 0.3.0 gets no answers about its chains. It finds an error there at its next checkpoint, or when it leads.
