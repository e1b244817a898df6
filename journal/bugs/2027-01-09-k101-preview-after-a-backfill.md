# After a backfill, a preview names another click than the void does (open)

K101. The independent checks of billing and of histories found it, on 0.4.0.

**How it shows.** `void --preview` says $0 where the file credits $100, or the reverse. Lookups and stories with no time err too.

**Cause.** Readers have their own copy of the rule that names an id's click.

**Attempt.** Lookups, stories and previews share one function. An independent model agreed with 4,500 of its lookups. It is in [a patch](../experiments/backfill-notice-and-naming.patch), with the other of K100 and K101. It was not merged: one case of `BackfillWorkTest` failed for an outdated stub,
the new `PreviewsTest` failed its only run, perhaps for waiting voids, and the checks' scripts were not run.

**Test.** None outside that patch.
