# A replica's stop waited for a copy that got no answer

**Seen.** `ForkTest.afterAMachineWasPutBack`, seed 53 at ac6d9499: a shard had no leader for 4.1 s, against a bound of 3.

**Cause.** The end of a replica's run waits for all work in its folder, and a copy of a file counts as such. A copy saw that it was unwanted only between two pieces.
The node had been cut off with a request in flight, and began to change its duty 141 ms later. That change, and the repair of its fork behind it, waited out the request's 5 s.
The same wait could hold up counts: a storing replica is told to warm just when the node that it copies from has fallen silent.

**Wrong guess.** The new duty for building a table of ids was the suspect, since it had just arrived. Both tables were built by 6.0 s, and the shard waited until 9.9.

**Fix.** `Download` asks its pace every 200 ms whether it is still wanted. That seed then has a leader after 1.0 s.
`StoringReplicaTest.oneWhoseCopyGetsNoAnswerWarmsWithoutWaitingForThat` fails without it.

**Left.** A repair's question for other replicas' checkpoints (`FileUpkeep.restartIfItMayHelp`) can still hold a stop for 5 s. It is asked only when a file is lost everywhere.
