package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.FileStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the {@link FingerprintTable} of an index before that opens, so that it can lead at once. */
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

    private record Built(FingerprintTable table, Coverage coverage) {}

    WarmTable(SegmentedIdIndex.Settings settings, FileStore files) {
        this.settings = settings;
        this.files = files;
    }

    @Override
    public void advanceTo(byte[] state) {
        LiveSegments next = liveOf(IndexState.decode(state, files, NO_ROWS));
        FingerprintTable table = takeTableFor(next);
        built = new Built(
                table == null
                        ? new FingerprintTable(next, files, settings.tableBudgetBytes(), settings.shape())
                        : table,
                Coverage.of(next));
        built.table().finishBuild();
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
    private @Nullable FingerprintTable takeTableFor(LiveSegments next) {
        try {
            if (built == null || !built.coverage().leadsTo(next)) {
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

    private static LiveSegments liveOf(IndexState state) {
        List<Segment> kept = state.segments();
        long first = state.borders().firstLive();
        return new LiveSegments(
                first,
                kept.subList((int) (first - state.borders().firstKept()), kept.size()),
                kept.isEmpty() ? 0 : kept.getLast().info().lastStampMs());
    }
}
