package clickledger.cli.audit;

import clickledger.blocks.ColumnPage;
import clickledger.cli.api.Progress;
import clickledger.cli.billing.ColumnPages;
import clickledger.cli.billing.QueryString;
import clickledger.client.ClickLedgerClient;
import clickledger.core.replica.ShardId;
import clickledger.recount.audit.ExportWriter;
import clickledger.recount.audit.Table;
import clickledger.server.billing.EntryColumns;
import java.io.IOException;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Collections;

/**
 * Writes one ledger shard's entries of a sealed period for a warehouse. They come from its feed, which alone gives their
 * revisions and totals.
 */
final class PeriodEntries {
    static final String PREFIX = "ledger/entries-";

    private final ClickLedgerClient client;
    private final LocalDate period;
    private final ShardId shard;
    private long publishedEntries;
    private long firstMs = Long.MAX_VALUE;
    private long fetchedEntries;
    private BigInteger writtenMicros = BigInteger.ZERO;

    PeriodEntries(ClickLedgerClient client, LocalDate period, ShardId shard) {
        this.client = client;
        this.period = period;
        this.shard = shard;
    }

    /** Call it first. Returns how many entries the shard has published. */
    long readPublishes() {
        int entries = Table.PUBLISHES.columns().indexOf("entries");
        int recordedAt = Table.PUBLISHES.columns().indexOf("recorded_at_ms");
        try (ColumnPages pages = Exporter.pagesOf(client, period, shard, Table.PUBLISHES)) {
            pages.forEachRemaining(page -> {
                for (int row = 0; row < page.rows(); row++) {
                    publishedEntries += page.number(entries);
                    firstMs = Math.min(firstMs, page.number(recordedAt));
                }
            });
        }
        return publishedEntries;
    }

    /** Fails unless they are as many as were published, and add up to the sealed cost. */
    void write(BigInteger sealedMicros, ExportWriter writer, Progress progress) throws IOException {
        String prefix = PREFIX + shard.index() + "-";
        if (publishedEntries == 0) {
            writer.addFiles(prefix, EntryColumns.DEFINITION, Collections.emptyIterator());
        } else {
            QueryString feed = QueryString.of("/v1/feed/%s/columns", shard.toString())
                    .with("period", period)
                    .with("since", firstMs);
            try (ColumnPages pages = new ColumnPages(
                    cursor -> new ColumnPage(ColumnPages.download(client, feed, cursor)), null, this::isLast)) {
                writer.addFiles(prefix, EntryColumns.DEFINITION, new TablePages(pages, progress::add, this::noteMoney));
            }
        }
        if (fetchedEntries != publishedEntries || !writtenMicros.equals(sealedMicros)) {
            throw new IOException("the feed of " + shard + " gave " + fetchedEntries + " entries of " + writtenMicros
                    + " micros, but the period has " + publishedEntries + " of " + sealedMicros);
        }
    }

    private boolean isLast(ColumnPage page) {
        fetchedEntries += page.rows();
        return fetchedEntries >= publishedEntries || page.watermarkMs() != null;
    }

    private void noteMoney(BigInteger micros, int column) {
        if (column == EntryColumns.COST_DELTA) {
            writtenMicros = writtenMicros.add(micros);
        }
    }
}
