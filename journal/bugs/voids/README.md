# Bugs: voids and rules

- [The advised `--verdict-id` could not be pasted](2027-01-07-advised-stem-not-quoted.md)
- [A rule's range split a burst](2027-01-07-burst-split-by-range.md)
- [A large request's verdicts were judged out of order](2027-01-07-large-request-order.md)
- [Voiding a listing voided the honest clicks that a bot had replayed](2027-01-07-listed-duplicates.md)
- [An entry's causes ended nodes](2027-01-07-long-causes.md)
- [32 rules that applied at once ended a small node](2027-01-07-many-rules-at-once.md)
- [A reinstatement and a void shared one entry](2027-01-07-netted-verdicts.md)
- [Many old voids of unknown ids were never confirmed](2027-01-07-old-voids-never-confirmed.md)
- [The rule on zones refused a removal of several nodes halfway](2027-01-07-removal-refused-halfway.md)
- [A repeat withdrew the void that its first sending gave](2027-01-07-repeat-retracts-its-own-void.md)
- [`void --retract` of one click reinstated an earlier click with its id](2027-01-07-repeat-taken-for-a-void.md)
- [A repeat with the same `Idempotency-Key` brings a retracted rule back](2027-01-07-repeats-key-is-forgotten.md)
- [`retract_if_found` was stored with no void there](2027-01-07-request-equals-its-items.md)
- [`void --retract` left the clicks of a mended file void](2027-01-07-retracting-a-mended-file.md)
- [`void --retract` exited with 0 and left a file's second voids](2027-01-07-retraction-after-a-second-look.md)
- [A retraction withdrew another file's voids](2027-01-07-retraction-by-bare-name.md)
- [`void --retract` succeeded, and the click stayed void](2027-01-07-retraction-of-a-void-with-no-click.md)
- [`void --retract` succeeded while the file's void stood on an old click](2027-01-07-retraction-of-an-old-click.md)
- [A passing refusal restarted a rule's review](2027-01-07-review-restarts.md)
- [The review of finished rules ended each control leader in turn](2027-01-07-reviews-end-every-leader.md)
- [`void` by rule hung at a silent node, and its request came back later](2027-01-07-rule-at-a-silent-node.md)
- [A rule counted voids that came too late for their clicks](2027-01-07-rule-counts-late-voids.md)
- [A rule that reached 59 days back failed after a long stop](2027-01-07-rule-fails-after-a-stop.md)
- [A rule on a source that keeps sending never caught up](2027-01-07-rule-never-catches-up.md)
- [A rule was taken for an earlier one whose source was the text `null`](2027-01-07-rule-with-the-source-null.md)
- [Four rules within the limits ended each control leader in turn](2027-01-07-rules-end-every-leader.md)
- [A retraction overlooked a second void whose stem ends like a path's](2027-01-07-stem-that-ends-like-a-paths.md)
- [The story of a reused id was about an older click](2027-01-07-story-of-an-older-click.md)
- [A void on an id with millions of event times failed the recount](2027-01-07-stuck-sender-and-a-void.md)
- [A click's 201st turn had no causes](2027-01-07-turns-past-the-story.md)
- [Past 200 verdicts, a void's cause could be another click](2027-01-07-untold-void-names-another-click.md)
- [`verify` failed a sound export after a change of the zone's rules](2027-01-07-verify-after-a-change-of-law.md)
- [Just after its 62nd day, a voided click was told as not void](2027-01-07-void-click-told-as-billable.md)
- [A void that was never committed was stored hours later, behind its undo](2027-01-07-void-stored-behind-its-undo.md)
- [Requests that came at once passed the limit of 100 waiting voids](2027-01-07-waiting-voids-at-once.md)
- [A wrong void and its retraction stayed in a click's story](2027-01-07-wrong-void-that-cancels.md)
- [Three gaps in `void --retract` on old clicks](2027-01-08-gaps-in-retracting-old-voids.md)
- [A rule with a limit failed on clicks that were nowhere near it](2027-01-08-limit-rule-fails-on-harmless-clicks.md)
- [A retraction that was answered `unavailable` had left its miss](2027-01-08-miss-behind-unavailable.md)
- [`--retract` took a neighbour with a long or non-ASCII name for itself](2027-01-08-neighbour-with-a-long-name.md)
- [A rule whose searches hung held up the other rules](2027-01-08-one-rule-takes-every-turn.md)
- [The searches of rules outgrew the heap](2027-01-08-searches-outgrew-the-heap.md)
- [`void --retract --verdict-id rule-N` withdrew that rule's own voids](2027-01-08-stem-withdraws-a-rules-voids.md)
- [`--retract` overlooked a waiting void if its id had had a click before](2027-01-08-waiting-void-of-a-reused-id.md)
- [Three wrong values around verdict runs are not mended cleanly](2027-01-08-wrong-values-in-verdict-runs.md)
- [A rule didn't void again what its review had retracted](2027-01-09-a14-review-ignores-a-later-backfill.md)
- [After a rebuild of its verdicts, a shard falsely answered `void_came_later`](2027-01-09-a15-false-void-came-later.md)
- [Two rules on a hung cold disk delayed all others](2027-01-09-a25-hung-rules-delay-the-others.md)
- [A void whose search took over an hour was never answered](2027-01-09-a26-hour-long-search-is-never-answered.md)
- [A rule with a limit can trail by minutes, or fail (open)](2027-01-09-a40-rules-with-a-limit-trail.md)
- [`void --retract` withdrew a void that another token had sent too](2027-01-09-k146-retraction-withdraws-a-shared-void.md)
- [K94: One backfilled row ended most nodes, and again after each restart](2027-01-09-k94-one-backfilled-row-ends-nodes.md)
- [K95: After any backfill, ordinary repeats of one id stopped their shard](2027-01-09-k95-repeats-stop-a-shard.md)
- [K96: Sending a backlog again stopped all click shards if voids waited on its ids](2027-01-09-k96-resent-backlog-stops-shards.md)
- [K97: A backlog that repeated one id ended two of three nodes](2027-01-09-k97-backlog-with-a-stuck-id.md)
- [K99: a large backfill billed an id's later copy](2027-01-09-k99-backfill-billed-a-later-copy.md)
- [Fix.** If the search does not end in time, or fails, `Leader.storeOtherIds` stores the message's other rows, and those with the sought ids are answered `retry`. All copies of an id stay back together, so the first still wins.](2027-01-09-stuck-id-search-refuses-others.md)
- [K100: backfilled clicks escaped all rules](2027-01-09-k100-backfill-escapes-rules.md)
- [K101: after a backfill, a preview named other clicks than its voids](2027-01-09-k101-preview-after-a-backfill.md)
- [A gap's replay lost a void that had no event time](2027-01-09-step-loses-replayed-void.md)
- [A retracted rule kept its voids after lost history](2027-01-09-retracted-rule-keeps-its-voids.md)
- [A void that was replayed in a gap took the other click of a reused id](2027-01-09-replayed-void-takes-other-click.md)
- [A void missed a duplicate that was stored just before its search began](2027-01-09-search-answers-for-later-than-asked.md)
- [The list of lost rules asks for one that was retracted](2027-01-09-list-asks-for-a-retracted-rule.md)
- [A node that had lost its leads pulled the time past a backlog](2027-01-09-former-leader-pulls-past-a-backlog.md)
- [A resend still billed some ids wrongly, and listed none of them](2027-01-09-resend-misplaces-voids.md)
- [One mark that could not be read kept other rules from getting their voids back](2027-01-09-unreadable-mark-blocks-done-rules.md)
- [The time was pulled past a backlog that waited for one shard](2027-01-10-pull-passes-a-waiting-backlog.md)
- [Voids were refused for notes that agree with them](2027-01-10-sound-voids-refused.md)
- [After a full stop, the first step passed a backlog that waited for one shard (open on a `local` cluster)](2027-01-10-restart-forgets-a-waiting-backlog.md)
- [A sound void was refused for a score of 0.0](2027-01-10-score-of-zero-refuses-a-void.md)
- [A resend dropped a confirmed void if an older miss was repeated (open for a lost miss that is repeated before the resend)](2027-01-10-repeated-miss-drops-a-lost-void.md)
- [`void` voided a row whose `status` was `retracted`](2027-01-10-status-column-voids.md)
- [The console misled a new user in eleven places](2027-01-10-console-misleads-a-new-user.md)
- [A void missed a click in flight that the leader had taken for a duplicate](2027-01-10-void-believes-a-claim-in-flight.md)
