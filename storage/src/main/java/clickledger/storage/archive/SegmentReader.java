package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ArchivedRows.Row;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.RowSearch.Found;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one segment's two files by position. A search decodes a column only for the rows that earlier ones have left. */
final class SegmentReader implements ArchivedRows.Reader {
    /** The first column of both tables. */
    private static final int POSITION = AttemptTable.POSITION;

    private record Stretch(long fromPosition, long endPosition, int limit) {}

    private final FileStore store;
    private final ArchivedSegment segment;
    private final ReadCache cache;
    private @Nullable ParquetReader attempts;
    private @Nullable ParquetReader verdicts;
    private @Nullable VerdictRuns verdictRuns;

    SegmentReader(FileStore store, ArchivedSegment segment, ReadCache cache) {
        this.store = store;
        this.segment = segment;
        this.cache = cache;
    }

    @Override
    public ArchivedRows.Span span() {
        return new ArchivedRows.Span(segment.endPosition(), segment.firstStampMs(), segment.lastStampMs());
    }

    @Override
    public Row attemptAt(long position) {
        Row row = AttemptTable.read(attemptsFile(), attemptsBefore(position));
        if (row.position() != position) {
            throw new IllegalArgumentException("segment " + segment.number() + " has no attempt at " + position);
        }
        return row;
    }

    @Override
    public VerdictRow verdictAt(long position) {
        return VerdictTable.read(verdictsFile(), verdictsBefore(position));
    }

    @Override
    public String idAt(long position) {
        return attemptsFile().id(AttemptTable.CLICK_ID, attemptsBefore(position));
    }

    @Override
    public long stampAt(long position) {
        return attemptsFile().integer(AttemptTable.STAMP, attemptsBefore(position));
    }

    @Override
    public long eventTimeAt(long position) {
        return attemptsFile().integer(AttemptTable.EVENT_TIME, attemptsBefore(position));
    }

    @Override
    public boolean isBackfilledAt(long position) {
        return !attemptsFile().isNull(AttemptTable.BACKFILL, attemptsBefore(position));
    }

    @Override
    public KnownClick clickAt(long position) {
        return AttemptTable.click(attemptsFile(), attemptsBefore(position));
    }

    @Override
    public void scan(RawSegment.Visitor visitor) {
        int attemptRows = attemptsBefore(Long.MAX_VALUE);
        for (int i = 0; i < attemptRows; i++) {
            Row row = AttemptTable.read(attemptsFile(), i);
            AttemptRows packed = new AttemptRows(AttemptRows.pack(List.of(row.attempt())));
            packed.next();
            visitor.attempt(row.position(), row.stampMs(), packed);
        }
        for (VerdictRow row : verdicts(0, Long.MAX_VALUE, Integer.MAX_VALUE).rows()) {
            visitor.verdict(row.position(), row.stampMs(), row.verdict());
        }
    }

    @Override
    public Found<Row> attempts(
            ClickFilter filter, RowSearch.Sieve sieve, long fromPosition, long endPosition, int limit) {
        ArchiveFile file = segment.attempts();
        if (file == null
                || file.minEventTimeMs() >= filter.toEventMs()
                || file.maxEventTimeMs() < filter.fromEventMs()) {
            return new Found<>(List.of(), endPosition);
        }
        ParquetReader reader = attemptsFile();
        return search(
                reader,
                this::attemptsBefore,
                new Stretch(fromPosition, endPosition, limit),
                row -> AttemptTable.matches(reader, row, filter) && AttemptTable.passes(reader, row, sieve)
                        ? AttemptTable.read(reader, row)
                        : null);
    }

    @Override
    public Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit) {
        if (segment.verdicts() == null) {
            return new Found<>(List.of(), endPosition);
        }
        ParquetReader reader = verdictsFile();
        return search(
                reader,
                this::verdictsBefore,
                new Stretch(fromPosition, endPosition, limit),
                row -> VerdictTable.read(reader, row));
    }

    private static <T> Found<T> search(
            ParquetReader reader, LongToIntFunction rowsBefore, Stretch stretch, IntFunction<@Nullable T> pick) {
        List<T> picked = new ArrayList<>();
        int end = rowsBefore.applyAsInt(stretch.endPosition());
        int row = rowsBefore.applyAsInt(stretch.fromPosition());
        for (; row < end && picked.size() < stretch.limit(); row++) {
            T result = pick.apply(row);
            if (result != null) {
                picked.add(result);
            }
        }
        return new Found<>(picked, row < end ? reader.integer(POSITION, row) : stretch.endPosition());
    }

    private int attemptsBefore(long position) {
        ArchiveFile file = segment.attempts();
        return file == null
                ? 0
                : Math.clamp(position - segment.firstPosition() - verdictsBefore(position), 0, file.rows());
    }

    private int verdictsBefore(long position) {
        ArchiveFile file = segment.verdicts();
        if (file == null) {
            return 0;
        }
        if (verdictRuns == null) {
            verdictRuns = cache.verdictRuns(file, () -> VerdictRuns.read(verdictsFile(), file.rows()));
        }
        return verdictRuns.before(position);
    }

    private ParquetReader verdictsFile() {
        if (verdicts == null) {
            ArchiveFile file = Objects.requireNonNull(segment.verdicts(), "the segment has no verdicts");
            verdicts = new ParquetReader(store, file, VerdictTable.SCHEMA, cache);
        }
        return verdicts;
    }

    private ParquetReader attemptsFile() {
        if (attempts == null) {
            ArchiveFile file = Objects.requireNonNull(segment.attempts(), "the segment has no attempts");
            attempts = new ParquetReader(store, file, AttemptTable.SCHEMA, cache);
        }
        return attempts;
    }
}
