# Bugs: changing the nodes

- [`nodes add` took the address of a drained node, and added nothing](2027-01-07-add-at-drained-address.md)
- [A node spread another cluster's list of nodes](2027-01-07-another-clusters-roster.md)
- [One shard that waited for a dead node held up the others' moves](2027-01-07-dead-node-holds-the-turn.md)
- [A drained replica filled its disk with a copy, and never went](2027-01-07-drained-replica-fills-its-disk.md)
- [Sound nodes ran out of heap while another rebuilt](2027-01-07-entries-fill-the-heap.md)
- [A change of the nodes gave up a zone that the cluster survived](2027-01-07-fifth-node-gives-up-a-zone.md)
- [One hung disk blocked another node's drain](2027-01-07-hung-disk-blocks-a-drain.md)
- [An answered change of the nodes was made again, and undid a newer one](2027-01-07-late-roster-change.md)
- [From seven nodes on, a minority stopped shards](2027-01-07-minority-of-seven.md)
- [A drain waited for a hung voter once the lead was with a newer replica](2027-01-07-new-leader-waits-for-a-hung-voter.md)
- [A refused `nodes remove` removed a node](2027-01-07-refused-remove.md)
- [A removed local node ran on after `nodes wait`](2027-01-07-removed-local-node-runs-on.md)
- [`nodes replace` returned before the machine held anything](2027-01-07-replace-returned-early.md)
- [Real nodes with sick disks and links, and at saturation](2027-01-07-sick-node-runs.md)
- [A node that missed a change of the nodes](2027-01-07-stale-roster.md)
- [A move filled the disks to the last byte](2027-01-08-a-move-filled-the-disks.md)
- [A resume can keep a move that waits for room](2027-01-08-resume-keeps-a-waiting-move.md)
- [Two bugs at the edge of a hand-over](hand-over-edges.md)
- [A shard that loses a hand-over's history refuses the moved ids (open)](2027-01-09-a28-lost-hand-over-is-not-repeated.md)
- [A child deleted a file that a later day still named](2027-01-09-child-drops-a-file-that-two-days-name.md)
- [K102: a large shard was fenced, and its child could never open](2027-01-09-k102-seed-too-large-for-the-log.md)
- [K103: the fence waited only for a majority of copies](2027-01-09-k103-fence-on-a-bare-majority.md)
- [K125: a stopped growth left logs of shards that don't exist](2027-01-09-k125-stopped-growth-leaves-logs.md)
- [K126: a stopped growth kept its copies, and blocked a later one](2027-01-09-k126-stopped-growth-keeps-its-copies.md)
- [K127: one lost file of a sealed day prevented all growth](2027-01-09-k127-lost-file-blocks-growth.md)
- [K129: undoing `nodes add --shards` grew the old nodes past the limit](2027-01-09-k129-undone-addition-still-grows.md)
- [The chart's disruption budget let two of three nodes be evicted](2027-01-09-k140-budget-allows-two-evictions.md)
- [After a growth, the manual's SQL repeated each older verdict](2027-01-09-k144-sql-repeats-inherited-verdicts.md)
- [A growth past a lost file stopped all sealing](2027-01-09-growth-past-lost-file-stops-seals.md)
- [A growth that was stopped still added a shard](2027-01-09-stopped-growth-goes-on.md)
- [A child kept an archive file that its parent wrote after the fence](2027-01-09-child-kept-a-later-file-of-its-parent.md)
