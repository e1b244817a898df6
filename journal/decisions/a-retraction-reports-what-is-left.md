# A retraction reports what is left

## The problem

`void --retract` could exit with 0 while the click stayed void. A verdict id was made from a path, a token, a time and an advertiser, and any of them can change
between a void and its retraction. So the command guessed which voids had been its file's: from their authors, their order, and even the other files in its folder.
A dozen fixes each added a guess, and four tests still failed as known issues. One case can't be guessed at all: a row whose `verdict_id` its user has changed.

## The decision

The exit code no longer rests on whose a void is. `GET /v1/verdicts` tells each void's state, and how many stand or wait. After its last row the
command reads that again for every id, and fails if any sender's void is left. It prints those as a file that it can read, and the user decides.

Finding a row's own voids may now miss some, since a miss is loud. It takes the exact id, and the same stem on the same click.

| option | why it lost |
|---|---|
| A verdict that retracts whatever matches | A late try withdraws a newer void. It also changes the rules of counting and the recount. |
| Named batches | The user may change the name. |
| `--all` by default | Undoing one vendor's file would bill what another had voided. |
| Check only the row's click, and not its id | A waiting void has no click yet, and an old click has no story. |
| Check each row at once | A later row may withdraw what is left, and a void that arrives meanwhile is missed. |

**Costs.** Each row takes two reads, where most took one. A file that overlaps another now needs `--leave-others`. The stem no longer depends on the token, so a
rotated token doubles nothing, but two people who use one path [share their voids](a-file-looks-up-its-voids.md#two-people-one-path). A row that retracts must name its void.

**A wrong guess.** 50,000 rows took 2.6 s to void and 210 s to retract, in one run on one node with four cores of a busy machine. I blamed the verdicts' texts, which a listing
fetches from their segments, and built a second read that fetched none. That run took 215 s, and a single read 3.0 ms for 3.5, so it was taken out again. The reads
hardly overlap; a shard runs two at a time for one token. [A read of many ids at once](a-file-looks-up-its-voids.md) was the cure.

**What the cluster can't tell.** It lists an id's first 200 verdicts, for 62 days. The counts go on past that, so the command fails on a void that it can't name. An id with no
verdict for 62 days is forgotten whole, and its row then fails for want of a void.

## Missed retractions after a rebuild

A `retract_if_found` that finds no void is noted, so that its repeat withdraws no later void. Those notes are not archived, and a run that was rebuilt from the
archive lacked them. Archiving them would change the archive and the recount for something that bills nothing. Removing the action would break senders.
A rebuilt run now has one note that stands for every key. For up to 62 days the shard refuses where it can't know, and names `retract` as the way out.

## A salt in rules' verdict ids

A sender of 0.2.0 could store and retract `rule-2-TIME` before rule 2 existed, and the rule's void then had no effect. A new rule's ids end in 16 hex digits: a hash of its
request's key and time, since `core` has no randomness. Twelve digits would match the stem that 0.3.0 gave a file named `rule-2-5`. Running rules keep their ids, or they would
void every click a second time. So does a rule that is made while a node may still go back to 0.3.0.
