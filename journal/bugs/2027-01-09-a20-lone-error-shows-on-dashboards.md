# A leader's wrong result can show before the recount corrects it (open)

A20. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** With a wrong value planted in a leader or a lone replica, a dashboard shows a duplicate or a negative total, or an entry changes. The bill stays right.

**Cause.** No second replica repeats the leader's lookups, and a replica that computes alone has nobody to compare with.

**Suggested fix,** not tried. Let a lone replica hold back its output. Repeating the leader's lookups was tried earlier, and failed.

**Test.** The tests that plant such values demand only a right bill.
