package clickledger.storage.ids;

import clickledger.core.clicks.ClickRules;
import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.IdIndex;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A shard's open segment and its rolled ones, and how long each keeps its memory and its files. On the loop only. */
final class Segments {
    private static final int MAX_UNWRITTEN = 3;

    /** Most retries come within seconds, so older segments gain little from memory. */
    private static final int MAX_BUFFERED = 2;

    private final FileStore store;
    private final ArchivedRows archive;
    private final long bufferBudgetBytes;

    /** Replaced, never changed, so that checkpoints and history can share it. */
    private List<Segment> rolled;

    private SegmentBuffer open;
    private long firstKept;
    private long firstWithRows;
    private long firstLive;
    private long firstBuffered;

    /** The borders of the newest durable checkpoint. Files before them are deleted. */
    private IndexState.Borders saved;

    Segments(FileStore store, ArchivedRows archive, IndexState state, long bufferBudgetBytes) {
        this.store = store;
        this.archive = archive;
        this.bufferBudgetBytes = bufferBudgetBytes;
        rolled = state.segments();
        saved = state.borders();
        firstKept = saved.firstKept();
        firstWithRows = saved.firstWithRows();
        firstLive = saved.firstLive();
        open = new SegmentBuffer(firstKept + rolled.size(), state.nextPosition());
        firstBuffered = open.number();
        deleteOrphans(state);
    }

    SegmentBuffer open() {
        return open;
    }

    List<Segment> rolled() {
        return rolled;
    }

    Segment get(long number) {
        return rolled.get((int) (number - firstKept));
    }

    /** The first segment that may hold an attempt within the horizon. The open one always may. */
    long firstLive() {
        return firstLive;
    }

    /** About how many ids the live segments hold. It is too low if many of them began in expired segments. */
    long liveIdsEstimate() {
        long ids = open.newIds();
        for (long number = firstLive; number < open.number(); number++) {
            ids += get(number).newIds();
        }
        return ids;
    }

    void visitIds(long number, HashRange range, IdVisitor visitor) {
        if (number == open.number()) {
            open.visitIds(range, visitor);
        } else {
            get(number).visitIds(range, visitor);
        }
    }

    Segment roll() {
        Segment segment = new Segment(store, open);
        List<Segment> longer = new ArrayList<>(rolled.size() + 1);
        longer.addAll(rolled);
        longer.add(segment);
        rolled = Collections.unmodifiableList(longer);
        open = open.next();
        if (open.number() - MAX_UNWRITTEN > firstBuffered) {
            get(open.number() - MAX_UNWRITTEN - 1).write();
        }
        dropBuffers();
        return segment;
    }

    void expire(long stampMs) {
        while (firstLive < open.number() && get(firstLive).info().lastStampMs() < stampMs - ClickRules.HORIZON_MS) {
            get(firstLive++).leaveHorizon();
        }
        dropBuffers();
        while (firstWithRows < Math.min(firstLive, firstBuffered) && archive.holds(firstWithRows)) {
            get(firstWithRows++).dropRows();
        }
        long kept = firstKept;
        while (kept < firstWithRows && get(kept).info().lastStampMs() < stampMs - IdIndex.HISTORY_MS) {
            kept++;
        }
        if (kept > firstKept) {
            rolled = List.copyOf(rolled.subList((int) (kept - firstKept), rolled.size()));
            firstKept = kept;
        }
    }

    IndexState state() {
        return new IndexState(new IndexState.Borders(firstKept, firstWithRows, firstLive), open.nextPosition(), rolled);
    }

    void saved(IndexState.Borders borders) {
        for (long number = saved.firstWithRows(); number < borders.firstWithRows(); number++) {
            store.delete(Formats.rowsName(number));
        }
        for (long number = saved.firstKept(); number < borders.firstKept(); number++) {
            store.delete(Formats.locatorName(number));
        }
        saved = borders;
        dropBuffers();
    }

    long memoryBytes() {
        long bytes = open.memoryBytes();
        for (long number = Math.min(firstLive, firstBuffered); number < open.number(); number++) {
            bytes += get(number).memoryBytes();
        }
        return bytes;
    }

    private void dropBuffers() {
        while (firstBuffered < open.number() && get(firstBuffered).isWritten() && hasTooManyBuffers()) {
            get(firstBuffered++).dropBuffer();
        }
    }

    private boolean hasTooManyBuffers() {
        long bytes = 0;
        for (long number = firstBuffered; number < open.number(); number++) {
            bytes += get(number).bufferBytes();
        }
        return bytes > bufferBudgetBytes || open.number() - firstBuffered > MAX_BUFFERED || firstBuffered < firstLive;
    }

    private void deleteOrphans(IndexState state) {
        Set<String> named = new HashSet<>();
        for (FileRef file : state.write().files()) {
            named.add(file.name());
        }
        for (String name : store.list()) {
            if (name.startsWith(Formats.PREFIX) && !named.contains(name)) {
                store.delete(name);
            }
        }
    }
}
