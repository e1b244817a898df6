package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.AttemptRows.Field;
import java.util.List;

/** The columns of an attempts file. */
final class AttemptTable {
    static final String NAME = "attempts";
    static final List<ParquetColumn> SCHEMA = List.of(
            ParquetColumn.integer("position"),
            ParquetColumn.integer("stamp_ms"),
            new ParquetColumn("click_id", ParquetColumn.Kind.KEY, false),
            new ParquetColumn("advertiser_id", ParquetColumn.Kind.NUMBER_ID, false),
            new ParquetColumn("ad_id", ParquetColumn.Kind.NUMBER_ID, false),
            ParquetColumn.integer(ParquetColumn.EVENT_TIME),
            ParquetColumn.integer("cost_micros"),
            new ParquetColumn("source", ParquetColumn.Kind.LABEL, true),
            ParquetColumn.text("backfill").orNull().since(5));

    static final int POSITION = 0;
    static final int STAMP = 1;
    static final int CLICK_ID = 2;
    private static final int ADVERTISER = 3;
    private static final int AD = 4;
    static final int EVENT_TIME = 5;
    private static final int COST = 6;
    private static final int SOURCE = 7;
    static final int BACKFILL = 8;

    private AttemptTable() {}

    /** Holds its columns, since finding them costs as much as adding a value. */
    static final class Writer {
        private final ParquetWriter out;
        private final IntegerWriter positions;
        private final IntegerWriter stampsMs;
        private final IdWriter clickIds;
        private final IntegerWriter advertiserIds;
        private final IntegerWriter adIds;
        private final IntegerWriter eventTimesMs;
        private final IntegerWriter costsMicros;
        private final TextWriter sources;

        /** Where a run's ids start, and then how long its sources are. */
        private final int[] places = new int[ParquetLayout.PAGE_ROWS];

        /** A run's sources, behind a spare word that lets the first be hashed as quickly as the others. */
        private final ByteWriter texts = new ByteWriter(0);

        Writer(ParquetWriter out) {
            this.out = out;
            positions = out.integers(POSITION);
            stampsMs = out.integers(STAMP);
            clickIds = out.ids(CLICK_ID);
            advertiserIds = out.integers(ADVERTISER);
            adIds = out.integers(AD);
            eventTimesMs = out.integers(EVENT_TIME);
            costsMicros = out.integers(COST);
            sources = out.texts(SOURCE);
        }

        /** Writes all the rows that the cursor has left. */
        void writeAll(long firstPosition, long stampMs, AttemptRows rows) {
            long position = firstPosition;
            for (int run = rows.nextRun(out.roomInPages()); run > 0; run = rows.nextRun(out.roomInPages())) {
                writeRun(position, stampMs, rows, run);
                position += run;
            }
        }

        /** Writes the run on which the cursor stands. */
        void writeRun(long firstPosition, long stampMs, AttemptRows run, int rows) {
            positions.addSeries(firstPosition, 1, rows);
            stampsMs.addSeries(stampMs, 0, rows);
            advertiserIds.addRun(run, Field.ADVERTISER_ID, rows);
            adIds.addRun(run, Field.AD_ID, rows);
            eventTimesMs.addRun(run, Field.EVENT_TIME_MS, rows);
            costsMicros.addRun(run, Field.COST_MICROS, rows);
            run.readStarts(places, 0);
            for (int row = 0; row < rows; row++) {
                clickIds.addPacked(run.array(), places[row]);
            }
            writeSources(run, rows);
            for (int row = 0; out.has(BACKFILL) && row < rows; row++) {
                out.texts(BACKFILL).add(run.backfill());
            }
            out.endRows(rows);
        }

        private void writeSources(AttemptRows run, int rows) {
            texts.truncate(0);
            int at = texts.extend(Long.BYTES) + Long.BYTES;
            run.readSources(texts, places);
            for (int row = 0; row < rows; row++) {
                if (places[row] == AttemptRows.NO_SOURCE) {
                    sources.addNull();
                } else {
                    sources.add(texts.array(), at, places[row]);
                    at += places[row];
                }
            }
        }
    }

    static ArchivedRows.Row read(ParquetReader in, int row) {
        Attempt attempt = new Attempt(
                in.id(CLICK_ID, row),
                in.integer(ADVERTISER, row),
                in.integer(AD, row),
                in.integer(EVENT_TIME, row),
                in.integer(COST, row),
                in.textOrNull(SOURCE, row),
                in.textOrNull(BACKFILL, row));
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

    static boolean passes(ParquetReader in, int row, RowSearch.Sieve sieve) {
        return sieve.passes(
                in.textOrNull(SOURCE, row),
                in.integer(ADVERTISER, row),
                in.integer(AD, row),
                in.integer(EVENT_TIME, row));
    }

    static boolean matches(ParquetReader in, int row, ClickFilter filter) {
        return (filter.backfill() == null || filter.backfill().equals(in.textOrNull(BACKFILL, row)))
                && (filter.adId() == null || filter.matchesAd(in.integer(AD, row)))
                && filter.matchesTime(in.integer(EVENT_TIME, row))
                && (filter.advertiserId() == null || filter.matchesAdvertiser(in.integer(ADVERTISER, row)))
                && (filter.source() == null || filter.source().equals(in.textOrNull(SOURCE, row)));
    }
}
