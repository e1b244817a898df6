# Sums by source

## The problem

A month's trial as a fraud analyst showed that fraud is refunded to advertisers while nothing says which publisher's payout to cut. The ledger has no source, and the
carried rows had dropped it, so even SQL over an export gave null for a credit of an old click. `source` is free text: it may have a thousand values, or one for each click.

## Options

The last of each table is in use. All but one of the others were ruled out by reasoning.

| where the table lives | against it |
|---|---|
| In the ledger, as a further key | Multiplies the fast path's rows by the sources of each window |
| Recounted on request, like the list of conflicts | Not sealed, minutes for a full day, and needs files that may be in a bucket |
| One file in the control shard | Megabytes a day through the log that tokens and seals share, in files that never go cold |
| **One file for each click shard, kept like a carried file** | Each request fetches and adds them. Copies, backups, exports and scrubs needed no new code |

| how it is bounded | against it |
|---|---|
| The first sources seen, or those below a hash | Loses a large publisher among many one-off sources |
| Each shard's largest, simply added | A source that one shard dropped is too low, and nothing shows it |
| Shards agree on a list, and sum again | A second round in the seal, for every day |
| Each shard's largest; the sum names a source only if every shard with a rest does | Built first. A dear source with few clicks has none in some shard, and so vanished into the rest |
| **The same, but such a source is listed as `partial`** | Its figures may lack what was too small to name. A table can't tell that a source is absent, unless it stores a filter of all the others |

The unit is a source with all its days. Bounding rows would keep a publisher's large row of today and fold its small credit for last week, which is the row that the analyst wants.

`verify` does not repeat the choice, which depends on memory and on a sample. It checks the figures of the named sources, and that the rest is all else.

## Wrong guesses

- We took the old rows' reader to read any column. It knew no dictionary of text, since no rule had needed `source`. The property test's first run showed it.

## Left open

- The simulation's recount writes no such table. It keeps stand-ins for carried files, which take the same path.
- Credits that staff enter have no source.
