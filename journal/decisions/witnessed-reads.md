# A dashboard's read takes one round trip

**Problem.** A read went to the ledger's leader, waited for the round of heartbeats that was under way, and then for its own. Across three regions with round trips of 30, 70 and 90 ms,
its median was 70, 93 and 129 ms. Promise 4 forbids the easy cure, which is to read any replica.

| option | round trips | trouble | built |
|---|---|---|---|
| A lease | To the leader | It trusts the rates of clocks, and a paused virtual machine breaks that. Nothing else here does | no |
| A follower asks for the read index, and answers itself | To the leader, and then its majority | The same wait. Only a majority computes, and the far region's replica mostly doesn't | no |
| The client sends the least revision that it may see | None | Two browsers of one advertiser could disagree, and plain HTTP clients would lose the promise | no |
| Let the leader's rounds overlap | To the leader, and then its majority | It saves half a round. With a near region lost, the far one still waits for 140 ms | no |
| **The reader's node asks the followers, while the leader answers** | The longer of the two | A second kind of question between nodes | yes |

## Why it is right

ReadIndex needs a majority to say, after the read began, that it knows no later term. It doesn't matter who hears that, or whether the leader takes its view before or after.
If no later leader existed when the read began, all that had been shown by then was shown by this leader or an earlier one, and this leader's view covers it.

- The leader's answer carries its term and its voters, so a stale hint about whom to ask costs only a second read, behind the old barrier.
- A follower answers only if it has taken a heartbeat of its term in this run, and its disk is proven. That is no weaker than its answer to a heartbeat.
- With three replicas, a reader's node that is a follower makes the majority by itself, and sends nothing.
- Invoices, entries and seals keep the barrier. They also need what is committed and not yet applied, and are rare.

## The model

[witnessed_reads.py](../experiments/witnessed_reads.py) tries every order of elections, a publish, a change of voters, a put-back disk and one read, on four nodes and in four terms.
It finds no stale read in 856,624 states. It finds one for each of four weakened rules: any term counts; an answer from before the read counts; a disk in doubt answers; the first voters count.

Its first version found a stale read under the right rule too. That version let a deposed leader go on to its next change of voters once *any* leader had committed the last, which Raft forbids.

In the simulation every read of counts is now also made through a random node. `WitnessedReadTest` fails if the witnesses are ignored, and with the old barrier.

## The client

The Java client read from the leader, which from afar is the slower way again. It now reads through its nearest node if the leader is over 5 ms further.

## Measured

One run of `bench --zones 2,2,1 --round-trip 100,200,250`, with five nodes on four busy cores: the median read took 133, 144 and 247 ms by zone. The old way needs at least 100, 100 and 300, and half a round more under load.
At 10, 60 and 70 ms the same machine's own delays hid the difference: 73, 59 and 124 ms, against 70, 69 and 127 before.
