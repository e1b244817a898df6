# Rows of a lost history are set aside, and an operator sends them again

## The problem

Release 0.3.0 stored again, by itself, whatever a replica dropped. That took 16 files and 1,790 lines, with five triggers.

- It ran after every failover, since a replica can't tell a cut-short write from a lost one. That made wrong bills with no fork at all: [a void stored behind its undo](../bugs/voids/2027-01-07-void-stored-behind-its-undo.md),
  [a refused revocation](../bugs/lost-history/2027-01-07-refused-revocation-rescued.md).
- It read its own files with a call meant for files that can be made anew. One passing `EIO` deleted the only copy of confirmed clicks in 14 of 20 simulated forks.
  Its comparisons of archives and retired logs passed over read errors too.

Forks are now prevented, so history is lost only after an operator's word or a resumed machine. A person is needed then anyway, for tokens, rules and invoices.

## The options

| option | why not |
|---|---|
| Retry the read, and keep the rest | Fixes one call, and leaves the late writes after failovers |
| Delete everything, and trust the prevention | A false word would destroy the only copy of confirmed clicks |
| Compare first, at each place that drops | A leader may need this replica for its quorum, so it can't be asked first. That is why there were three kinds of comparison |
| Alert on everything that is dropped | Every failover would page |
| **Drop into a folder, compare afterwards, alert on what was committed** | Chosen |

The comparison needs no new request. An archive segment is compared with the leader's manifest, and a log entry by the mark that rules already use. It goes from the end, so
an ordinary drop costs a few questions, and reads no archive file. The old one had the leader take a checkpoint, and fetched its segments.

## What can't be decided

Nothing on the disk shows whether a log's last write was confirmed. Peers' marks would often show that a disk went back, but a delayed message looks the same, and a power cut loses them.
So a last write is reported only if some node has found lost history, or has since voted on an operator's word, and is otherwise kept unlisted for 48 h, where `resend` finds it. On a real clock a tick soon follows each write, and settles it.

That a later write proves an earlier one's commit rests on the proposer having one write in flight. It is now used only to keep and report. If pipelining breaks it, the simulation fails with false alarms, and nothing is lost.

## What was kept, and what was given up

The leader still screens rows that are sent again (`ResentRows`). Sent as plain writes, [a duplicate becomes a second click](../bugs/lost-history/2027-01-07-fork-bills-a-duplicate.md), and an old click that the shard has looks unbilled.
The ordering of such voids against retractions is gone: a void that arrives just behind a missed retraction is what any slow sender can cause.

Revocations and rules' voids are no longer made again. The runbook has the operator do it. Clicks now wait for a person, and can be billed only for 24 h, so the alert pages.

## Wrong guesses

- "It will be much shorter." The change deleted 1,711 lines of the product and added 1,967, which include the command, its routes and its alert.
- "Archive files are named by their content, so those of the losing history can stay where they are." A replica deletes the rivals of a listed segment when it opens. 25 of 60 schedules failed. They are now copied first.
- "One equal mark shows equal histories." With a manual clock that stands still, 1 of 100 schedules lost a click behind an entry that ended alike by chance. Now four entries in a row must agree, and verdict ids are compared too.
- "Rows that are too old to compare should count as lost." About 1 in 500 ordinary schedules leaps 62 days while a retired log waits, and raised a false alarm. Such rows can change no bill, so they now count as undecided.
- "The evidence on the holder's own node is enough." The real test of a false word lost exactly one write, and showed nothing. An extra tick in that test hid the gap until an independent check objected. The tick is gone, and nodes ask each other.
- "A false word shows when a mark contradicts its log." That was built, and missed 1 of 4 real runs, probably because a killed node forgets its latest marks. Now any later word counts, true or false.

## An open false alarm

Of 12,000 new whole-system schedules, from seed 77000000, one failed. In 77000225 a node retired a log whose `raft-meta` could not be read, and later set four of its rows aside.
With that one check left out in a scratch run, every audit passed, so nothing confirmed was lost. Why the rows passed for committed has not been traced. None of the 12,000 showed an unexplained difference from the recount.
