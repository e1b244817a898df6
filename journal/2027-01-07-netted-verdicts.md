# A reinstatement and a void share one entry (open)

**Found by** a fault test on separate machines, and shown again by the independent check of histories, made by a model (K57).

**How it shows.** A void click is reinstated and voided again within one publish. The ledger gets one entry of zero, with the reason `reinstated`. Totals are right.

**Cause.** A publish gives a window its `fraud` entry before its `reinstated` one. If that order would take a total below zero, `DeltaCoalescer` nets the two.

**Not fixed.** It was taken up twice, the second time with four minutes left. Both times the code was only read: no fix was written, so none of the ideas below has been tested.

**What stands in the way.**

- The order is gone before `DeltaCoalescer` runs. A row of `DeltaRows` has a window, a period, a kind and sums, but no click or position, and a publish sums the rows again.
- `Change.kindsIn` and `Change.entryAmong` find a change's entry by publish, period and kind alone. Two `fraud` entries of one publish and period would each claim all its voids.
- `kindsIn` takes a lone `fraud` or `reinstated` entry to hold both kinds. That must stay, for the netted entries that are already stored.
- Replicas compare the entries, so what an older node can log must be applied as it is today. A fix needs a new field or log entry, from format version 2 on.

**Ideas, and what each lacks.**

- *Reinstatements first, when voids first would go below zero.* It fits the case of the test, but not void, retract, void on a window's only billable click: the totals would go 1, 2, 0 for
  a window of one click, and the other order goes 1, -1, 0.
- *Leaders end a batch, and a publish, between a window's reinstatement and a later void.* Applying stays as it is. But one request may hold both, so a batch would have to end inside a log
  entry, or the leader would have to log the request in parts. Each turn of a click would also cost a publish.
- *Number the turns.* A delta carries how often its click has turned, and a publish writes a window's entries turn by turn. That needs a new form of row, as the two bits of the kind are
  used up, and the entry must keep the number so that its causes can be found.

**Still loosened.** `ENTRIES_EQUAL_RECOUNT` in `EntriesNeverChange` lets a window net the two reasons if one of its clicks turned void twice (b3d754f), and the manual states that exception.
A fix must take both back.

**Test.** `NettedVerdictsTest`, expected to fail.
