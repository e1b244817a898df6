# The check of the fixes for stale permissions

An independent check by a model ran each case once, on three nodes with a manual clock. No click was lost.

**Held:** a word of trust and a recovery from lost disks beside 0.4.0; a consent with one node 75 s late, which did not cover a second loss; a stop of five minutes; seven stopped
growths with kills; and 0.3.0's rescued rows through the upgrade, the way back and the finish.

**Leads,** with no quorum and `state.dir` newly set:

- After the runbook's deletion of `seen-tokens`, `nodes trust --dir` got 503 twice. With that node's `--url` it worked, in one try.
- If `admin` is revoked, that step lets no token in.
- Stopped growths left `click-N` folders, whose content was not looked at.
- `TokenCacheTest` no longer covers the loss of `seen-tokens` alone.

**Not run:** moves between hosts, a late word, an image, K121, the dropped log, K127 to K129, and sustained load.
