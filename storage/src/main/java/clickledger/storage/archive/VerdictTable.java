package clickledger.storage.archive;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.Verdict;
import java.util.List;
import java.util.Locale;

/** The columns of a verdicts file. */
final class VerdictTable {
    static final String NAME = "verdicts";
    static final List<Column> SCHEMA = List.of(
            Column.integer("position"),
            Column.integer("stamp_ms"),
            Column.text("verdict_id"),
            Column.text("click_id"),
            Column.text("action"),
            Column.text("reason").orNull(),
            Column.integer("event_time_ms").orNull(),
            Column.text("author"));

    static final int POSITION = 0;
    private static final int STAMP = 1;
    private static final int VERDICT_ID = 2;
    private static final int CLICK_ID = 3;
    private static final int ACTION = 4;
    private static final int REASON = 5;
    private static final int EVENT_TIME = 6;
    private static final int AUTHOR = 7;

    private VerdictTable() {}

    static void write(ParquetWriter out, long position, long stampMs, Verdict verdict) {
        out.column(POSITION).add(position);
        out.column(STAMP).add(stampMs);
        out.column(VERDICT_ID).add(verdict.verdictId());
        out.column(CLICK_ID).add(verdict.clickId());
        out.column(ACTION).add(verdict.action().name().toLowerCase(Locale.ROOT));
        out.column(REASON).add(verdict.reason());
        Long eventTimeMs = verdict.eventTimeMs();
        if (eventTimeMs == null) {
            out.column(EVENT_TIME).addNull();
        } else {
            out.column(EVENT_TIME).add(eventTimeMs);
        }
        out.column(AUTHOR).add(verdict.author());
        out.endRow();
    }

    static VerdictRow read(ParquetReader in, int row) {
        Verdict verdict = new Verdict(
                in.text(VERDICT_ID, row),
                in.text(CLICK_ID, row),
                Verdict.Action.valueOf(in.text(ACTION, row).toUpperCase(Locale.ROOT)),
                in.textOrNull(REASON, row),
                in.isNull(EVENT_TIME, row) ? null : Long.valueOf(in.integer(EVENT_TIME, row)),
                in.text(AUTHOR, row));
        return new VerdictRow(in.integer(POSITION, row), in.integer(STAMP, row), verdict);
    }
}
