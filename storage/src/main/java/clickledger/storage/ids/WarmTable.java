package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Builds the {@link FingerprintTable} of an index before that opens, which takes 20 s for 300 million ids. */
final class WarmTable implements IdIndex.Warming {
    /** A table reads only locators. */
    private static final ArchivedRows NO_ROWS = new ArchivedRows() {
        @Override
        public boolean holds(long segment) {
            return false;
        }

        @Override
        public void keep(RawSegment segment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Reader open(long segment) {
            throw new UnsupportedOperationException();
        }
    };

    private final SegmentedIdIndex.Settings settings;
    private final FileStore files;
    private @Nullable Built built;

    private record Built(FingerprintTable table, FingerprintTable.Live live) {
        /** Whether those segments follow from its own. It can't go back, and one of another history would miss duplicates. */
        boolean leadsTo(FingerprintTable.Live next) {
            return next.first() >= live.first()
                    && next.end() >= live.end()
                    && LongStream.range(next.first(), live.end())
                            .allMatch(number -> live.get(number)
                                    .writeLocator()
                                    .equals(next.get(number).writeLocator()));
        }
    }

    WarmTable(SegmentedIdIndex.Settings settings, FileStore files) {
        this.settings = settings;
        this.files = files;
    }

    @Override
    public void advanceTo(byte[] state) {
        FingerprintTable.Live next = liveOf(IndexState.decode(state, files, NO_ROWS));
        FingerprintTable table = takeTableFor(next);
        built = new Built(
                table == null
                        ? new FingerprintTable(next, files, settings.tableBudgetBytes(), settings.maxPartLines())
                        : table,
                next);
    }

    @Override
    public IdIndex open(ArchivedRows archive, byte @Nullable [] state) {
        IndexState decoded = state == null ? IndexState.EMPTY : IndexState.decode(state, files, archive);
        return new SegmentedIdIndex(settings, files, archive, decoded, takeTableFor(liveOf(decoded)));
    }

    @Override
    public void close() {
        if (built != null) {
            built.table().close();
            built = null;
        }
    }

    /** Null if it has none that can be brought to those segments. */
    private @Nullable FingerprintTable takeTableFor(FingerprintTable.Live next) {
        try {
            if (built == null || !built.leadsTo(next)) {
                return null;
            }
            FingerprintTable table = built.table();
            table.update(next);
            built = null;
            return table;
        } finally {
            close();
        }
    }

    private static FingerprintTable.Live liveOf(IndexState state) {
        List<Segment> kept = state.segments();
        long first = state.borders().firstLive();
        return new FingerprintTable.Live(
                first,
                kept.subList((int) (first - state.borders().firstKept()), kept.size()),
                kept.isEmpty() ? 0 : kept.getLast().info().lastStampMs());
    }
}
