# A file looks up its voids in batches

A model's check of [the new retraction](a-retraction-reports-what-is-left.md) took up three ways in which it was worse than 0.3.0's.

## Slow retractions

Each row took two requests, and a shard runs only two at a time for one token. `POST /v1/verdicts/lookup` now reads 200 ids at once. The command sends whichever ids wait
when one of its four requests ends, so a pipe's row needs no timer. These are single runs, on one node that shared four cores with the command:

| | 0.3.0 | one id a request | in batches |
|---|---|---|---|
| Retract 10,000 rows | 23.8 s, beside a build | | 3.8 s |
| Retract 50,000 rows | | 210 s | 5.8 s |
| Void 50,000 rows | | 3.3 s, with no read | 4.6 s |

A `GET` would do only for short ids, since a request's line has 8 KiB. An id may have 200 verdicts with 8 KiB of reasons each, so the answer has no reasons, and a shard stops
at eight verdicts for each id asked. The rest are `unread`, like the ids of a shard that is away. While an upgrade is unfinished, the command reads singly.

## A retracted file voided anew

The default stem had changed, so a file that was retracted under 0.3.0 had fresh keys. `void` now looks each row up first, and sends it under 0.3.0's id if its token has used that.
The shard then answers as it always did.

| option | why it lost |
|---|---|
| An upgrade step that forbids sending such a file | A nightly job doesn't read it, and clicks are credited with exit code 0. |
| Keep 0.3.0's stem | It shows advertisers the file's name. |
| A verdict names its former id, and the shard checks both | It saves the read, but adds a field to the API and to the write path for good. |

**What I nearly missed.** The client tries a write for ten minutes, and a read for 15 s. With a read in front, a file would no longer have ridden out an outage. So lookups are tried for ten minutes too.

## Two people, one path

With a stem that follows from the path alone, the second person's void is a duplicate of the first's. The first's retraction then billed the click again with exit code 0.
It also withdrew all of the second's voids, if she had overwritten `/tmp/suspects.csv` meanwhile. And all of standard input is one path.

The cluster can't tell a colleague's token from a successor's, so one of the two cases needs the user's word. A retraction by the default stem now takes only the voids that its own token, and no other, has sent.
Naming the stem takes them all.

The other cure is to hash the token into the stem, as 0.3.0 did. Each person can then retract alone, but a new token doubles every void of a file, and undoing both takes two commands.
It has one real advantage: repeats are listed only among an id's first 100 verdicts, so the chosen rule can't see a second sender who comes later than that.
It therefore refuses on such an id too. The shard says when, in `lists_repeats`: counting the list would not do, since that shows 62 days and the limit counts 186.
One gap is left. If an id's oldest verdicts pass 186 days, it may fall below 100 again, and a repeat that was left out before then stays unseen.
