package clickledger.cli.audit;

import clickledger.client.ClickLedgerClient;
import clickledger.recount.audit.ExportWriter;
import clickledger.recount.audit.Table;
import java.io.IOException;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Writes a sealed period's ledger entries for a warehouse. They come from the feed, which alone gives their revisions and totals. */
final class PeriodEntries {
    private static final String DEFINITION = "entry_id VARCHAR, advertiser_id BIGINT, ad_id BIGINT,"
            + " window_start TIMESTAMPTZ, revision BIGINT, reason VARCHAR, clicks_delta BIGINT, voided_delta BIGINT,"
            + " cost_delta_micros DECIMAL(38,0), clicks BIGINT, voided BIGINT, cost_micros DECIMAL(38,0),"
            + " billing_period DATE, watermark TIMESTAMPTZ, recorded_at TIMESTAMPTZ";
    private static final List<String> COLUMNS = Table.columnsOf(DEFINITION);

    private final ClickLedgerClient client;
    private final String period;
    private long writtenEntries;
    private BigInteger writtenMicros = BigInteger.ZERO;

    PeriodEntries(ClickLedgerClient client, LocalDate period) {
        this.client = client;
        this.period = period.toString();
    }

    /** Fails unless they are as many as were published, and add up to the sealed cost. */
    void write(int ledgerShards, ExportWriter writer) throws IOException {
        long entries = 0;
        long firstMs = Long.MAX_VALUE;
        for (int shard = 0; shard < ledgerShards; shard++) {
            String path = "/v1/periods/" + period + "/ledger/ledger-" + shard + "/publishes?limit=10000";
            for (JsonNode publish : client.list(path, "rows").toList()) {
                entries += column(publish, "entries");
                firstMs = Math.min(firstMs, column(publish, "recorded_at_ms"));
            }
        }
        writer.addFiles(
                "ledger/entries-",
                DEFINITION,
                entries == 0
                        ? List.<List<String>>of().iterator()
                        : client.list("/v1/feed?limit=10000&since=" + firstMs, "entries")
                                .filter(entry -> entry.required("billing_period")
                                        .asString()
                                        .equals(period))
                                .limit(entries)
                                .map(this::row)
                                .iterator());
        BigInteger sealedMicros =
                client.get("/v1/periods/" + period).required("cost_micros").bigIntegerValue();
        if (writtenEntries != entries || !writtenMicros.equals(sealedMicros)) {
            throw new IOException("the feed gave " + writtenEntries + " entries of " + writtenMicros
                    + " micros, but the period has " + entries + " of " + sealedMicros);
        }
    }

    private List<String> row(JsonNode entry) {
        writtenEntries++;
        writtenMicros = writtenMicros.add(entry.required("cost_delta_micros").bigIntegerValue());
        return COLUMNS.stream().map(column -> entry.required(column).asString()).toList();
    }

    private static long column(JsonNode publish, String name) {
        return Long.parseLong(
                publish.required(Table.PUBLISHES.columns().indexOf(name)).stringValue());
    }
}
