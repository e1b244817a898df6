# A recount that fails loudly, and fits any disk

## An error taken for the end

DuckDB's chunked results return "no more chunks" at an error, and the driver keeps the error to itself. With one file unreadable for one statement, the recount
missed 500,000 duplicates and counted 10,000,000 clicks for 9,500,000.

| option | why not |
|---|---|
| Count the rows, and compare with `count(*)` | A second scan wherever there is a filter, and the error's text is lost |
| An end marker by `UNION ALL` | Without insertion order it need not come last |
| **Call the Bloom filter from SQL** | Built. The statement itself fails, and the appender and its second connection went away |

The same kind of fault had three more places. A recount that died of an `OutOfMemoryError` was kept, with its slice marked as counted. A query for one number gave 0
for no row. A list of conflicts whose file had gone was served as empty. Streamed JDBC results do fail, but with "Invalid result set" for any cause, so
streaming is now only for large results.

## Spill at the reserve

The rows of all suspect ids were gathered at once. Ten million repeated ids spilled more than the 1 GB of `disk.reserve`, and nothing sealed. A larger reserve only
moves the limit. Never spilling would cost a scan of two days for each 600,000 suspects, also on an empty disk. So the number of passes follows from the room, and a
pass that runs out of room anyway is divided.

Ten million ids, each sent twice with another cost, with 1 GiB, two threads and no spill at all, took 16 passes and 72 s on a busy machine. My first estimate
gave the gathered rows all the memory that judging needs too. Every pass then failed once and was divided by five, which tripled the time.

Ranges of ids can't divide one id that a stuck sender repeats. So once a range is a thousandth of all ids and still fails, its attempts are a view over the files, and the
slice of stamps is halved until its corrections fit. Three million retries in 128 MiB with no spill took 32 s, most of it in the passes that close in on the id.
The property test passes with that mode forced on.

On three real nodes that shared one file system with 950 MB free, so that clicks were refused, a day of 10 million ids sent twice sealed 33 s after its cut, and
so did a day of one id sent 12 million times. Free space never fell below 710 MB.

The corrections and findings of a pass are saved only while they fit. Without them a descent makes the passes again, and a list of conflicts is refused.
