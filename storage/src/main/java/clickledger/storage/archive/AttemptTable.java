package clickledger.storage.archive;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import java.util.List;

/** The columns of an attempts file. */
final class AttemptTable {
    static final String NAME = "attempts";
    static final List<Column> SCHEMA = List.of(
            Column.integer("position"),
            Column.integer("stamp_ms"),
            new Column("click_id", Column.Kind.KEY, false),
            Column.integer("advertiser_id"),
            Column.integer("ad_id"),
            Column.integer("event_time_ms"),
            Column.integer("cost_micros"),
            new Column("source", Column.Kind.LABEL, true));

    static final int POSITION = 0;
    static final int STAMP = 1;
    static final int CLICK_ID = 2;
    private static final int ADVERTISER = 3;
    private static final int AD = 4;
    static final int EVENT_TIME = 5;
    private static final int COST = 6;
    private static final int SOURCE = 7;

    private AttemptTable() {}

    /** {@code idText} is scratch space for the longest id. */
    static void write(ParquetWriter out, long position, long stampMs, AttemptRows row, byte[] idText) {
        out.column(POSITION).add(position);
        out.column(STAMP).add(stampMs);
        out.column(CLICK_ID).add(idText, 0, ClickIds.unpack(row.array(), row.start(), idText, 0));
        out.column(ADVERTISER).add(row.advertiserId());
        out.column(AD).add(row.adId());
        out.column(EVENT_TIME).add(row.eventTimeMs());
        out.column(COST).add(row.costMicros());
        if (row.sourceLength() == AttemptRows.NO_SOURCE) {
            out.column(SOURCE).addNull();
        } else {
            out.column(SOURCE).add(row.array(), row.end() - row.sourceLength(), row.sourceLength());
        }
        out.endRow();
    }

    static ArchivedRows.Row read(ParquetReader in, int row) {
        Attempt attempt = new Attempt(
                in.text(CLICK_ID, row),
                in.integer(ADVERTISER, row),
                in.integer(AD, row),
                in.integer(EVENT_TIME, row),
                in.integer(COST, row),
                in.textOrNull(SOURCE, row));
        return new ArchivedRows.Row(in.integer(POSITION, row), in.integer(STAMP, row), attempt);
    }

    static KnownClick click(ParquetReader in, int row) {
        long stampMs = in.integer(STAMP, row);
        return new KnownClick(
                in.integer(ADVERTISER, row),
                in.integer(AD, row),
                in.integer(EVENT_TIME, row),
                in.integer(COST, row),
                stampMs);
    }

    static boolean matches(ParquetReader in, int row, ClickFilter filter) {
        return (filter.adId() == null || filter.matchesAd(in.integer(AD, row)))
                && filter.matchesTime(in.integer(EVENT_TIME, row))
                && (filter.advertiserId() == null || filter.matchesAdvertiser(in.integer(ADVERTISER, row)))
                && (filter.source() == null || filter.source().equals(in.textOrNull(SOURCE, row)));
    }
}
