# Journal

One page for each design decision: the problem, the options with their figures, the choice, and the wrong guesses. Pages record
what was known when they were written, and many figures are from a busy machine. [The manual](../README.md#documentation)
describes the product as it is.

## Ten decisions to read first

1. [The main job](decisions/main-job.md), and why it needs a cluster.
2. [The id index](decisions/id-index.md): how a retry is known among two billion ids.
3. [The leader decides](decisions/leader-decides.md), and the log says what it decided.
4. [Watermarks](decisions/watermarks.md): what a dashboard may claim to include.
5. [Sealing](decisions/sealing.md): a day closes only when an independent recount agrees.
6. [Recounting as the files land](decisions/recount-as-files-land.md), so that a day seals seconds after its cut.
7. [A Raft core of our own](decisions/consensus.md), in place of a library.
8. [Routes round a bad link](decisions/routes-round-a-bad-link.md), for clusters that span regions.
9. [Writing each click once](decisions/write-each-click-once.md): the bold design that lost.
10. [The simulation](decisions/simulation.md), which runs the code that ships under seeded faults.

For today's speed, and what stands in the way of more, see [the targets](measurements/release-0.5.0-targets.md), [the click path](decisions/click-path-of-0.5.0.md), [thirty machines](measurements/thirty-machines-0.5.0.md) and [three regions](measurements/three-regions.md).

## The rest

| where | what |
|---|---|
| [The index](index.md) | All of `decisions/` and `measurements/`, by area. A decision that no longer holds names its successor at its top |
| [`bugs/`](bugs/README.md) | One page for each bug, in a folder for each area |
| [`experiments/`](experiments/) | The scripts behind the figures, and designs that were built and lost. None of it is part of the build |

"The trials" are small programs that timed single options before the design was fixed.
