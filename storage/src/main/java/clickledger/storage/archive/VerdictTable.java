package clickledger.storage.archive;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.Locale;

/** The columns of a verdicts file. */
final class VerdictTable {
    static final String NAME = "verdicts";
    static final List<ParquetColumn> SCHEMA = List.of(
            ParquetColumn.integer("position"),
            ParquetColumn.integer("stamp_ms"),
            ParquetColumn.text("verdict_id"),
            ParquetColumn.text("click_id"),
            ParquetColumn.text("action"),
            ParquetColumn.text("reason").orNull(),
            ParquetColumn.integer(ParquetColumn.EVENT_TIME).orNull(),
            ParquetColumn.text("author"),
            ParquetColumn.integer("advertiser_id").orNull().since(3),
            ParquetColumn.text("public_reason").orNull().since(3),
            ParquetColumn.integer("rules_version").since(3));

    static final int POSITION = 0;
    private static final int STAMP = 1;
    private static final int VERDICT_ID = 2;
    private static final int CLICK_ID = 3;
    private static final int ACTION = 4;
    private static final int REASON = 5;
    private static final int EVENT_TIME = 6;
    private static final int AUTHOR = 7;
    private static final int ADVERTISER = 8;
    private static final int PUBLIC_REASON = 9;
    private static final int RULES_VERSION = 10;

    private VerdictTable() {}

    static void write(ParquetWriter out, long position, long stampMs, FraudVerdict verdict) {
        out.integers(POSITION).add(position);
        out.integers(STAMP).add(stampMs);
        out.texts(VERDICT_ID).add(verdict.verdictId());
        out.texts(CLICK_ID).add(verdict.clickId());
        out.texts(ACTION).add(verdict.action().name().toLowerCase(Locale.ROOT));
        out.texts(REASON).add(verdict.reason());
        out.integers(EVENT_TIME).addOrNull(verdict.eventTimeMs());
        out.texts(AUTHOR).add(verdict.author());
        if (out.has(RULES_VERSION)) {
            out.integers(ADVERTISER).addOrNull(verdict.advertiserId());
            out.texts(PUBLIC_REASON).add(verdict.publicReason());
            out.integers(RULES_VERSION).add(verdict.rulesVersion());
        }
        out.endRows(1);
    }

    static VerdictRow read(ParquetReader in, int row) {
        FraudVerdict verdict = new FraudVerdict(
                in.text(VERDICT_ID, row),
                in.text(CLICK_ID, row),
                FraudVerdict.Action.valueOf(in.text(ACTION, row).toUpperCase(Locale.ROOT)),
                in.textOrNull(REASON, row),
                in.integerOrNull(EVENT_TIME, row),
                in.text(AUTHOR, row),
                in.integerOrNull(ADVERTISER, row),
                in.textOrNull(PUBLIC_REASON, row),
                in.isNull(RULES_VERSION, row) ? 1 : (int) in.integer(RULES_VERSION, row));
        return new VerdictRow(in.integer(POSITION, row), in.integer(STAMP, row), verdict);
    }
}
