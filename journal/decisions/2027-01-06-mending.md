# Mending for every reader

## The problem

A planted false duplicate was billed after the recount, but its story said `duplicate`, a rule skipped it, and a later void found no click.
The recount corrects windows, and knows nothing of locators, histories or rules.

## Finding what is wrong

| option | trouble | built |
|---|---|---|
| Start from the windows that were adjusted | Misses errors that cancel in a window, and a follower's. A hot window has millions of ids | no |
| Keep each day's list of duplicates | About 3% of all positions, stored and sent every day for a rare event. The design for old voids turned out to need no such list | no |
| Judge every verdict twice | A void with no time costs a read in each of a day's thousand locators | no |
| **Two digests in the seal, which each replica sums too; lists only on a mismatch** | A mismatch costs each replica's node a recount | yes |

The digest of the clicks that turn void misses a second void on a void click. The digest of each void's click misses a history that lost an older
void. So it has both.

## Putting it right

| option | trouble | built |
|---|---|---|
| An overlay of corrected positions | Every reader must consult it, and a day of missed duplicates doesn't fit a checkpoint | no |
| Replay the segment, as for a lost locator | Runs the lookup that was wrong, and needs a second fingerprint table | no |
| **Write the locator again with the recount's duplicates** | A missed duplicate has no move, so finding its click asks each segment of a day | yes |

No reader changed. Locators are mended by each replica alone, since only a leader's lookups read them, and those are logged. Histories decide what an
entry does, so their mends go through the log, as whole values: that also mends a replica whose history was wrong in another way.

The mend could have sent the ledger the difference for periods that are still open. But a replica can't know what the leader of that time sent, and
the next recount does know.

## Rules

Voiding just the restored clicks would do for a rule with no limit. With a limit, one click moves a whole burst across it, either way. So a review compares
all that the rule wants with all that it gave. Rules now leave out voids whose key is held, or each review would archive every void again.

My first design retracted at once. But a late click can take the burst over the limit again, and a retracted key is dead for 62 days. So retractions
wait for the next day's review.

## What the tests showed

`WrongDecisionTest` plants eight faults, each striking a quarter of all entries. Its first run passed every check of stories, rules and seals, and failed
14 of 48 schedules on "no total is ever below zero". A leader that voids a click twice does that before any recount, so the test asks it only of the
periods after the last mend.

A run of 160 more found a real gap. A follower with a false duplicate led for a while, and a rule skipped the click. Then its state was replaced by a
copy, so no check ever saw the fault. Now a replica that opens another node's checkpoint asks for reviews. Reviewing every rule at its end would also
do, at twice the cost of every rule.

One sound schedule in 2,000 reported a difference. In the one that I traced, the clock leapt 65 days during a check, and the rows expired under it. A check now ends when its period gets too old.

On three real nodes, with one false duplicate and 20,000 missed ones planted and 2.2 million other attempts, stories and a rule were right after the
seal and after a restart. Later voids needed no correction, and both days verified. That run showed each review storing its retractions again; they are
now left out like repeated voids.
