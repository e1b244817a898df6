# A reinstatement and a void share one entry (open)

**Found by** a fault test on separate machines, and shown again by the independent check of histories, made by a model (K57).

**How it shows.** A void click is reinstated and voided again within one publish. The ledger gets one entry of zero, with the reason `reinstated`. Totals are right.

**Cause.** A publish gives a window its `fraud` entry before its `reinstated` one. If that order would take a total below zero, `DeltaCoalescer` nets the two.

**Not fixed yet; I only read the code.** Writing the reinstatements first would pass this case, but not void, retract, void on a billable click, which no order of two entries
fits. That needs several entries of one reason in a publish, and causes that can be told apart among them. Replicas compare these entries, so it also needs a new kind of log entry.

**Test.** `NettedVerdictsTest`, expected to fail.
