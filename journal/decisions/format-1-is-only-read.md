# Format version 1 is read, and never served

## The problem

0.3.0 could be rolled onto a cluster of format version 1, so every fix that needed a new record had a second branch. About 28 files tested the version,
and the other branch mostly kept the fault. Six known issues were just those branches: lost voids and revocations, a rule that skipped clicks, a retracted
rule that came back, a late change of the nodes, an export without its carried files, and all that an old node did in a fork.

## The options

| option | verdict |
|---|---|
| Fix each under version 1 | Each needs a record that the old release can't read |
| Refuse such folders, and demand a finished 0.3.0 first | Least code, but a user of 0.2.0 would have to install two releases |
| Raise the protocol number in the first message | Version 1 builds and 0.3.0 share it, so 0.3.0 could no longer roll |
| Make the stored roster say 2 when it is read | Replicas compare its bytes |
| **Write version 2 at least, keep apart from nodes that don't, and log the raise unasked** | Chosen. That upgrade stops the cluster, as the one from 0.2.0 does |

`FormatOneFence` wraps the transport only on a node that starts with a roster of version 1, so others pay nothing. It asks each peer ten times a second and believes an
answer for 2 s. Asking once for each connection would be exact, but the simulated transport has no connections, and the fence would go untested there.

The raise changes nothing else in the roster. An ordinary change adds the sizing, which a version 1 build can't decode, and it would then never read that it must stop.
So such a node that returns after a later change of the nodes is not shut out. The steps say to upgrade every node first.

## Keeping it from coming back

Each thing that waits for a version is a constant of `FormatGate`. A closed gate refuses or picks an encoding, and never older rules. `LayeringTest` lets only the upgrade's own classes read the number.

`RollingUpgradeTest` used to compile a "next release" from five edited sources. Both sides shared all other code, so it could not show what a real old release refuses, and it broke when one of those
sources changed. It now runs 0.3.0, built from the history in about 17 s. `UnfinishedUpgradeTest` keeps the one thing that only a made-up build showed: a checkpoint that is too new waits.

## What went wrong on the way

- The roster that a new node is given names version 1. The fence refused that node's first question about the founding, and the next came 5 s later. Two cases of `SecondFoundingTest` killed the only founder within that time.
  The fence now ignores that roster.
- The 199 schedules that had shown the lost void lost none any more, but one lost a confirmed click. By its trace, a drained witness compared itself with the winners of a fork while one of them gave up its vote, and deleted its folder.
  That was 30 s after the raise, and 0.3.0 lost nothing in 599 schedules of version 2. The cause was not proved. That code has since [gone](set-aside.md).
