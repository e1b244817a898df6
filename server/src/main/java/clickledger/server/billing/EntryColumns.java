package clickledger.server.billing;

import clickledger.blocks.ColumnWriter;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.ClusterSpec;
import java.util.Arrays;
import java.util.List;

/** Ledger entries as columns, in the order of the fields of the API's entries. */
public final class EntryColumns {
    /** As {@code CREATE TABLE} takes them. */
    public static final String DEFINITION = "entry_id VARCHAR, advertiser_id BIGINT, ad_id BIGINT,"
            + " window_start TIMESTAMPTZ, revision BIGINT, reason VARCHAR, clicks_delta BIGINT, voided_delta BIGINT,"
            + " cost_delta_micros DECIMAL(38,0), clicks BIGINT, voided BIGINT, cost_micros DECIMAL(38,0),"
            + " billing_period DATE, watermark TIMESTAMPTZ, recorded_at TIMESTAMPTZ";

    public static final int COST_DELTA = 8;

    private static final int WIDTH = 15;
    private static final List<String> LABELS =
            Arrays.stream(Reason.values()).map(Reason::label).toList();

    private EntryColumns() {}

    public static ColumnWriter newPage() {
        return new ColumnWriter(WIDTH);
    }

    @SuppressWarnings("EnumOrdinal") // Only to spare making a label for each entry.
    public static void write(LedgerEntry entry, ClusterSpec spec, ColumnWriter page) {
        page.text(entry.entryId(spec))
                .number(entry.advertiserId())
                .number(entry.adId())
                .number(entry.windowStartMs())
                .number(entry.revision())
                .text(LABELS.get(entry.reason().ordinal()))
                .number(entry.delta().clicks())
                .number(entry.delta().voided())
                .money(entry.delta().costMicros())
                .number(entry.total().clicks())
                .number(entry.total().voided())
                .money(entry.total().costMicros())
                .number(entry.billingPeriod())
                .number(entry.watermarkMs())
                .number(entry.recordedAtMs());
    }
}
