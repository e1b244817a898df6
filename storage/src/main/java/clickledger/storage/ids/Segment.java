package clickledger.storage.ids;

import static java.util.Objects.requireNonNull;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.DecidedSegment;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A rolled segment. Its rows are in memory until the archive holds them, and its locator leads to them there. The loop
 * moves it on; any thread may write or read it, and always finds the same rows.
 */
final class Segment implements RawSegment, DecidedSegment {
    private final FileStore store;
    private final ArchivedRows archive;
    private final SegmentInfo info;
    private final int newIds;

    private volatile @Nullable SegmentBuffer buffer;
    private volatile @Nullable FileRef locatorRef;

    /** Opened when it is first needed, and closed when the segment leaves the horizon. */
    private volatile @Nullable LocatorFile openLocator;

    /** Set by {@link BusyLocators}. The next reader then loads the entries. */
    private volatile boolean isBusy;

    Segment(FileStore store, ArchivedRows archive, SegmentBuffer buffer) {
        this.store = store;
        this.archive = archive;
        this.buffer = buffer;
        info = buffer.info();
        newIds = buffer.newIds();
    }

    Segment(FileStore store, ArchivedRows archive, SegmentInfo info, int newIds, FileRef locator) {
        this.store = store;
        this.archive = archive;
        this.info = info;
        this.newIds = newIds;
        locatorRef = locator;
    }

    @Override
    public SegmentInfo info() {
        return info;
    }

    int newIds() {
        return newIds;
    }

    /** Writes the locator, unless that is done. */
    FileRef writeLocator() {
        FileRef written = locatorRef;
        return written != null ? written : writeOnce();
    }

    boolean hasLocatorFile() {
        return locatorRef != null;
    }

    /** Writes it first, if need be. */
    LocatorFile locatorFile() {
        LocatorFile open = openLocator;
        return open != null && open.ref().equals(locatorRef)
                ? open
                : new LocatorFile(new CheckedFile(store, writeLocator()), false);
    }

    /** Null once the rows are read from the archive. */
    @Nullable
    SegmentBuffer buffer() {
        return buffer;
    }

    Attempt attemptAt(int row) {
        BufferedRows inMemory = rows();
        return inMemory != null
                ? inMemory.attemptAt(row).toAttempt()
                : archived().attemptAt(info.firstPosition() + row).attempt();
    }

    long stampAt(int row) {
        BufferedRows inMemory = rows();
        return inMemory != null ? inMemory.stampAt(row) : archived().stampAt(info.firstPosition() + row);
    }

    /**
     * The id's latest click here, by the files. If there is none, it adds the segments in which ids with this hash had
     * their previous valid attempts.
     */
    @Nullable
    KnownClick latestClick(long hash, String clickId, LongArrayList earlierSegments) {
        LongArrayList rows = new LongArrayList();
        LongArrayList segmentsBack = new LongArrayList();
        locatorFile().clickRows(hash, rows, segmentsBack);
        for (int i = rows.size() - 1; i >= 0; i--) {
            ArchivedRows.Reader reader = archived();
            long position = info.firstPosition() + rows.getLong(i);
            if (reader.idAt(position).equals(clickId)) {
                return reader.clickAt(position);
            }
        }
        segmentsBack.forEach(back -> earlierSegments.add(info.number() - back));
        return null;
    }

    /** Writes the locator first, if need be. */
    void readIds(HashRange range, IdSlice into) {
        residentLocator().readIds(range, into);
    }

    Locator locator() {
        // The file is preferred, since the marks in memory can only be searched from end to end.
        SegmentBuffer inMemory = buffer;
        return inMemory != null && locatorRef == null ? inMemory.marks() : locatorFile();
    }

    /** Null once only the archive has them. */
    @Nullable
    BufferedRows rows() {
        SegmentBuffer inMemory = buffer;
        return inMemory == null ? null : inMemory.view();
    }

    @Override
    public void scan(Visitor visitor) {
        SegmentBuffer inMemory = buffer;
        if (inMemory != null) {
            inMemory.view().scan(visitor);
        } else {
            archived().scan(visitor);
        }
    }

    @Override
    public boolean isMended() {
        FileRef written = locatorRef;
        return written != null && Formats.mendsOf(written.name()) > 0;
    }

    @Override
    public BitSet duplicateRows() {
        return locatorFile().duplicateRows();
    }

    @Override
    public LongUnaryOperator eventTimes() {
        BufferedRows inMemory = rows();
        return inMemory == null
                ? archived()::eventTimeAt
                : position -> inMemory.attemptAt((int) (position - info.firstPosition()))
                        .eventTimeMs();
    }

    @Override
    public Runnable mend(BitSet duplicateRows) {
        FileRef mended =
                locatorFile().writeWith(duplicateRows, info.attempts() + info.verdicts(), true, store, nextName());
        return () -> {
            // The rows in memory carry the old decisions.
            dropBuffer();
            locatorRef = mended;
        };
    }

    /**
     * Takes the decisions of a replay in place of a lost locator. It takes no moves: later segments may make the same one, and the
     * second would cancel another id's entry.
     */
    FileRef replaceLocator(Segment replayed) {
        FileRef written = replayed.locatorFile()
                .writeWith(replayed.duplicateRows(), info.attempts() + info.verdicts(), false, store, nextName());
        locatorRef = written;
        return written;
    }

    private String nextName() {
        return Formats.locatorName(info.number(), Formats.mendsOf(writeLocator().name()) + 1);
    }

    long bufferBytes() {
        SegmentBuffer inMemory = buffer;
        return inMemory == null ? 0 : inMemory.memoryBytes();
    }

    long memoryBytes() {
        LocatorFile locator = openLocator;
        return bufferBytes() + (locator == null ? 0 : locator.memoryBytes());
    }

    /** Whether {@link #dropBuffer} would return at once. */
    boolean canDropBuffer() {
        return locatorRef != null && archive.holds(info.number());
    }

    /** Writes whichever files this replica still lacks, and lets go of the memory. On the loop only. */
    void dropBuffer() {
        writeLocator();
        if (!archive.holds(info.number())) {
            archive.keep(this);
        }
        buffer = null;
    }

    void leaveHorizon() {
        openLocator = null;
    }

    void holdLocator(boolean isHeld) {
        isBusy = isHeld;
        LocatorFile open = openLocator;
        if (!isHeld && open != null) {
            open.dropEntries();
        }
    }

    /** As {@link LocatorFile#latest}. */
    List<Match> latest(long hash) {
        LocatorFile locator = residentLocator();
        if (isBusy) {
            locator.holdEntries();
            if (!isBusy) {
                locator.dropEntries();
            }
        }
        return locator.latest(hash);
    }

    ArchivedRows.Reader archived() {
        return archive.open(info.number());
    }

    private synchronized FileRef writeOnce() {
        FileRef written = locatorRef;
        if (written == null) {
            SegmentBuffer inMemory = requireNonNull(buffer);
            written = LocatorFile.write(store, info.number(), inMemory.marks(), inMemory.moves());
            locatorRef = written;
        }
        return written;
    }

    /** With its directory in memory. */
    private LocatorFile residentLocator() {
        LocatorFile open = openLocator;
        if (open == null || !open.ref().equals(locatorRef)) {
            open = new LocatorFile(new CheckedFile(store, writeLocator()), true);
            openLocator = open;
        }
        return open;
    }
}
