# Power loss on separate machines

## The question

A killed process keeps its page cache, and the simulation's disk loses only what we thought of. Is every confirmed click billed once when a real file system
drops what was not synced, and the node wakes as after a reboot? Three servers and one generator are the fewest machines that can tell.
