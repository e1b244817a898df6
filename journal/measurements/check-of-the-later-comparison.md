# An independent check of the resend's later comparison

A model made it in about 20 minutes, at abb39ad1. It ran three or four real nodes with a manual clock, on three overloaded cores. Each trial ran once.

| commit | verdict |
|---|---|
| b67a32ee, which doubts each `retract_if_found` | Better with it. A refusal that says so takes the place of a wrong bill |
| abf5e675, which lists ids a day later | Better with it. It changed no count in any run. But [it never compares on a divided shard](../bugs/lost-history/2027-01-10-divided-shard-is-not-compared.md) |
| ac04cfbf, which explains a restart | Better with it |

## What held

| trial | result |
|---|---|
| 40 lost misses are repeated, with a growth to three shards before or after the resend, or with a drain | All got `may_be_repeat`, and the voids stood. `retract` worked |
| The same for one miss before `upgrade finish`, also with two nodes back on 0.4.0 | It got `void_came_later` |
| The node with the folder is drained of all replicas, and all nodes restart | Just the 160 wrong ids of 360 were listed |
| The resend is repeated after plain retries, voids and retractions | Nothing was stored or listed |
| The comparison is due while 0.4.0 leads | It waited, with no noise in any log. After the upgrade it listed the one wrong id of 20,000 |
| A node goes back to 0.4.0 with the folder listed again, and forward | The folder stayed listed, and the counts were unchanged |
| 806,000 lost rows on heaps of 192 MB, with the node killed amid the comparison | The exact 594,000 clicks were counted, and the folder was deleted. Live clicks got 200, within 0.6 s |
| `restart_amid_resend.py` | The command named the node, and its repeat stored all 200,000 rows |

## The changed tests

They were read, not run. The new ones use simulated time and fixed seeds, or a script of answers whose result doesn't depend on timing.

| test | verdict |
|---|---|
| `ResentRowsTest` | Stricter: an expected failure must now pass, with the same assertions |
| `ResentStoriesTest` | As strict: code is moved into helpers, and draws the same numbers |
| `RouterTest` | As strict on what its three cases are about, within the same time. They no longer notice one failed try to connect. A node that stays out of reach still fails them |

## Leads

- A restart drops the reason of a folder that is listed again. The repeat that `status` advises then calls the rows "left out", as the log does all along, though they are stored. An operator may charge for them twice.
- No command shows a folder that waits for its comparison, or a comparison that is refused for good. So nothing warns against removing its node.
- By the code, a sender's unchanged repeat can get a right id listed, and the manual doesn't say so.
- Not run: a real clock, two losses within a day, a node on 0.4.0 while its folder still waits, and 0.3.0.
