# A log that was set aside was not read once most disks were gone

**Found by** reading, in the work on [two emptied disks](../lost-history/2027-01-07-two-emptied-disks.md).

**How it showed.** Two disks of three are lost, and the third has set its log aside as old or damaged. After `lost-disks-are-gone` the shard goes on from that node's checkpoint.
Of 20 confirmed clicks on that disk, the 10 since the checkpoint were not billed.

**Cause.** Only the logs in use were compared, and a replica deletes its retired logs once it serves.

**Fix.** Before a node names the new voters, every node rescues the commands of its retired logs that the chosen log can't have. They are stored again as after a fork.

**What stays.** A segment is read only up to its first damage. A shard that has neither a checkpoint nor a log in use knows no voters, and so does not go on.

**Test.** `SetAsideLogTest`, with an old log and a damaged one. Both bill 10 without the fix.
