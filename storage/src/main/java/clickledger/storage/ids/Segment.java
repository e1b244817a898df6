package clickledger.storage.ids;

import static java.util.Objects.requireNonNull;

import clickledger.core.ids.KnownClick;
import clickledger.core.ids.RawSegment;
import clickledger.core.ids.SegmentInfo;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A rolled segment. It is first in memory, then in its files too, then only there, and at last only its locator is left.
 * The loop moves it on; any thread may write or read it, and always finds the same content.
 */
final class Segment implements RawSegment {
    /** The rows file keeps its reference after it is dropped, since an unsaved checkpoint may still name it. */
    record Files(FileRef rows, FileRef locator) {}

    private final FileStore store;
    private final SegmentInfo info;
    private final int newIds;
    private volatile @Nullable SegmentBuffer buffer;
    private volatile @Nullable Files files;
    private volatile boolean rowsDropped;

    // Opened by the loop when it first needs them, and closed when the segment leaves the horizon.
    private volatile @Nullable RowsFile openRows;
    private volatile @Nullable LocatorFile openLocator;

    Segment(FileStore store, SegmentBuffer buffer) {
        this.store = store;
        this.buffer = buffer;
        info = buffer.info();
        newIds = buffer.newIds();
    }

    Segment(FileStore store, SegmentInfo info, int newIds, Files files) {
        this.store = store;
        this.info = info;
        this.newIds = newIds;
        this.files = files;
    }

    @Override
    public SegmentInfo info() {
        return info;
    }

    int newIds() {
        return newIds;
    }

    boolean isWritten() {
        return files != null;
    }

    /** Writes the files, unless that is done. */
    Files write() {
        Files written = files;
        return written != null ? written : writeOnce();
    }

    /** The click of the id, if it has a valid attempt here. On the loop only. */
    @Nullable
    KnownClick clickOf(long hash, byte[] id, int idOffset) {
        SegmentBuffer inMemory = buffer;
        if (inMemory != null) {
            return inMemory.clickAt(inMemory.slotOf(hash, id, idOffset));
        }
        LongArrayList rows = new LongArrayList();
        residentLocator().latestRows(hash, rows);
        for (int i = 0; i < rows.size(); i++) {
            RowCursor row = residentRows().read((int) rows.getLong(i));
            if (row.hasId(id, idOffset)) {
                return row.click();
            }
        }
        return null;
    }

    /** On the loop only. */
    void visitIds(HashRange range, IdVisitor visitor) {
        SegmentBuffer inMemory = buffer;
        if (inMemory != null) {
            inMemory.visitIds(range, visitor);
        } else {
            residentLocator().visitIds(range, visitor);
        }
    }

    Locator locator() {
        // The file is preferred, since the marks in memory can only be searched from end to end.
        SegmentBuffer inMemory = buffer;
        if (inMemory != null && files == null) {
            return inMemory.marks();
        }
        LocatorFile open = openLocator;
        return open != null ? open : new LocatorFile(checked(write().locator()), false);
    }

    /** Null once only the archive has them. */
    @Nullable
    Rows rows() {
        SegmentBuffer inMemory = buffer;
        if (inMemory != null) {
            return inMemory.packedRows();
        }
        if (rowsDropped) {
            return null;
        }
        RowsFile open = openRows;
        return open != null ? open : new RowsFile(checked(write().rows()));
    }

    @Override
    public void scan(Visitor visitor) {
        Rows rows = rows();
        if (rows == null) {
            throw new IllegalStateException("segment " + info.number() + " is only in the archive");
        }
        byte[][] sources = rows.sources();
        rows.forEach(new Consumer<>() {
            private final ByteWriter raw = new ByteWriter(1024);
            private long position = info.firstPosition();

            @Override
            public void accept(RowCursor row) {
                if (row.isVerdict()) {
                    visitor.verdict(position++, row.stampMs(), row.toVerdict());
                    return;
                }
                raw.truncate(0);
                row.copyAttempt(sources, raw);
                AttemptRows attempt = new AttemptRows(raw.array(), 0, raw.size());
                attempt.next();
                visitor.attempt(position++, row.stampMs(), attempt);
            }
        });
    }

    long bufferBytes() {
        SegmentBuffer inMemory = buffer;
        return inMemory == null ? 0 : inMemory.memoryBytes();
    }

    long memoryBytes() {
        RowsFile rows = openRows;
        LocatorFile locator = openLocator;
        return bufferBytes() + (rows == null ? 0 : rows.memoryBytes()) + (locator == null ? 0 : locator.memoryBytes());
    }

    void dropBuffer() {
        write();
        buffer = null;
    }

    void leaveHorizon() {
        openRows = null;
        openLocator = null;
    }

    boolean hasRows() {
        return !rowsDropped;
    }

    void dropRows() {
        rowsDropped = true;
    }

    private synchronized Files writeOnce() {
        Files written = files;
        if (written == null) {
            SegmentBuffer inMemory = requireNonNull(buffer);
            written = new Files(
                    RowsFile.write(store, info.number(), inMemory.packedRows()),
                    LocatorFile.write(store, info.number(), inMemory.marks(), inMemory.moves()));
            files = written;
        }
        return written;
    }

    private LocatorFile residentLocator() {
        LocatorFile open = openLocator;
        if (open == null) {
            open = new LocatorFile(checked(write().locator()), true);
            openLocator = open;
        }
        return open;
    }

    private RowsFile residentRows() {
        RowsFile open = openRows;
        if (open == null) {
            open = new RowsFile(checked(write().rows()));
            openRows = open;
        }
        return open;
    }

    private CheckedFile checked(FileRef file) {
        return new CheckedFile(store, file);
    }
}
