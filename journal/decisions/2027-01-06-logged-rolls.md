# Logged rolls

## The problem

Every replica worked out for itself where a segment rolled and where a batch ended: from the bytes in its row buffer, the size of its unsaved
verdicts, and which sums a hash table had displaced. So those sizes were part of the log's format. 0.2.0 had changed two of them, and carried about
500 lines that emulated 0.1.0.

## Logging the decisions

| option | why it lost or won |
|---|---|
| A separate entry for each roll | The next writes must wait for it, since their lookups name rows of the open segment. One more round trip |
| A flag "roll before me" | The leader would have to look ids up in a state that it hasn't reached |
| **A flag "roll after me"** | The leader predicts from the entry's rows and bytes. It costs one byte, and no round trip |

Batches could not simply end between entries. An entry may hold 8 MiB of attempts, each of which can give two changes, and a batch must fit into a
ledger entry of 12 MiB. So the leader also logs an end after every 65,536 rows of one entry.

## Keeping 0.2.0's rolls

A killed node's log has entries whose rolls other nodes have already put into checkpoints, archive listings and the ledger's batch numbers. A replay
must roll at the same places.

**First idea: emulate the limits in the translator.** Rows, bytes, age and ticks are easy. The fifth limit, 32 MiB of unsaved verdict histories, needs
all of 0.2.0's verdict logic and its files.

**Second idea: look ahead.** Each entry's lookups name the segment that was open, so entry *k* + 1 shows whether a roll followed *k*. But a node whose
log ends at *k* would then translate *k* differently from one that has *k* + 1, and later take that entry from it. They would diverge.

**Chosen: read it late.** The translator only marks an entry as old, from its own bytes, and keeps no state. A replica that meets a later entry naming a
higher segment, or a listing of its open one, rolls first. Nothing happens to the state between the two entries, so the result is the same. After the last old
entry nobody can know, so every replica rolls there; for one that had rolled, that changes nothing.

The click log shows nothing of where a full batch ended. For marked entries replicas still ask `OpenBatch.isFull`. This is the one piece of emulation
left, and a test pins it to figures that the 0.2.0 jar gave: 506,752, 192,374 and 494,283 changes for the three kinds of salting. It goes when the
migration does.

`LoggedBoundariesTest` replays random logs on a replica whose limit is 40,000 times as high, in both forms and cut short after a roll, and gets the same archive files
and batches.
