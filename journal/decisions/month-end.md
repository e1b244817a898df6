# Statements and the journal

Finance added up a month's invoices by hand. A day that credited a million earlier clicks showed only `voided: 1`, since that figure is of the day's own clicks.

Both new files are made on request from sealed data, with reads that the ledger already had. So they store nothing, and work for periods that earlier releases sealed.
None of the alternatives was built, and neither file was timed at full size.

| choice | instead of | why |
|---|---|---|
| A statement sums its invoices' `amount_due` | Rounding the month's cost | Invoices carry their rounding forward, so only their sum matches what was asked |
| An unfinished month answers, with `final` false | 409 until its last seal | Finance asks for the month so far |
| The export merges the days' invoices, 2,000 at a time | One table of all advertisers | Memory stays at 62,000 sums, whatever their number |
| The gateway sums the journal from the period's entries | A table that the seal names | That needs a new format, and old periods would lack it. The price is a read of every entry for each request |
