package clickledger.storage.archive;

import clickledger.core.archive.ArchiveFile;
import clickledger.core.archive.ArchivedSegment;
import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.ClickFilter;
import clickledger.core.ids.RowSearch.Found;
import clickledger.core.ids.VerdictRow;
import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Searches one segment's files, and decodes a column only for the rows that the columns before it have left. */
record ParquetSearch(FileStore store, ArchivedSegment segment) implements ArchivedRows.Search {
    /** The first column of both tables. */
    private static final int POSITION = AttemptTable.POSITION;

    @Override
    public Found<ArchivedRows.Row> attempts(ClickFilter filter, long fromPosition, long endPosition, int limit) {
        ArchiveFile file = segment.attempts();
        if (file == null
                || file.minEventTimeMs() >= filter.toEventMs()
                || file.maxEventTimeMs() < filter.fromEventMs()) {
            return new Found<>(List.of(), endPosition);
        }
        ParquetReader reader = new ParquetReader(store, file, AttemptTable.SCHEMA);
        return scan(
                reader,
                file,
                new Span(fromPosition, endPosition, limit),
                row -> AttemptTable.matches(reader, row, filter) ? AttemptTable.read(reader, row) : null);
    }

    @Override
    public Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit) {
        ArchiveFile file = segment.verdicts();
        if (file == null) {
            return new Found<>(List.of(), endPosition);
        }
        ParquetReader reader = new ParquetReader(store, file, VerdictTable.SCHEMA);
        return scan(reader, file, new Span(fromPosition, endPosition, limit), row -> VerdictTable.read(reader, row));
    }

    private record Span(long fromPosition, long endPosition, int limit) {}

    private static <T> Found<T> scan(ParquetReader reader, ArchiveFile file, Span span, IntFunction<@Nullable T> pick) {
        List<T> picked = new ArrayList<>();
        int end = firstRowFrom(reader, file, span.endPosition());
        int row = firstRowFrom(reader, file, span.fromPosition());
        for (; row < end && picked.size() < span.limit(); row++) {
            T result = pick.apply(row);
            if (result != null) {
                picked.add(result);
            }
        }
        return new Found<>(picked, row < end ? reader.integer(POSITION, row) : span.endPosition());
    }

    private static int firstRowFrom(ParquetReader reader, ArchiveFile file, long position) {
        int low = 0;
        for (int high = file.rows(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (reader.integer(POSITION, middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
