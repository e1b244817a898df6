# Log shippers, the warehouse and sign-in

A team that tried the product beside its existing stack met three walls. syslog-ng delivered nothing with batches over 10,000 lines, and sent a batch with one
bad line to every node. The only source of numbered entries was 386 GB of JSON a day. And each of 400,000 advertisers needed a token of its own.

## Large batches

| option | verdict |
|---|---|
| Raise the limit everywhere | A shard would meet messages ten times larger than any it was tested with |
| Cut a request into parts of 10,000 for each shard, and send them one after another | Chosen. Long verdicts went that way already, and it keeps the rule that the first copy of an id wins. It costs a round of replication for each further part |

Verdicts and credits keep the limit of 10,000, since each is an object on the heap. So do invalid items: `{},` is three bytes, and its result takes a hundred times that.
A zstd frame may ask for a window of gigabytes, off the heap and outside every budget, so the window is held to HTTP's 8 MiB. A cost in quotes takes the parser's
slower way, by names.

One run with syslog-ng 3.38 and the manual's settings, over plain HTTP: 2,000,000 clicks with quoted costs, and ten bad lines. The shipper was killed after 300,000, and all three nodes
after 700,000, for 15 s. The day sealed with 1,999,981 clicks and the 19 that a rule had voided. Vector and Fluent Bit could not be installed.

## The warehouse

The audit's table of entries has no revisions, and its columns are fixed by older seals. Numbering its rows in the command would be wrong for windows of earlier days, whose first
revisions lie in other periods. So `export --ledger-only` reads the feed from the period's first publish on, and stops once it has as many entries as the period's publishes
name. Their cost must equal the seal's. That needs no new request between nodes, but the entries still cross the network as JSON, in one stream. A full-size day was not timed.

## Sign-in

Nimbus checks the signature, the audience and the times. The keys come from a file, so that no node waits for a portal.

- The check runs on a network thread, and anybody can send a false token. Moving it to another thread would have made every request's admission asynchronous. Instead a node remembers
  good tokens, and checks at most 200 new ones a second. A flood then holds up new sign-ins, and neither clicks nor those who are signed in.
- Shares of memory and of reads go by a token's name, and their tables never shrink. Named by `sub`, a portal that made one for each visit would grow them for ever, and give each visit a
  new share. So a signed token is named after its first advertiser.

Ordinary tokens that expire have [a page of their own](expiry-and-renewal.md).
