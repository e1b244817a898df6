# The way back to 0.3.0 hides the rows of a lost history (open)

**Found by** the independent check of the disks and the operator's tools.

**Promises.** Until an upgrade is finished, the new release stores only what the old one reads. And `status` tells of set-aside rows until they are dealt with.

**It takes** a lost history, and a node with its rows that is upgraded and goes back before a resend. Under 0.3.0, one machine that is put back while another node is behind loses history.

**How it showed.** Node 1 of 0.3.0 had 300 confirmed clicks in `rescued/`, and waited for the cluster time to reach them. Once upgraded, it listed them as set aside.
Back on 0.3.0, `status` was healthy, with only the earlier mend in its table, and the day sealed with none of the 300. They stay in `log.aside`, where they grow too old for a resend.
With no upgrade, 0.3.0 stored all of them by itself. So did `resend` on a node that stayed upgraded.

**Cause.** `DropFolders.recover` renames `rescued/` into `log.dropped` at the first start, whatever the format version. 0.3.0 reads neither that folder nor `log.aside`.
By the code, rows that the new release itself sets aside before the finish are hidden in the same way, and so are revocations in `rescued/`.

**Suggested fix,** not tried. Read `rescued/` where it lies until `FormatGate.SET_ASIDE` opens. For rows that are set aside before then, also write 0.3.0's files.
In any case, have "Going back" in `upgrading.md` begin with `set-aside resend` and an empty list.

**Test.** `known-issues/operator/way_back_hides_rescued_rows.py`, in the resources of the system tests. It needs the launcher of 0.3.0 in `$PREVIOUS`.
