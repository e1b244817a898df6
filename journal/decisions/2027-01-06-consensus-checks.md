# Checking the Raft core

**Problem.** Consensus is now our own code, and a bug in it loses confirmed clicks without a sound. The last replication layer passed
its fault tests many times with such bugs in it. So the module `raft` was read and tested by a developer that had not written it, in
four ways that have different blind spots. Disk identity, log files and the host are outside all of this; [the simulation](../../docs/internals/simulation.md) of
the whole system runs those.

| way | finds | misses |
|---|---|---|
| Reading it against the thesis | Missing cases | Whatever needs timing to show |
| 99 stories | The races that someone has thought of | All others |
| Seeded schedules | Long histories, and stalls | Races of many exact steps |
| A search of every state | Every race within its bounds | Stalls, and anything larger |

## What was found

No way to lose an entry, commit two at one index or serve a stale read. There were four other faults, and each now has a story.

| fault | found by | mended by |
|---|---|---|
| The window was weighed from the log's base, so each trim opened it again to a follower that answered nothing | Reading; then 6% of seeds | No entries go out while a trimmed one is unanswered |
| A read hung if a change left its leader the only voter, since only an answer confirmed reads | Reading; then 6 seeds of 100,000 | Each round of heartbeats confirms reads too |
| With syncs slower than the election timeout, each winner fell to a candidate that had got its pre-votes while the voters stored their ballots | 195 seeds of 100,000 | A member with unsynced writes refuses pre-votes |
| With such disks, a candidate timed out just before its votes came, and dropped them | 2 seeds of a million | It counts them while it sounds out the next term |

I misjudged the last one twice. The core doubled its wait while terms passed with no leader, and I first took the stalls for split votes
and widened the wait's spread. Then I blamed members that don't vote but stand. With the test's patience cut to a fifth, so that the stall showed often:

| core | stalls in 60,000 seeds |
|---|---|
| As it was | 55 |
| Members that don't vote stand a quarter as often | 21 |
| Late votes count | 0 |

After that, planting "elections never back off" broke nothing, so the doubling and the wider spread were deleted. Refused pre-votes already
keep candidates apart: a member that is storing its ballot backs nobody, so few can stand at once.

The reading also looked hard at these, and found them sound:

- An acknowledgement may leave after a later leader has replaced its entry, if one sync covers both writes. That equals one that was sent in time and delayed, and
  any vote in between was judged with the entry in the log.
- A heartbeat is answered before its term is synced. It says only that the member knows no later term, and a vote leaves only once it is synced.
- A read is confirmed by the voters at the time of the answers, not of the request. Either list's quorum meets that of the next leader.
- A member may commit and apply an entry that its own disk lacks. So a checkpoint can be ahead of the log, and a host must call `restore` after each start.
- A removed voter is never told, and a leader never gives way for a stalled disk. Both are the host's work.

The core departs from the thesis in four places. None bears on safety.

| the thesis | the core | cost |
|---|---|---|
| A member that hears a leader ignores requests for votes, unless they carry a transfer's flag | It refuses only pre-votes, so there is no flag | A candidate that has its pre-votes unseats a leader that came meanwhile |
| Every timeout is random. Ranks were tried and dropped | The first follows a turn, and later ones are random | None seen: a turn gives nobody a right to win |
| A candidate that times out has lost | It counts votes until its term ends | One more field |
| One round of heartbeats may serve many reads | Each call starts a round | The host must gather reads |

## Seeded schedules

A seed draws 1 to 5 founders and up to 3 further members, the limits, and a mix of faults in which each kind is often absent. A storm of 30 to
400 ticks follows. Then as many members as the group can spare may stay down for good, and the rest must elect a leader, catch up, commit and read. Last comes
one of five trials: a follower's trouble must not unseat the leader, a transfer and a change must end, a deaf leader must be replaced, and a leader's
stalled disk must stop no commit.

**A million schedules are clean**, with 5.1 million elections and 31.9 million committed entries. CI runs 20,000.

Two checks don't wait for the harm. After each commit, `Safety` asks whether a member that lacks the entry could be elected if all lost power just then. `Manners` holds each
message against its sender's disk.

## Planted bugs

[plant.py](../experiments/plant.py) patches a copy of the sources with each of [raft.bugs](../experiments/raft.bugs), and runs the tests. "Seeds" counts from
1 to the first that fails. Where `Manners` was first to object, the last column gives the count without it. A story finds each of the 50 too.

These have been in our replication layer or its library, or are the simpler readings [below](#counter-examples-about-voters):

| bug | seeds | what broke | by harm alone |
|---|---|---|---|
| A read asks nobody if nothing was committed since the last | 325 | A read misses a committed entry |  |
| A read needs no majority | 83 | A read misses a committed entry |  |
| A minority commits | 1 | A power cut could lose a committed entry |  |
| A repeated append is acknowledged before the first is synced | 2 | An acknowledged entry is not durable | 4 |
| A vote overtakes an append | 2,043 | A leader lacks a committed entry |  |
| A new leader skips the rest of a joint change (zombie) | 145 | A power cut could lose a committed entry |  |
| A late repeat of an append makes a follower forget the voters behind it | 19 | A member's voters are not its log's |  |
| A follower that replaces its tail forgets the new voters too | 85 | A member's voters are not its log's |  |
| Votes of an earlier term win a later one (usurp) | 216 | A leader lacks a committed entry |  |
| A candidate takes its next term after it has followed another (unlocked) | 3 | A vote is not durable | 110 |
| An empty log gives no vote to a candidate with entries (empty) | 2 | Nobody is elected |  |
| A member votes only if its own log names it | 7 | Nobody is elected |  |
| A member votes only for one that its log names | 18 | Nobody is elected |  |
| A member stands only if its own log names it | 131 | Nobody is elected |  |
| A lost newcomer blocks every later change | 30 | Nobody is elected |  |
| A leader with a stalled disk commits nothing | 25 | A majority doesn't commit without the leader's disk |  |
| A vote is not stored | 1 | A vote is not durable | 498 |
| A vote leaves before it is synced | 1 | A vote is not durable | 237 |
| A member goes on in a term that it never stored | 1 | A candidate's term is not durable | 42 |
| A candidate asks for votes before its writes are synced | 1 | A candidate's term is not durable | none in 150,000 |
| Voters are swapped in one step | 1 | A power cut could lose a committed entry |  |
| One incarnation's copy counts for another | 1 | A power cut could lose a committed entry |  |

The four found above:

| bug | seeds | what broke | by harm alone |
|---|---|---|---|
| Trimming opens the window | 15 | A follower is sent more than its window |  |
| A read waits for a voter that has been removed | 762 | A read is never answered |  |
| A member that stores its vote backs the next candidate | 46 | Nobody is elected |  |
| A candidate that sounds again drops its late votes | 11 | Nobody is elected |  |

Other kinds:

| bug | seeds | what broke | by harm alone |
|---|---|---|---|
| An earlier term's entry commits by its count of copies | 109 | A power cut could lose a committed entry |  |
| The leader counts its own copy before it is synced | 1 | A power cut could lose a committed entry |  |
| A longer log beats a later term | 166 | A leader lacks a committed entry |  |
| A member votes twice in a term | 3 | A vote is not durable | 4 |
| Any append drops what lies behind it | 1 | The core throws |  |
| A follower commits past what it shares with the leader | 5 | Two entries are committed at one index |  |
| A heartbeat commits what the follower may not share | 4 | Two entries are committed at one index |  |
| A joint election needs only the new voters | 453 | A leader lacks a committed entry |  |
| A joint commit needs only the old voters | 46 | A power cut could lose a committed entry |  |
| A change begins before the last has ended | 23 | A power cut could lose a committed entry |  |
| A joint change ends before it is committed | 37 | A power cut could lose a committed entry |  |
| A new leader reads before its first commit | 1 | A read misses a committed entry |  |
| An answer to an earlier heartbeat confirms a read | 3,026 | A read misses a committed entry |  |
| A checkpoint drops the entries behind it | 1 | A leader lacks a committed entry |  |
| A checkpoint keeps a log that differs | 5 | Two entries are committed at one index |  |
| An acknowledgement's term is not compared | none in 100,000 | Nothing can; see below |  |
| An acknowledgement of an earlier term counts | 7,947 | A read misses a committed entry |  |
| A leader that has stepped down still takes proposals | 1 | A member that doesn't lead sends entries | 694 |
| A lost append is never asked about | 7 | Nobody is elected |  |
| A leader never checks its quorum | 78 | A leader that hears nobody stays |  |
| A pre-vote is granted beside a live leader | 49 | One follower unseats a sound leader |  |
| A deposed leader is not told of the later term | 1,340 | Nobody is elected |  |
| A transfer is never given up | 48 | A transfer never ends |  |
| A removed leader stays | 7 | Nobody is elected |  |

**Two honest misses.** Asking for votes before the sync breaks `Manners` at once, but no seed went on to lose an entry by it. That takes a late offer of the lead,
an unsynced entry, a crash, the same offer again and a slow vote. The search finds the loss, and a story tells it. And an acknowledgement whose term is not
compared can mislead only a deposed leader about a copied checkpoint. No quorum can be misled, since the later leader's voters refuse that term. The check stays as
a guard, and a story holds it.

The first schedules needed up to 19,200 seeds for a bug, and found "a vote overtakes an append" once in 40,000. These helped:

| change | effect |
|---|---|
| Followers' clocks jump, so that elections race with a live leader | "A vote overtakes an append": from 1 in 40,000 to 19 in 60,000, along with more late kinds of message |
| Some kinds of message are late while the others are prompt; clocks race together; a restart brings old letters again | "A vote is not stored", by harm alone: from seed 11,244 to 13 in 40,000 |
| A last trial that changes voters during reads | The hung read: from 1 in 60,000 to 57 |

The journal's other replication bugs have no counterpart here. They were in threads and locks (lost signals, hangs in closing), or in files, marks and founding.

## Planted bugs around the core

[cluster.bugs](../experiments/cluster.bugs) has 48 for the module `cluster`, planted against `ConsensusSimulationTest`. At first seeds found 25.
Scripted tests caught 16 more, and nothing caught 7. **Now seeds find all 48.** None proved harmless.

More seeds were not the cure. The simulation waited for a lost entry or a stall of 90 s, and most of these bugs need several more faults to cause either.

| change | misses that it found |
|---|---|
| Rules checked as they apply: marks, first disks, generations, changes of voters, invitations | 8 |
| Time bounds while little else is wrong, and schedules with few kinds of fault, so that those times occur | 2 |
| A fresh disk no longer clears what its node's logs had synced, and damage excuses only its own shard | 3 |
| New faults: reads that fail for a while or in one place, a whole folder damaged, replicas that apply late or write their own bytes | 6 |
| Schedules past the promise, which demand only the rules of identity | 4 |

Faults also follow elections and changes of voters now. I did not measure that by itself.

"Seeds" counts to the first that fails, from seed 0, so it is one draw and not a rate. "Before" is the first simulation's count. † marks an `IdentitySchedule`.
‡ marks a bug that changes how a mark is stored, so that the checker no longer finds the mark. That says little, and the count before, by harm, is the better evidence.

From the journal:

| bug | before | seeds | what broke |
|---|---|---|---|
| An answer about founding is filed under the wrong node | 1 | 1 | `LIVE_AFTER_HEALING` |
| A newcomer serves before its change is complete | none in 1,000 | 7 | `VOTERS_CHANGE_SAFELY` |
| A member goes on after a write that failed | 17 | 445 | `INTACT_DISK_IS_BELIEVED` |
| A full disk or a passing error costs an incarnation | 3 | 35 | `INTACT_DISK_IS_BELIEVED` |
| A torn write is taken for damage | 19 | 2,682 | `INTACT_DISK_IS_BELIEVED` |
| Damage is taken for a torn write | none in 200 | 1,711 | `OLD_DISK_IS_REFUSED` |
| One damaged file is repaired for each restart | none in 200 | 21 | `RECOVERY_IS_PROMPT` |
| Peers are asked once, at the start | 215 | 192 | `OLD_DISK_IS_REFUSED` |
| Peers save marks only every fifth second | none in 200 | 1 | `MARKS_ARE_STORED` |
| Peers hear marks only once a second | none in 1,000 | 4 | `MARKS_ARE_STORED` |
| A peer's objection is not stored | 34 | 103 | `LIVE_AFTER_HEALING` |
| Marks are deleted with their log | none in 1,000 | 4,338 | `OLD_DISK_IS_REFUSED` |
| A log that was set aside never returns | none in 1,000 | 23 | `LIVE_AFTER_HEALING` |
| A log that is taken back is trusted after one reading | none in 200 | 18 | `LIVE_AFTER_HEALING` |
| A late application swaps out a live voter | none in 1,000 | 4 | `VOTERS_CHANGE_SAFELY` |
| A replaced machine still counts | none in 1,000 | 15 | `REPLACED_MACHINE_IS_IGNORED` |
| A letter's addressee is not checked | 12 | 4 | `LIVE_AFTER_HEALING` |
| A leader with a stalled disk keeps its lead | none in 200 | 933 | `RECOVERY_IS_PROMPT` |
| A node learns of a roster only when it is offered | none in 1,000 | 24 | `RECOVERY_IS_PROMPT` |
| A node is unready while a replica arrives or leaves | none in 200 | 4 | `MOVES_KEEP_NODES_READY` |

The simpler readings about marks and founding, and the journal's missing check of a disk's own mark:

| bug | before | seeds | what broke |
|---|---|---|---|
| A disk is not held against its own mark | 9 | 6 | `OLD_DISK_IS_REFUSED` |
| One mark a node, held against every incarnation | 139 | 1 ‡ | `MARKS_ARE_STORED` |
| One mark a node, which a new incarnation erases | 14 | 6 | `OLD_DISK_IS_REFUSED` |
| A mark holds an index, and no term | 367 | 1 ‡ | `MARKS_ARE_STORED` |
| A mark holds a term and an index | 367 | 186 ‡ | `MARKS_ARE_STORED` |
| A count has no run id | none in 1,000 | 211 † | `OLD_DISK_IS_REFUSED` |
| Marks are written by timer | 33 | 4 | `MARKS_ARE_STORED` |
| No mark is written at a start | none in 3,000 | 1 | `MARKS_ARE_STORED` |
| Peers don't vouch | 34 | 103 | `OLD_DISK_IS_REFUSED` |
| A log talks to a peer before that has vouched | 215 | 404 | `OLD_DISK_IS_REFUSED` |
| A peer takes a mark from a disk that doesn't cover the last | none in 1,000 | 227 † | `OLD_DISK_IS_REFUSED` |
| A replica that is made again reuses its incarnation | 1 | 3 | `OLD_DISK_IS_REFUSED` |
| Founders' ids are derived, not random | none in 200 | 14 | `OLD_DISK_IS_REFUSED` |
| A majority founds | none in 200 | 5 | `ONE_FOUNDING` |
| A node's second disk founds in place of its first | none in 200 | 2 † | `ONE_FOUNDING` |
| A founder doesn't take the word of one that has founded | none in 1,000 | 28 † | `RECOVERY_IS_PROMPT` |

Other kinds:

| bug | before | seeds | what broke |
|---|---|---|---|
| An answer leaves before the sync | 17 | 5 | `INTACT_DISK_IS_BELIEVED` |
| The mark is written before the sync | 18 | 259 | `INTACT_DISK_IS_BELIEVED` |
| A start doesn't sync what the last run wrote | 175 | 39 | `INTACT_DISK_IS_BELIEVED` |
| A segment is begun before the last is synced | 13 | 3 | `INTACT_DISK_IS_BELIEVED` |
| A truncation is not recorded | 22 | 194 | `INTACT_DISK_IS_BELIEVED` |
| A log is trimmed past its checkpoint | 20 | 23 | `LIVE_AFTER_HEALING` |
| A copy leaves no marker | none in 1,000 | 8 | `CHECKPOINT_IS_WHOLE` |
| A copy is installed though files are missing | 39 | 117 | `CHECKPOINT_IS_WHOLE` |
| A read skips the barrier | 13 | 2 | `READS_ARE_FRESH` |
| A read doesn't wait for its index to be applied | none in 1,000 | 5 | `READS_ARE_FRESH` |
| A read joins a round that has begun | none in 1,000 | 5 | `READS_ARE_FRESH` |
| An open proposal is refused as not stored | 18 | 3 | `CONFIRMED_IS_KEPT` |

Some bugs in the order of writes take longer than before, "a torn write is taken for damage" most of all. My guess is that crashes at a durable step are now a smaller
share of the faults. "Marks are deleted with their log" is past CI's 3,000 seeds. Scripted tests hold both.

Not planted: the missing sync of a directory, since the simulated disk stands in for that code; Ratis's hangs in closing; and the bugs of the cluster time, the clients and the replicas.

### What the stricter schedules found in the product

Each has a scripted test, in `RecoveryTest` or `PhysicalLogTest`.

| fault | how often | mended by |
|---|---|---|
| Reads failed on all nodes for a while. Each began a new log, took its emptiness for a whole history, and deleted its unreadable checkpoint. **The shard was lost** | Seed 89 | The checkpoint stays until a leader has been heard |
| All nodes lost power with their marks unsynced, and a bit flipped in a record that had a sector of zeros. It passed for a torn write, and **a confirmed entry was lost** | 1 in 80,000 | A record's tail counts its sectors of zeros |
| A stalled leader never passed its lead: the transfer waited for a commit, which needed a follower, which needed entries from the stalled disk | 3 in 80,000 | It steps down after 1.5 s |
| A damaged file was never mended if the others had other bytes in the part that names it, since the replica read its own part for theirs | 2 in 800 | The offered part is fetched into memory |
| A removed replica whose deletion met a passing error stayed on the disk until the next start | 1 in a million | It tries again |

For the torn write I weighed a search for a single flipped bit, through the checksum's linearity. It needs no new field, but finds only single bits, and takes
a torn record of 1 MiB for damage once in 500. The count costs 4 bytes a record and about one byte read a sector. It leaves one case that nothing can tell: a flip that
clears the only set bit of a sector.

The first four, planted again:

| bug | seeds | what broke |
|---|---|---|
| A newcomer deletes a checkpoint that it can't read | 34 | `LIVE_AFTER_HEALING` |
| An offered part is read from the replica's own file of that name | 667 | `LIVE_AFTER_HEALING` |
| A stalled leader waits for its transfer | 9,129 | `RECOVERY_IS_PROMPT` |
| A damaged record with a sector of zeros is taken for a torn write | 1,711 | `OLD_DISK_IS_REFUSED` |

Failures that were the simulation's own:

- A dead leader's held heartbeats put off an election, and the audit's own transfers kept a lead moving. The bound on a failover now starts after both.
- A skip of days ends a replica's distrust of its files, so stops for damage count together only within one calm spell.
- Reads that failed for whichever file had a name left no log able to live. The fault now stays with one file.
- A cache of parts by `FileRef` mixed two shards' parts, in 60 of a million schedules. That showed a weakness that remains. A `CheckedFile` stores each block's CRC big-endian, so two
  sound files that differ in one block have the same whole-file CRC once in 65,536, and not once in 2³². Rot, which leaves the block's CRC as it was, is found in full.

### Cost and long runs

The checks first made consensus schedules 20 to 60% dearer. Lists no longer decode their files for each read, and the checker remembers parts. Timed in both orders on two
8-core virtual machines of different speeds, against 614a1c4, whose product also does less:

| schedules | CPU seconds before | after |
|---|---|---|
| 3,000 of the consensus layer | 823 and 545 | 598 and 411 |
| 1,000 of the whole system | 623 and 292 | 705 and 400 |

All the long runs were on f396b93 with these changes.

| schedules | result |
|---|---|
| 1,000,032 of the consensus layer | 61 failed: the cache and the deletion above |
| 1,106,972 of the consensus layer, with both mended | 2 never recovered: seeds 1,459,650 and 1,657,922, below. None lost an entry |
| 200,000 past the promise | None failed |
| 52,735 of the whole system | 18 failed, all in `MendAudit`. In 17 a sound replica said that it differed from the recount. In one, a replica with many damaged files copied another's state |

**Not mended.** In both stalls a log was readable once it had been set aside, and failed each time that it was taken back. Every such try sets the newcomer's log aside, and then
begins another. With a second disk lost, the shard elected nobody. My guess, not confirmed, is that the newcomer was a voter already and its log didn't say so. Then
`ShardLogs.open` should go back to the newcomer's log when the old one fails.

`MendAudit` excuses a wrong archive file or verdict run on a node whose files were damaged: rot before the read-back looks like a wrong write, and a rebuilt run has other bytes.
The harm to a disk no longer waits for a damaged carried file that no checkpoint names, which nothing repairs or needs.

## The search

Each member is the real core over an in-memory disk. States are told apart by reflection over all its fields, apart from timers and counts of finished writes, so
timeouts come at any moment. A letter is never taken out of the network, which covers every loss, delay and repeat at no cost in branching. Of two states with
equal members, only the one with more letters is followed. Each state must have one leader a term, one entry an index, reads that miss nothing, and no member that could be
elected without the last committed entry. That last check adds a power cut of all and one more election to every bound.

Unless it says otherwise, a case begins with A elected in term 1. A slow member has up to two writes unsynced, and the others sync after each step. Crashes are
unlimited, lose all that is unsynced, and may keep a truncation alone. Appends carry one entry. No case has a violation.

| voters | last term | may stand | may crash, and are slow | also | states of the group |
|---|---|---|---|---|---|
| ABC to A | 2 | A, B | B | | 40,321 |
| A to BC | 2 | A, B | | | 5,509 |
| ABC to ABD | 1 | | all four | | 67,902 |
| ABC | 2 | B | B | A command, transfers | 11,706 |
| ABC | 2 | B | C | A command | 28,071 |
| ABC | 1 | A, B | C | From empty logs | 2,109 |
| ABC | 2 | B | | Two reads a leader | 4,981 |
| ABC | 2 | B | | Trims, and copies of checkpoints at any time | 3,559 |
| ABC to A | 2 | all | B, C | A may crash too | 2,893,277 |
| ABC to ABD | 2 | B | B | | 612,323 |

The first eight run in CI. States count the members alone. With their letters the last two visited 21 and 31 million, in five and nine minutes on six busy cores, with heaps of 16 and 20 GB.

Breadth first, the third case visited 3.5 million states, and 120,000 once those with the most letters went first. Both orders reached the same 67,902. Not searched: a third
term together with a change, two changes in a row, five members, learners and heartbeats other than those of reads. So the search can't see, for one, a joint election that needs only the new voters. The seeds do.

## Branches that no schedule reached

By JaCoCo 0.8.14 over 20,000 schedules: 310 of 324 branches were reached.

| where | why |
|---|---|
| Nine in guards that throw: `Log` (4), `Output.synced` (2), `Leader.changeVoters` (2), `Raft.follow` | Only a wrong host or a broken core reaches them. Stories cover those for wrong arguments to `synced`, `trim` and `changeVoters` |
| One each in the switches of `Leader.receive`, `Raft.receive` and `Raft.candidacy` | No message or role has such a type |
| `Raft.stand`: it stands again, in a later term, before its first ballot is synced | It needs two offers of the lead within one sync. A story covers it |
| `Voters.contains`, for a member that is only outgoing | The core asks only once the voters are settled. Hosts ask at any time |

## Counter-examples about voters

Models that were searched before the core was written gave these. The one of voters has 11.5 million states: five incarnations, two terms and logs of five entries, with an election or an append as
one step. It has no messages, trimming or torn records.

| simpler reading | what goes wrong | story |
|---|---|---|
| Ask for votes before the sync | A candidate crashes, stands again with a shorter log and counts the old answer. 30,000 seeds had missed it | `aCandidateAsksForVotesOnlyOnceItsWritesAreDurable` |
| Vote only if one's own log names one | A and C commit the swap to B2, whose log lacks it. A dies, and nobody is elected | `aVoterThatDoesNotKnowThatItIsOneVotes` |
| Stand only if one's own log names one | The only log that can win has removed its owner | `aLeaderThatFallsWhileItRemovesItselfIsElectedToFinish` |
| Add the new voter, then remove the old | In A, B, C and B2, B2 loses its disk too, and the sound A and C are no majority | `aNodeThatLosesItsDiskAgainDuringTheSwapLeavesTheOthersAMajority` |
| Swap in one step | The old incarnation returns, and there are two histories | `aReplacedIncarnationThatReturnsMakesNoSecondHistory` |
| Reuse an incarnation | Two histories | None: the core can't tell, so the host must never do it |

One case has no cure. Once the swap of an incarnation has been logged, its intact disk counts as lost.

The faults reproduced on 0.2.0 are `aReplacedIncarnationThatReturnsMakesNoSecondHistory` (zombie), `votesThatArriveLateWinNoLaterTerm` (usurp),
`preVotesThatArriveLateRaiseNoTerm` (unlocked) and `aFounderThatNeverGotAnEntryStillVotes` (empty). The middle two were races between threads, which this core can't have, so their stories
bring the same events late instead.

## Other people's scenarios

I read the opening comments of the 28 scripts in etcd-io/raft's `testdata` at `cdfbeed`, and wrote our own stories for their subjects.

| scripts | our test |
|---|---|
| `campaign`, `single_node`, `prevote`, `prevote_checkquorum`, `checkquorum` | `ElectionTest` |
| `probe_and_replicate`, `replicate_pause`, `lagging_commit`, `heartbeat_resp_recovers_from_probing` | `ReplicationTest` |
| `async_storage_writes`, `async_storage_writes_append_aba_race` | `LateWritesTest` |
| `campaign_learner_must_vote`, `confchange_v1_remove_leader_stepdown`, `confchange_v2_add_double_auto`, `confchange_v2_add_double_implicit`, `confchange_v2_replace_leader_stepdown` | `VotersTest` |
| `confchange_v2_replace_leader` | `TransferTest` |
| `slow_follower_after_compaction`, `snapshot_succeed_via_app_resp`, `snapshot_succeed_via_app_resp_behind` | `CheckpointTest` |

| left out | why |
|---|---|
| `confchange_v1_add_single`, `confchange_v2_add_single_auto` | Voters never change in one step |
| `confchange_v2_add_single_explicit` | A joint change always ends by itself. That a second change is refused meanwhile is tested |
| `confchange_v1_remove_leader` | A removed leader always steps down |
| `confchange_disable_validation` | A change holds from when it is appended, not applied, and there is no such switch |
| The three of `forget_leader` | There is no such call, and no lease |

In the thesis (ongardie/dissertation at `0c10ea1`) I read the errata and the sections on elections, replication, safety, removed servers, joint consensus, pre-votes, reads, pipelining and the basics of
compaction. What it says of transfers and of installing a snapshot I took from memory. These traps have stories: the durable vote, the rule for later logs, entries of earlier terms, repeated and overtaken
appends, a follower's commit index, the leader's parallel write, transfers that fail, learners, a change that is overwritten, a leader that removes itself, removed
members that disturb, pre-votes, the quorum check, reads on a new or deposed leader, and checkpoints that match, differ or are old.

| left out | why |
|---|---|
| Changes of a single server, and their later erratum | Only joint consensus is used. A leader also changes nothing before its first commit |
| Rounds of catching up before a change | The host decides when a learner is near enough |
| Clients' sessions | Every request is safe to repeat by its click or verdict id |
| Reads by lease, and on followers | Not built |
| Sending a snapshot in pieces | The host copies files; the core only hears of a finished checkpoint |

## A second reading

The first reader had edited the core four times, so another developer read all of it again, against the thesis (from memory) and the rules for disks and voters. It found no fault.

| edit | why it is sound |
|---|---|
| Late votes count | The candidacy is carried only from one round of pre-votes to the next. A new term, a leader's message or a checkpoint ends it, so the log and the voters are those that the votes were asked for. A member sounds only when synced, so its own vote is durable. `aLateVoteIsDroppedOnceTheCandidateHasStoodAgain` holds the edge |
| No backoff | Refused pre-votes part candidates on slow disks, but not on a slow network, where only the random wait does. `twoSurvivorsElectALeaderOverAnyRoundTripThatALeaderCouldOutlast` shows that it is enough up to the quorum check's limit, past which no backoff would keep a leader. It bounds the time only loosely |
| No pre-vote with unsynced writes | Such a member could not answer a vote yet either. It holds for any write, and the manual had said only votes |
| No entries while a trimmed one is unanswered | The probe still goes out, and is answered with a match or leads to `Trimmed` |
| Each round confirms reads | The leader counts its own round only where it votes, and a read needs a round that began after it |

## The tests that went with Ratis

A developer that wrote neither side compared each deleted case with today's tests. **New** marks those that had no equal, and were written then. All passed on the code as it was.

| 0.2.0's case | today |
|---|---|
| `RaftChaosTest`: all apply the same entries, and no read is stale | `RaftSimulationTest` for the core, and `ConsensusSimulationTest` for the host and its logs. Both lose, repeat and delay messages, cut links, slow disks, restart members, pass the lead and change voters, and check one leader a term, one history, fresh reads and recovery. `RandomFaultTest` has the real threads, though with three members and no transfers; the core now runs on one thread |
| `RaftGroupTest`: one disk stalls; two stall | **New**, under their old names in `RaftMemberTest`, for each choice of disks. `LateWritesTest` had them only for the bare core |
| A proposal is never copied | **New**, in `RaftMemberTest` |
| A change whose newcomer is gone is given up | **New**: `aNewcomerThatIsGoneNeverVotesAndIsGivenUpUnderLoad`. A change now begins only after catching up, and `aChangeThatWaitsForALostNewcomerDoesNotBlockTheNext` has a later loss |
| `RaftInboxTest`: an entry is acknowledged while its term lasts | `aFollowerAcknowledgesEachEntryOnlyOnceItIsDurable`, `aVoteIsRefusedToALogThatFellBehindAfterThePreVote` |
| A vote can't overtake an append | `aVoteCannotOvertakeAnEntryThatIsStillBeingWritten` |
| An append of an ended term is refused | `aDeposedLeadersAppendChangesNothingAndItsHeartbeatEndsIt` |
| It logs nothing in a term in which it did not stand | `votesThatArriveLateWinNoLaterTerm`, `aLeaderThatHasSteppedDownRefusesEverything`. Only a `Leader` can append its own entries |
| A repeated append keeps a later change | `aLateRepeatOfAnEarlierAppendKeepsTheChangeBehindIt` |
| A change that replaces an entry takes effect | `aChangeThatOverwritesATailIsKept` |
| A newcomer votes before it hears of its admission | `aVoterThatDoesNotKnowThatItIsOneVotes` |
| It votes once a term for a stranger with a later log | `aMemberThatMissedAChangeVotesForAStranger`, `aVoteOutlastsARestart`, `aVoteIsGivenOnlyOnceItIsDurable`. Strangers have no rule of their own now, so one with an equal log gets the vote too |
| `DiskLogTest`: it holds what a list would | **New**, under its old name in `PhysicalLogTest`. `LogCrashTest` has only small entries, and reads none while the log runs |
| The mark follows down as well as up | It no longer applies: a mark counts records, and never falls. `noPowerCutDuringPipelinedTruncationsCostsAnIntactDiskItsVote` holds what it was for |
| A rotten entry is never returned | `theScrubberAndAReaderBothFailALogThatRotsWhileItRuns` |
| An unwritten entry is never reported as synced | **New**, under its old name in `PhysicalLogTest` |
| `SegmentScanTest`: it reads up to the zeros | `aRealDiskKeepsTheLargestEntryAndRecoveryKeepsNoPayload`; for Ratis's files, `eachReplicaKeepsItsIncarnationVoteAndEntriesAndItsPeersVouchForIt` |
| It writes the same bytes | `theBytesAreThoseOfTheGoldenFile`. Nothing writes Ratis's format |
| A write that stopped anywhere is no damage | `everyCutOfTheLastSegmentIsAnUnfinishedWriteThatMissesTheMark`, and **new** `aSectorThatNeverReachedTheDiskIsAnUnfinishedWrite`. For Ratis's files, **new** in `OldSegmentTest` |
| A flipped bit is no unfinished write | `everyFlippedBitIsDamageAndNeverAnUnfinishedWrite`. For Ratis's files, **new** in `OldSegmentTest` |
| `FragmentsTest`: an abandoned proposal leaves no trace | Entries are no longer split, but the migration joins 0.2.0's: **new**, in `OldProposalTest` |
| `VettingTest`: a late answer still stops an old disk | `aPeersObjectionOutlivesItsReachAndTheIntactDiskMayStillReturn`, `aRestoredMachineThatRunsOnToTheSameCountIsStillFoundOut` |
| A sound disk is cleared by a node's first answer | `vouchingTakesARoundTripAfterAStartAndLittleMoreAfterAReconnection`. That no message passes either way before it is **new**: `aMemberNeitherHearsNorTellsANodeThatHasNotVouchedForItsLog` |

## The two stalls

Seeds 1459650 and 1657922 had one cause. A node set its unreadable log aside, and the others made its newcomer a voter by an entry that the newcomer's
own log never got. Later the old log seemed sound, so the node set the newcomer's aside for it; the old one failed again, and the node made a third
incarnation. When another node then lost its disk, the majority needed the second. A node now takes a believed newcomer's log back before it makes another.

The next million found three more, in a few hundred thousand schedules each:

| seed | what happened | change |
|---|---|---|
| 3569897 | A newcomer had become a voter, and a power cut took the entry that said so. At the start the node preferred its old log, now sound again, and two other disks were then lost. I had foreseen this case and thought it too rare for any seed | A newcomer that a leader has taken up stays until it has waited in vain |
| 3862958 | Two replicas began to copy a checkpoint over files of the same names, and the source lost its disk. One still had its whole log, and waited for a checkpoint all the same | A replica keeps the files that a copy replaces, and goes back to them if the copy can't be finished |
| 3266965 and others | Since old days' files are left to the scrubber, a replica that reads them as it opens stopped once for each | At the next stop it reads them all |

My first change for seed 3862958 only let a replica with an untrimmed log replay it. I knew that it left the case of two trimmed logs, and thought that rare. The next
million hit it three times (seeds 5400945, 5753400 and 5981654), each time leaving a shard with no whole checkpoint. It needs files whose bytes differ under one name.

Keeping the replaced files had a fault of its own, which 924,000 further schedules showed twice (5356765, 5702453): a crash between writing the copied checkpoint and deleting
the mark put the old files back under the new checkpoint. The old checkpoint is now set aside with its files, so one that is in place is always whole.

One case remains, by reasoning alone. A newcomer that is a voter without knowing it, and is cut off for long enough, still gives way to its old log. If another voter is lost
before the next change, the shard stalls, and loses nothing.

With all these changes (the code of 3f74d99), 1,001,000 fresh consensus schedules and 67,741 of the whole system were clean.
