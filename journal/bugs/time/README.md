# Bugs: cluster time

- [The pull made a backlog too old](2027-01-07-backlog-lost-to-the-pull.md)
- [The clock of the machine that ran `init` became the stamps](2027-01-07-created-in-the-future.md)
- [Two leads on the cluster time](2027-01-07-leads-on-time.md)
- [A cluster that lost its `clock` files believed any wall clock](2027-01-07-lost-clock-files.md)
- [A steady share of old clicks holds the cluster time back for a day (open)](2027-01-07-old-clicks-hold-the-pull.md)
- [An old `clock` file won over a newer one](2027-01-07-old-clock-file-wins.md)
- [Hours overlapped where the clocks change by half an hour](2027-01-07-short-hour.md)
- [`status` blamed the clock of a node that was only starting](2027-01-07-starting-clock-blamed.md)
- [A rule failed for good if the cluster time leapt during one of its steps](2027-01-07-time-leaps-during-a-step.md)
- [A void stopped waiting at the leap that let its click in](2027-01-07-void-lost-at-a-leap.md)
- [A rescued retraction was dropped if the clock leapt under it](2027-01-08-retraction-screened-twice.md)
- [After a restore, the seals of lost days named no gap](2027-01-09-k108-lost-days-name-no-gap.md)
- [A long gap couldn't be replayed before it was accepted, and its credit was rejected](2027-01-09-k109-gap-cannot-be-replayed.md)
- [Catching up made replayed late clicks too old, and the time ran before `found`](2027-01-09-k110-catching-up-ages-late-clicks.md)
- [After a long stop the Kafka sink held the clock back, or aged its own backlog](2027-01-09-k111-sink-and-the-lagging-clock.md)
- [The small side of a partition passed a backlog](2027-01-10-minority-passes-a-backlog.md)
- [A leader that woke from a pause passed a backlog](2027-01-10-paused-leader-passes-a-backlog.md)
