# A click that 0.2.0 had reinstated raised a false mend

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A click was voided and reinstated under 0.2.0, and voided again on its 59th day. When that day sealed late, `status` told of voids that "differ from the recount's". The bill was right.

**Cause.** 0.2.0 kept only the event time of a reinstated click, so its translated history has a stand-in. After the new void the history named both that and the real click, and the
replica's digest counted the flip once for each. A timely check hid it, by judging the id again.

**Fix.** The digest takes one click for each event time, the latest told. A void that waited under 0.2.0 lacks its outcome in the same way; once its click has left the index, such an id is now
[left alone](../lost-history/2027-01-07-mends-of-right-histories.md), where its void used to be undone.

**Cost.** None. **Test.** `VoidsDigestTest`.
