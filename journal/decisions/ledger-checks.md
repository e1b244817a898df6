# Checking the ledger's own work

2027-01-06.

## The problem

Bugs planted in 0.2.0 showed that the recount checked entries and nothing made from them. A dropped invoice line sealed, a wrong roll-up stayed for good, and one wrong bit in a publish that followers borrowed
ended the shard or sealed a day that failed `verify`. Mending one click in each of 700 ads took 50 recounts.

## Borrowing is gone

It had gained 0.1 µs of 3.9 an attempt, within the noise ([ledger-rounds.md](ledger-rounds.md)), and checking a borrowed run would have kept 40% of its cost. Without it each replica is again a witness against the others.
Followers now sum ahead of the publish as the leader does, and the leader publishes early by the keys that *may* be pending, since summing trails the log.

## One replica's wrong entry

| option | trouble | built |
|---|---|---|
| Check each publish against its deltas, and redo it | Keeps up to 64 MiB of deltas, and misses the hashing | no |
| Stop the replica when stored and hashed entries differ | A bug that all replicas share ends the shard | only for merges, which no recount follows |
| Every replica sums the period at the seal | A scan on each, a day late, and a slow follower holds the seal | no |
| **Hash what was stored, and compare chain heads every 5 s** | A wrong leader can show its entry for some seconds | yes |

An outvoted replica uses the host's ordinary catch-up by files. A wrong entry that all replicas share has a consistent chain, and the recount corrects it.

## Statements and roll-ups

Both are read back and compared through linear digests, so the check shares no grouping code with the writer. A wrong statement is written again with growing pauses: stopping the replica, as a wrong count of entries does,
would take dashboards down for a bug in invoices. A run whose roll-ups are wrong twice is written without any, which every reader already handles. The cost, two or three more passes over each new run, was not measured by itself.

## The descent

0.2.0 listed all ads of eight partitions, which grows without bound, and then guessed 1,440 windows for each busy ad. Both sides now sum hash buckets of windows, using the mix that the digest already has. Ids can be chosen to share a
bucket, so the last step is paged in the ledger's order. 700 scattered windows among 150,000 take one round, and 15,000 take at most five.

## Voids and retractions in one window

0.2.0 netted them, so retracting one void and adding another at the same price left no entry. Two entries in a fixed order can take a total below zero, if one click is reinstated and voided again within a publish.
The chain's order by reason can't change, since old seals must verify.

| option | trouble | built |
|---|---|---|
| Carry a hash of the click with each verdict's delta, and net by click | Hot ads' voids are no longer summed, and the batch format changes | no |
| End the publish before a void that follows a reinstatement | A publish for each batch while a rule is retracted | no |
| **Read the window's total when it has both kinds, and net only if it would turn negative** | A seek for each such window | yes |

A netted entry is written even if it is zero, so every change is a cause of exactly one entry. The log says which rule a publish follows, so replaying 0.2.0's entries gives what was shown then.
