# Preventing forks

## The problem

In 0.3.0 a restarted log voted with no proof that it was current. On three real nodes, one machine was put back while a second was behind and the third away. The day sealed without 300 confirmed clicks,
a confirmed rule vanished, and a revoked token stored 100 clicks. Over twenty journal pages each mend one more thing that such a fork loses.

Prevention had been rejected because a bare majority after a power cut looks exactly like a fork. That is still true. But the product prefers refusing to erring, and a restart of the process can be told from one of the machine.

## Options

| option | why not |
|---|---|
| Go on mending afterwards | Each kind of state needs its own rescue, and what a reader has seen can't be unseen |
| A new incarnation at every reboot | A power cut of all nodes ends every shard |
| Doubt at every start | With one node of three away, killing a process would stop the cluster |
| **Doubt only without a boot mark** | Chosen. [The manual](../../docs/internals/forks.md) has the seven rules and their cost |

## What each rule is for

[`Doubt.java`](../experiments/Doubt.java) is a model of the rules. It searched every state of three fixed voters in five terms (20 million) and of five in three (41 million), and 3 million seeds each with joint changes and learners.
Two simpler versions lost committed entries. In a five-node prototype, a survey of one pass forked in all 50 aimed schedules, and one of two passes in none.

| simpler reading | what goes wrong |
|---|---|
| No fence, or an unsynced one | B acknowledges A's entry, is put back, and surveys C, D and E. The entry then reaches C and commits. B, D and E lose it. Three voters can too |
| No recheck, or any run may answer it | B votes for E, is put back and proven, and helps A commit. D's late vote elects E |
| No floor; counting itself; an unconfirmed leader; its commit index as the floor | A lost entry |
| A boot mark before the floor is reached | A restart forgets the floor |
| A stored floor or word | An image brings it back |
| The boot id alone | Folders that are copied back without a reboot pass |
| Its own voters; one list of a joint change; doubting only voters; answering for deleted logs | A lost entry after the voters change |
| Believing heartbeats | A late acknowledgement makes it apply a replaced entry |
| A fixed floor | A stall if its only holder dies |
| Members in doubt stay silent; "all the others" is not enough; nobody answers for lost logs | A stall |

Random seeds missed seven of the model's counter-examples, so `DoubtTest` plays those on the real code. [`doubt.bugs`](../experiments/doubt.bugs) plants 22 simpler readings in that code, and `DoubtTest` catches each.

The model leaves out pre-votes, timers, checkpoints, peers' marks, founding and 0.3.0. The simulation has all but the last. Neither covers an image with memory, or one from a lone replica's days.

Half of the simulation's consensus schedules now put machines back while those that know better are cut off. With every disk trusted, 17 of 300 fork. With the rules, 110,000 pass, and so do 300,000 such schedules of the core alone.
Real clusters of three and five nodes were moved from 0.3.0 one node at a time, and one node back. Each then lost all processes and boot marks while mixed, resumed, and billed exactly.

## Choices in building it

- **One question serves rules 2 and 3.** The first pass changes nothing, so it goes out at once, and a leader answers it with a confirmed floor. A witness that hears a leader calls the survey off, as it would refuse a pre-vote. So an ordinary reboot deposes nobody.
- **The recheck needs no new message.** It is a heartbeat of round -1, and the mark on every letter already names the run. Round 0 would not do: the answer to an outdated heartbeat has it, and could pass for a recheck's.
- **The run folder is a variable and no setting,** since 0.3.0 refuses unknown settings and the way back must stay open. The default is in `/dev/shm`, which any user can write to and no backup takes. The path has the boot id, in case a given folder outlives a reboot.
- **The word is not stored.** It proves the logs that wait at that moment, which gives them boot marks. It skips shards that have a leader, so a needless word risks nothing there.
- **Node ids.** No fork gives one out twice now, but the loss of most disks still could, and no surviving node need know of it. The admin folder does, so `nodes add` sends its last id.

## Wrong guesses

- **"A node answers for any log that it hasn't deleted."** A new machine has deleted nothing, so it would answer for logs that its predecessor deleted. Now the node must know the log from its own marks.
- **"A successor may answer too, if the latest log names both."** It spared a word to a cluster of 0.2.0 that was killed amid a swap, whose marks name only the latest log. The model had no such rule, and it rested on reasoning alone.
  Seed 12090 of the core's schedules lost a committed entry by it: the older incarnation still ran, and was the only other holder. The rule is gone, and such a cluster needs the word.
- **"Each result replaces the floor,"** as in the model, which has no timers. Taking a result uses up the vote in its term, and may raise the floor between a pre-vote and the vote. With slow disks, seed 1023045 of the core's schedules elected nobody in a hundred terms.
  A result that is no lower is now dropped. A copy of the model with that change is clean in its seven scripts, in 500,000 seeds each of three and five voters, and in every state of the two small cases (18 and 38 million).
- **"Founders can start in doubt, since all are up."** In 23 of 900 schedules a shard never recovered; in those that were traced, a founder had lost its disk before its first mark. A disk's id is as new as any incarnation, so it gets its boot marks when it is drawn.
- **"Take the time for a term only if most voters' clocks agree."** That keeps one fast clock from putting all terms a year ahead. But a node has not read the others' clocks just after a start, which is when a false word forks. The later history then got the lower term, and 1 of 30 schedules of `LostSealTest` failed.
  Terms now follow the cluster time, and a word moves the term to the time, by the wall clock if there is no other.
