# K100: backfilled clicks escaped all rules

Two independent checks found it in 0.4.0, each in its own way. Either way the rule showed a `checked_through` days past the clicks, and no problem.

- **The check of histories.** A node took 300 old clicks of a watched source, and died. Its message was late, and the cluster time leapt by an hour meanwhile. Between 102 and 206 clicks were sealed on the invoice.
- **The check of the disks.** `set-aside resend` stored 200 backfilled clicks again. Neither a rule that was done nor one that watched voided any.

## Cause

A rule's pass looks only 24 h back, unless a notice of a backfill stands. Giving the notice was the sender's duty. `resend` didn't know of it, and the gateway renewed an ended notice only after the answer, which it might never get.
The shard stored the rows in any case.

## Fix

The click shard's leader gives the notice itself, for any request with a backfilled row. `Proposer` logs such a request only with a stamp that the notice covers, and otherwise refuses it as `retry`.
The same check closes a case that came from reading: a shard whose stamp lags the control shard's time could take a row from before the notice's range.

| option | why not |
|---|---|
| The sender gives the notice and passes its end on, as the finders suggested | It needs new forms of two messages, which a hand-over must also cut, and each further sender must know of it |
| A pass takes its range from the shards' record of backfilled rows | A rule that is done must still be woken, so the notice stays |

Neither was built. The fix changes no format, and holds on each upgraded leader at once. A leader of 0.4.0 gives no notice, so the gateway also gives one until the upgrade is finished.
The control shard now logs one notice for each shard that a request reaches, in place of one for the request. An ordinary message pays one look at each block's header.

It does not find the clicks that escaped under 0.4.0. A new rule with the same terms and another reason should void them; that was not tried.

## Test

`RuleLifeTest` holds a notice back while the time leaps, stores set-aside rows under a rule that is done, and lets a shard lag. The simulation's senders no longer give a notice.
Both finders' scripts pass, with and without `--control`.
