package clickledger.recount.audit;

import java.util.List;
import java.util.Locale;

/** The tables that an export holds for each ledger shard, and the one for the control shard. */
public enum Table {
    ENTRIES("publish BIGINT, advertiser_id BIGINT, ad_id BIGINT, window_start_ms BIGINT, reason VARCHAR,"
            + " clicks_delta BIGINT, voided_delta BIGINT, cost_delta_micros DECIMAL(38,0)"),
    PUBLISHES("publish BIGINT, watermark_ms BIGINT, recorded_at_ms BIGINT, entries BIGINT, hash VARCHAR"),
    ADJUSTMENTS("publish BIGINT, round BIGINT, advertiser_id BIGINT, ad_id BIGINT, window_start_ms BIGINT,"
            + " evidence VARCHAR"),
    INVOICES("number BIGINT, advertiser_id BIGINT, clicks BIGINT, voided BIGINT, cost_micros DECIMAL(38,0),"
            + " earlier_cost_micros DECIMAL(38,0), amount_due DECIMAL(38,0), rounding_micros DECIMAL(38,0),"
            + " series VARCHAR, salt VARCHAR"),
    LINES("advertiser_id BIGINT, ad_id BIGINT, service_period DATE, clicks BIGINT, voided BIGINT,"
            + " cost_micros DECIMAL(38,0)"),
    /** An ad that a credit lacks is 0, and a text that it lacks is empty. */
    CREDITS("number BIGINT, stamp_ms BIGINT, advertiser_id BIGINT, amount_micros BIGINT, kind VARCHAR, ad_id BIGINT,"
            + " service_period VARCHAR, credit_id VARCHAR, author VARCHAR, reason VARCHAR, public_reason VARCHAR"),
    /** Here and below, a limit is -1 if there is none. */
    CAMPAIGN_DAYS(
            "advertiser_id BIGINT, campaign_id BIGINT, day DATE, start_ms BIGINT, end_ms BIGINT, daily_micros BIGINT,"
                    + " lifetime_micros BIGINT, earlier_micros DECIMAL(38,0), cost_micros DECIMAL(38,0), billed_micros DECIMAL(38,0),"
                    + " cost_before_micros DECIMAL(38,0), billed_before_micros DECIMAL(38,0), overdelivery_micros DECIMAL(38,0)"),
    CAMPAIGN_TOTALS(
            "advertiser_id BIGINT, campaign_id BIGINT, billed_before_micros DECIMAL(38,0), billed_micros DECIMAL(38,0)"),
    CAMPAIGNS(
            "advertiser_id BIGINT, campaign_id BIGINT, number BIGINT, version BIGINT, stamp_ms BIGINT, first_stamp_ms BIGINT,"
                    + " zone VARCHAR, daily_micros BIGINT, lifetime_micros BIGINT"),
    CAMPAIGN_ADS(
            "advertiser_id BIGINT, ad_id BIGINT, number BIGINT, version BIGINT, stamp_ms BIGINT, campaign_id BIGINT");

    private final String definition;

    Table(String definition) {
        this.definition = definition;
    }

    public static List<Table> ofLedgerShards() {
        return List.of(ENTRIES, PUBLISHES, ADJUSTMENTS, INVOICES, LINES);
    }

    /** The further ones of a ledger shard, if it has budgets. */
    public static List<Table> ofBudgets(SealedPeriod.LedgerShard shard) {
        return shard.budgets() == null ? List.of() : List.of(CAMPAIGN_DAYS, CAMPAIGN_TOTALS, CAMPAIGNS, CAMPAIGN_ADS);
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public List<String> columns() {
        return typedColumns().stream().map(Column::name).toList();
    }

    public List<Column> typedColumns() {
        return Column.allOf(definition);
    }

    /** The columns as {@code CREATE TABLE} takes them. */
    String definition() {
        return definition;
    }
}
