# No request drops a field in silence

Superseded by [An unknown field is declared](never-guess-a-field.md) for the fields of verdicts and credits.

## The problem

A model's check of 0.3.0 sent what a hurried user would send. Twelve answers misled it. The worst: a retraction of a rule with
`{"advertiser_id": 1}` billed every advertiser again, a void with `advertiserId: 4` took advertiser 5's click, and a token with `expires_at` never expired.
Queries were already checked against the route table. Of the bodies, only a rule's terms were, by a list of their own.

## Unknown fields

`RequestCheck` now checks each body against the record that its route declares for the API description, before the handler runs. A route that
declares none takes no field. So a new route is strict without doing anything, and `RequestCheckTest` tries every route in `/openapi.json`.

| option | why it lost |
|---|---|
| Jackson's `FAIL_ON_UNKNOWN_PROPERTIES` | It acts only where a handler reads its body. The retraction read none. |
| A warning in the answer | The money has moved by then. |
| Check the routes that need no token too | Browsers, probes and scrapers add parameters to them, and they change nothing. |

Verdicts are the hard case, since 0.3.0 promised to ignore their unknown fields.

| option | result |
|---|---|
| Refuse all | Breaks every sender that adds a score. |
| Refuse near spellings | Misses `cost_micros` and `ad_id`, which are near nothing. |
| Obey `ad_id` and `cost_micros` | Needs a new version of the rules of counting, in the archive and the recount too. |
| **Refuse by the words in the name** | Chosen. `StrayField` has the words. |

A list of words can't be complete: `kunde` passes. It also refuses a harmless `source` that names the vendor, but aloud. A look-alike beside the real
field passes, since nothing is lost there.

Ids go the other way round, since the first list missed `site_id`: any is refused, unless it names one of the sender's own records, as `case_id` does.
Words that describe the click and that vendors give as evidence, such as `country` and `device`, still pass.

**What failed.** The fast scanner first handed any verdict with an unknown field to Jackson. `ItemScannerTest` holds that usual bodies need no parser, so
the scanner now reports the names itself, and learns no layout from such an item.

## Files

`void` and `credits send` dropped unknown columns before the API could judge them, so [a charge became a credit](../bugs/clients/2027-01-09-k104-charge-entered-as-credit.md).

| option | result |
|---|---|
| Send the columns along | `--dry-run` and a void's preview never reach that reader. The product's own listings and exports would be refused. |
| Refuse only amounts and trials | A second list, and `Account` would still be dropped from a void that it was meant to narrow. |
| **Ask `StrayField` in the command** | Chosen. A copy of a click, an export's columns and a direction that agrees with the sign pass. |

## Values

The list of names [failed again](../bugs/replicas/2027-01-09-charge-marked-otherwise.md), with ten names for a direction.

| option | result |
|---|---|
| More names, matched anywhere | `side` and `action` say nothing by themselves, and `ticket_type` would be refused. |
| Refuse every unknown field of a credit | The only complete rule. It breaks each program that adds `ticket_id`, as the manual lets it. |
| Obey the direction | A guess would then move money, where now it only refuses. |
| **Refuse a whole value that contradicts the item** | Chosen. It caught all ten, and a direction that agrees passes. A note that is just `D` or `BOB` is refused too, aloud. |

A dash counts only under a name for a sign, since it usually means no value. `valid` and `clean` count only under a name such as `verdict`, since vendors also give them as evidence.

## The other answers

| what misled | now | what lost |
|---|---|---|
| A rule said 10 voids after 6 were withdrawn | Each click shard counts senders' retractions by the rule's salt, and the gateway adds the counts up | A search at each read costs all verdicts of 60 days. A watcher on the control shard would poll for 60 days after each rule. A notice from the gateway is lost in a crash |
| A preview promised voids that the same terms would not give | It names the existing rule, and `--apply` fails if that leaves clicks billed | A new rule for each request: a script that repeats its request would use up the 32 places, and undo each withdrawal |
| A preview beside a retraction said 19,850 USD, and 69,324 were voided | 409 if an overlapping rule is retracting, or is retracted during the preview. The console previews again if any rule was retracted before the user applies | The true figure needs each void's author, which histories don't hold |
| A void 61 days late was `pending` | The gateway calls it `too_old`, from the stamp | Refusing it in the shard sends a status on which a gateway of 0.3.0 fails. The cost of the choice: the void is stored, holds its key, and is reported as unmatched |
| Raw clicks hid their voids | A field `void` | A third `status` would break readers of the two |
| An advertiser read a file's name in a verdict id | The stem is only a hash | Hiding verdict ids takes away what an advertiser quotes in a dispute. Ids that are already stored still show their names |

None of the losing options was built or measured.
