package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Scans segments: their rows while the index has them, and after that the archive, with the locators' decisions. */
record SegmentSearch(SegmentHistory history, ArchivedRows archive) implements RowSearch {
    /** The part of one segment that a search still wants. */
    private record Stretch(int index, SegmentInfo info, long fromPosition, long endPosition, int limit) {
        int rowOf(ArchivedRows.Row row) {
            return (int) (row.position() - info.firstPosition());
        }
    }

    /** Makes a result of the row at a position, or null if it isn't wanted. */
    private interface Picker<T> {
        @Nullable
        T pick(long position, int row);
    }

    private static final int ROWS_A_CALL = 1_000_000;

    /** What opening a segment costs, in rows. */
    private static final int ROWS_A_SEGMENT = 2000;

    /** What looking up one id in a locator costs, in entries scanned. */
    private static final int ENTRIES_A_LOOKUP = 1000;

    @Override
    public Found<StoredAttempt> attempts(
            ClickFilter filter, Sieve sieve, long fromPosition, long endPosition, int limit) {
        return search(
                fromPosition,
                endPosition,
                limit,
                info -> filter.backfill() == null
                        ? info.mayHaveEvents(filter.fromEventMs(), filter.toEventMs() - 1)
                        : info.mayHaveBackfilled(filter.fromEventMs(), filter.toEventMs() - 1),
                stretch -> attempts(filter, sieve, stretch));
    }

    @Override
    public Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit) {
        return search(fromPosition, endPosition, limit, info -> info.verdicts() > 0, this::verdicts);
    }

    @Override
    public Found<String> duplicateIds(long fromPosition, long endPosition, int limit) {
        return search(fromPosition, endPosition, limit, info -> info.attempts() > 0, this::duplicateIds);
    }

    @Override
    public long markBefore(long position) {
        if (position > history.endPosition()) {
            return BEYOND_END;
        }
        long last = position - 1;
        int index = history.indexOf(last);
        if (index < 0) {
            return NO_MARK;
        }
        SegmentInfo info = history.info(index);
        try {
            return markAt(index, last);
        } catch (Refusal refusal) {
            // The last row of an idle shard may be on a cold disk that hangs, and no rule needs more of it.
            if (refusal.code() != Refusal.Code.UNAVAILABLE || position != info.endPosition()) {
                throw refusal;
            }
            return RowSearch.mark(info.lastStampMs(), null);
        }
    }

    private long markAt(int index, long last) {
        List<VerdictRow> verdict = verdicts(last, last + 1, 1).rows();
        if (!verdict.isEmpty()) {
            return RowSearch.mark(
                    verdict.getFirst().stampMs(), verdict.getFirst().verdict().clickId());
        }
        SegmentInfo info = history.info(index);
        BufferedRows rows = history.rows(index);
        if (rows == null) {
            ArchivedRows.Reader reader = archive.open(info.number());
            return RowSearch.mark(reader.stampAt(last), reader.idAt(last));
        }
        StoredAttempt row = rows.storedAt((int) (last - info.firstPosition()));
        return RowSearch.mark(row.stampMs(), row.attempt().clickId());
    }

    private <T> Found<T> search(
            long fromPosition,
            long endPosition,
            int limit,
            Predicate<SegmentInfo> mayMatch,
            Function<Stretch, Found<T>> scan) {
        List<T> rows = new ArrayList<>();
        long work = 0;
        for (int index = 0; index < history.segments(); index++) {
            SegmentInfo info = history.info(index);
            long from = Math.max(fromPosition, info.firstPosition());
            long end = Math.min(endPosition, info.endPosition());
            if (from >= end || !mayMatch.test(info)) {
                continue;
            }
            if (rows.size() == limit || work >= ROWS_A_CALL) {
                return new Found<>(rows, from);
            }
            Found<T> part = scan.apply(new Stretch(index, info, from, end, limit - rows.size()));
            rows.addAll(part.rows());
            if (part.nextPosition() < end) {
                return new Found<>(rows, part.nextPosition());
            }
            work += end - from + ROWS_A_SEGMENT;
        }
        return new Found<>(rows, endPosition);
    }

    private Found<StoredAttempt> attempts(ClickFilter filter, Sieve sieve, Stretch stretch) {
        BufferedRows rows = history.rows(stretch.index());
        if (rows == null) {
            return archivedAttempts(filter, sieve, stretch);
        }
        IntPredicate matches = rows.matcher(filter);
        return scan(stretch, (_, row) -> {
            StoredAttempt stored = matches.test(row) ? rows.storedAt(row) : null;
            return stored != null && sieve.passes(stored.attempt()) ? stored : null;
        });
    }

    private Found<StoredAttempt> archivedAttempts(ClickFilter filter, Sieve sieve, Stretch stretch) {
        Found<ArchivedRows.Row> found = archive.open(stretch.info().number())
                .attempts(filter, sieve, stretch.fromPosition(), stretch.endPosition(), stretch.limit());
        if (found.rows().isEmpty()) {
            return new Found<>(List.of(), found.nextPosition());
        }
        IntFunction<@Nullable Decision> decisions = decisions(stretch, found.rows());
        return new Found<>(
                found.rows().stream()
                        .map(row -> new StoredAttempt(
                                row.position(),
                                row.stampMs(),
                                row.attempt(),
                                Objects.requireNonNull(decisions.apply(stretch.rowOf(row)))))
                        .filter(stored -> stored.decision() != Decision.INVALID)
                        .toList(),
                found.nextPosition());
    }

    /** By row. A few rows are looked up by their ids; for more, reading the whole locator is cheaper. */
    private IntFunction<@Nullable Decision> decisions(Stretch stretch, List<ArchivedRows.Row> rows) {
        LocatorFile locator = history.locatorFile(stretch.index());
        if (rows.size() > stretch.info().attempts() / ENTRIES_A_LOOKUP) {
            int first = stretch.rowOf(rows.getFirst());
            @Nullable Decision[] all = locator.decisions(first, stretch.rowOf(rows.getLast()) + 1);
            return row -> all[row - first];
        }
        long[] hashes = rows.stream()
                .mapToLong(row -> history.hashOf(row.attempt().clickId()))
                .sorted()
                .distinct()
                .toArray();
        Set<Integer> wanted = rows.stream().map(stretch::rowOf).collect(Collectors.toSet());
        Map<Integer, Decision> some = locator.matches(hashes, false).stream()
                .filter(match -> wanted.contains(match.row()))
                .collect(Collectors.toMap(Match::row, Match::decision));
        return some::get;
    }

    private Found<VerdictRow> verdicts(Stretch stretch) {
        BufferedRows rows = history.rows(stretch.index());
        return rows == null
                ? archive.open(stretch.info().number())
                        .verdicts(stretch.fromPosition(), stretch.endPosition(), stretch.limit())
                : scan(stretch, (position, row) -> rows.isVerdict(row) ? rows.verdictRowAt(position) : null);
    }

    private Found<String> duplicateIds(Stretch stretch) {
        BufferedRows rows = history.rows(stretch.index());
        if (rows != null) {
            return scan(
                    stretch,
                    (_, row) -> !rows.isVerdict(row) && rows.decisionAt(row) == Decision.DUPLICATE
                            ? rows.storedAt(row).attempt().clickId()
                            : null);
        }
        int first = (int) (stretch.fromPosition() - stretch.info().firstPosition());
        @Nullable
        Decision[] decisions = history.locatorFile(stretch.index())
                .decisions(first, (int) (stretch.endPosition() - stretch.info().firstPosition()));
        ArchivedRows.Reader reader = archive.open(stretch.info().number());
        return scan(
                stretch,
                (position, row) -> decisions[row - first] == Decision.DUPLICATE ? reader.idAt(position) : null);
    }

    private static <T> Found<T> scan(Stretch stretch, Picker<T> picker) {
        List<T> picked = new ArrayList<>();
        long position = stretch.fromPosition();
        for (; position < stretch.endPosition() && picked.size() < stretch.limit(); position++) {
            T result = picker.pick(position, (int) (position - stretch.info().firstPosition()));
            if (result != null) {
                picked.add(result);
            }
        }
        return new Found<>(picked, position);
    }
}
