package clickledger.recount;

import clickledger.recount.SourceTable.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the click shards' {@link SourceTable}s, and keeps the largest sources that fit, as each table does. They are sorted,
 * so it merges them as streams: once to rank the sources, and once to give them. It needs about their own size on the disk.
 */
public final class SourceMerge {
    private static final Limits NO_SPILL = new Limits(1, 256 << 20, 0);
    private static final Comparator<Rank> LARGEST_FIRST =
            Comparator.comparing(Rank::money).reversed().thenComparingLong(Rank::place);

    private final Scratch scratch;
    private final List<SourceRun> runs = new ArrayList<>();

    /** The rests of the tables, and at the end the sources that did not fit. */
    private @Nullable Row rest;

    /** Takes the rows of a sum of tables. */
    public interface Merged {
        /** A source is partial if more of it may be in the rest, since a table that has a rest doesn't name it. */
        void add(Row row, boolean isPartial);
    }

    /** @param place among all sources, in their order */
    private record Rank(BigInteger money, long place, int rows) {}

    /** One source in all tables. */
    private static final class Source {
        final SortedMap<LocalDate, Row> days = new TreeMap<>();
        final Set<Path> namedBesideRests = new HashSet<>();
        final long place;
        BigInteger money = BigInteger.ZERO;

        Source(long place) {
            this.place = place;
        }

        void add(SourceRun run, Row row) {
            days.merge(row.servicePeriod(), row, Row::plus);
            money = money.add(row.grossMicros().abs()).add(row.voidedMicros().abs());
            if (run.hasRest()) {
                namedBesideRests.add(run.path());
            }
        }

        Rank rank() {
            return new Rank(money, place, days.size());
        }
    }

    /** The least rank that fits, found with no more ranks in memory than rows fit. */
    private static final class Cutoff {
        final PriorityQueue<Rank> kept = new PriorityQueue<>(LARGEST_FIRST.reversed());
        long room;

        @Nullable
        Rank firstLeftOut;

        Cutoff(int maxRows) {
            room = maxRows;
        }

        void offer(Rank rank) {
            if (admits(rank)) {
                kept.add(rank);
                room -= rank.rows();
                while (room < 0) {
                    firstLeftOut = kept.remove();
                    room += firstLeftOut.rows();
                }
            }
        }

        boolean admits(Rank rank) {
            return firstLeftOut == null || LARGEST_FIRST.compare(rank, firstLeftOut) < 0;
        }
    }

    public SourceMerge(Scratch scratch) {
        this.scratch = scratch;
    }

    /** The table's file is not needed afterwards. */
    public void add(Path table) throws IOException {
        List<Row> rests = new ArrayList<>();
        try (Database database = new Database(NO_SPILL, scratch.resolve("spill"));
                SourceRun.Writer run = new SourceRun.Writer(scratch.resolve("run-" + runs.size()))) {
            String rows =
                    "SELECT source, service_period, gross_clicks, gross_micros, voided_clicks, voided_micros FROM "
                            + Database.parquet(List.of(table));
            database.inOrder(() -> database.stream(rows, found -> {
                Row row = rowOf(found);
                try {
                    if (row.source() == null) {
                        rests.add(row);
                    } else {
                        run.add(row);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }));
            runs.add(run.run(!rests.isEmpty()));
        }
        rests.forEach(this::addToRest);
    }

    /** Gives the sum in order, with any rest last. Call it once. */
    public void finish(int maxRows, Merged into) throws IOException {
        Cutoff cutoff = new Cutoff(maxRows);
        forEachSource(source -> cutoff.offer(source.rank()));
        long rests = runs.stream().filter(SourceRun::hasRest).count();
        forEachSource(source -> {
            if (cutoff.admits(source.rank())) {
                source.days.values().forEach(row -> into.add(row, source.namedBesideRests.size() < rests));
            } else {
                source.days.values().forEach(this::addToRest);
            }
        });
        if (rest != null) {
            into.add(rest, false);
        }
    }

    private void addToRest(Row row) {
        rest = (rest == null ? new Row(null, null, 0, BigInteger.ZERO, 0, BigInteger.ZERO) : rest).plus(row);
    }

    private void forEachSource(Consumer<Source> into) throws IOException {
        List<SourceRun.Reader> opened = new ArrayList<>();
        PriorityQueue<SourceRun.Reader> heads =
                new PriorityQueue<>(Comparator.comparing(SourceRun.Reader::source, Arrays::compareUnsigned));
        try {
            for (SourceRun run : runs) {
                opened.add(new SourceRun.Reader(run));
                if (opened.getLast().next()) {
                    heads.add(opened.getLast());
                }
            }
            for (long place = 0; !heads.isEmpty(); place++) {
                Source source = new Source(place);
                byte[] name = heads.element().source();
                while (!heads.isEmpty() && Arrays.equals(heads.element().source(), name)) {
                    SourceRun.Reader head = heads.remove();
                    source.add(head.run, head.row());
                    if (head.next()) {
                        heads.add(head);
                    }
                }
                into.accept(source);
            }
        } finally {
            for (SourceRun.Reader reader : opened) {
                reader.close();
            }
        }
    }

    private static Row rowOf(ResultSet row) throws SQLException {
        return new Row(
                row.getString(1),
                row.getObject(2, LocalDate.class),
                row.getLong(3),
                row.getBigDecimal(4).toBigIntegerExact(),
                row.getLong(5),
                row.getBigDecimal(6).toBigIntegerExact());
    }
}
