# A backup as one moment

**Problem.** A script created and retracted rules while a backup ran, with no fault. The restored cluster had voids whose rule it
didn't know, and rules that said `watching` whose voids had been retracted. The order control, ledger, click had been chosen so that
nothing rests on a later checkpoint. It overlooked that the dependence runs both ways: a rule's progress rests on its voids, and a void
rests on its rule. The printed time also came from the click shards alone, so a token revoked just before it could be missing.

| option | why not, or why |
|---|---|
| Take the control shard last | Its rules then count voids that the click shards lack, and its seals name periods that the ledger hasn't closed. |
| Take it before and after, and start again if they differ | A rule that is watching logs a step every second, so it would never end. |
| Pause the rules during the last round | Right, but fraud goes unvoided for as long as the round copies files, perhaps across a cut. It also needs a hold that expires and a proof that it lasted. |
| Take it before and after, and join the two | Nothing pauses. Rules, retractions, tokens and the manual time come from the later; each rule's progress from the earlier. **Built.** |

The join works because a rule was already built to lose its leader at any step: its verdicts have fixed ids, so doing a step again gives
duplicates. One thing needed care. A retraction searches the logs from the position of the rule's first void. The later checkpoint's
position may lie past the end of the restored log, and a fresh one would lie past the old voids, so the join takes the end of the earlier pass.

A seal between the two checkpoints starts the round again. That can happen once a day.

What stays inexact: a rule with a limit may have voided a burst in one shard because of clicks that another shard's checkpoint lacks.
Those clicks did exist, the rule's count catches up when they are sent again, and a retraction finds the voids.

The control shard used to checkpoint 10 s after any entry, and the backup waited for that. Asked for one, it now saves at once, or two
checkpoints would have doubled the wait.

## Series

Invoice numbers run on from the last restored seal, so a day that both clusters seal gives one number to two advertisers. A counter of
restores fails, because two restores of one snapshot both count 1. Each seal already names its cluster, and each restore draws a new
cluster id. So the series is the id's first eight hex digits: nothing new is stored, and old seals have a series too.

## Deleting only what a backup wrote

Pruning deleted every file in `click-0/` that no snapshot named, and an export has such folders too. Now a folder without a snapshot must
hold nothing but a backup's own names, and pruning touches only those names. The other commands were read for the same fault. `prime`
deleted any `node-*.aot`, a file store any `*.draft`, a node all of `recount/` in its `data.dir`, and `local up` wrote a new identity over a cluster whose `admin.token` had been
moved away, as the manual advises. `--to FILE` still replaces the one file that it names, as `curl -o` does.
