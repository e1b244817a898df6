# What research on revisions and reconciliation taught us

Before the design was fixed, we collected notes on how stream processors, ad pipelines and ledgers handle results that
change after they were shown. This page works from those notes. Most articles were read only in their opening part, and the
sources were not opened again while building the ledger. The lessons are our own inferences.

## Revising a window

| source | what it showed | where the design uses it |
|---|---|---|
| The Dataflow model; Beam's `PaneInfo.java` | Input is never known to be complete. A window emits numbered panes, labelled early, on time or late, as increments or as totals. Summing totals again counts twice. Late data is dropped by default. | An entry is named by window and revision, and has a reason. It shows both the signed change (for billing) and the total (for dashboards), and only changes are ever summed. Lateness is judged before a click is confirmed, never after. |
| Kafka Streams: the "Consistency and Completeness" paper; kafka-streams-examples issue 441; ksql issue 6540 | Waiting for a final result means that a quiet stream never emits. Not waiting means thousands of updates a second. | Publishing is on a timer that adapts to the rate (`PublishPace`), whatever the watermark does. Coalescing hardly helps the long tail, so one publish packs many revisions. |
| MillWheel | A record's id and its effect are one atomic write. Watermarks never go back. | A source's batch number and its deltas are the same replicated state (`Positions`). A figure is shown only after its publish is committed. |
| Flink's watermark documentation and FLIP-471 | A silent partition stalls the watermark, and an idleness timeout mistook blocked partitions for idle ones. | Click shards send empty batches. Silence holds the watermark and the seal back, while the other sources' counts are still published. |
| Flink's local-global aggregation | Sum before the shuffle, and split by a hash of the distinct value. | Hot ads arrive as partial counts. The ledger does not know which rows were salted: `Coalescer` just adds. |
| Ubiq (abstract) | Exactly once can be kept for bundles rather than single events. | After dedupe we track (source, number), not ids. |
| Mesa (a summary, partly from memory) | Immutable numbered batches, queries at a version, fraud as negative rows. | Runs of numbered publishes; counts as of an earlier watermark; a void is a negative entry. Unlike Mesa's, our merges never fold rows together. Roll-ups sit beside the entries. |
| Uber's ad pipeline | Results wait for two-minute checkpoints. | That would spend the whole freshness budget, so publishing here does not wait for a checkpoint. The log already makes it durable. |

## Reconciling and closing

| source | what it showed | where the design uses it |
|---|---|---|
| TigerBeetle's documentation | A correction is a further transfer with a reason. Data is hash-chained. | Entries are only appended. `fraud` (new knowledge) and `recount` (our own error) are different reasons. Each period has a SHA-256 chain. |
| Stripe's Ledger (a copy, partly from memory) | Check automatically that independent records agree. | The recount is compared by partition, ad and window, with a digest, because errors cancel in a grand total. The ledger's side is summed from the stored entries. |
| Uber's LedgerStore | Sealing closes a time range with a manifest, which makes queries reproducible. | A close fixes the chain head and the totals, and the seal lists them with the archive's files. |
| Accounting software's period close; IAS 8 | Close the oldest period first, block on failed checks, post later findings to the next period. | Every entry has a service period and a billing period. Periods close in order, and only at the state that was compared. |
| Google Ads' invalid-click credits | Fraud is found after the invoice, and credited by campaign. | Prior-period lines, with the original day, ad and count. Rounding is cumulative, so a credit cancels its charge to the cent. |
| IAB/MRC click guidelines | Report invalid clicks, and disclose revised counts. | Every window shows `voided` beside its net clicks, and every figure that anyone saw stays in the ledger. |
| Stripe meters, Orb, Metronome, OpenMeter, Lago | Grace periods run from 1 to 72 hours. None of what we read lets a customer verify a recount. | Grace is a setting, and later changes go to a later invoice. A period's chain can be recomputed from its export alone. |

## What the research did not tell us

Nothing that we read says what to do with a publish that bills two periods, which is every publish during the grace time. One
chain over all publishes would make yesterday's export depend on today's entries, so each period has its own.
