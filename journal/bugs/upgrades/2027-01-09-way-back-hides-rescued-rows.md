# The way back to 0.3.0 hides the rows of a lost history

**Found by** the independent check of the disks and the operator's tools.

**Promises.** Until an upgrade is finished, the new release stores only what the old one reads. And `status` tells of set-aside rows until they are dealt with.

**It takes** a lost history, and a node with its rows that is upgraded and goes back before a resend. Under 0.3.0, one machine that is put back while another node is behind loses history.

**How it showed.** Node 1 of 0.3.0 had 300 confirmed clicks in `rescued/`, and waited for the cluster time to reach them. Once upgraded, it listed them as set aside.
Back on 0.3.0, `status` was healthy, with only the earlier mend in its table, and the day sealed with none of the 300. They stay in `log.aside`, where they grow too old for a resend.
With no upgrade, 0.3.0 stored all of them by itself. So did `resend` on a node that stayed upgraded.

**Cause.** `DropFolders.recover` renames `rescued/` into `log.dropped` at the first start, whatever the format version. 0.3.0 reads neither that folder nor `log.aside`.
By the code, rows that the new release itself sets aside before the finish are hidden in the same way, and so are revocations in `rescued/`.

**Fix.** Until `FormatGate.SET_ASIDE` opens, `rescued/` stays where it is, and a numbered folder with one empty file stands for it. Deleting that history deletes `rescued/` too.
A copy would have been simpler to read, but 0.3.0 may add to the folder or empty it between two upgrades.

**What is left.** 0.3.0 still doesn't see rows that the new release itself sets aside before the finish. Writing them in its format would have it store them unasked, which [bred wrong bills](../../decisions/set-aside.md).
"Going back" in `upgrading.md` now asks for a resend first.

**Tests.** In `DropFoldersTest`: `rescuedRowsStayWhereTheEarlierReleaseLooksUntilTheyAreDealtWith` and `rescuedRowsMoveOnceThereIsNoWayBack`.

What is left is a step for operators, so it has left the known issues.
