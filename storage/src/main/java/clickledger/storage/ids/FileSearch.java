package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks for a few of a probe's ids in segments' files. It is filled and finished on the loop, and runs on any thread between. */
final class FileSearch implements Runnable {
    /** About a millisecond's work if the files are cached, which is worth a thread's waking. */
    static final int MAX_IDS = 64;

    private static final class Read {
        final Segment segment;
        final int place;
        final boolean withStamp;
        boolean made;
        IdProbe.@Nullable Found found;

        Read(Segment segment, int place, boolean withStamp) {
            this.segment = segment;
            this.place = place;
            this.withStamp = withStamp;
        }
    }

    private final IdBatch ids;
    private final List<Read> reads = new ArrayList<>();

    /** Kept from one read to the next, because a replayed log asks for neighbours, which share a page. */
    private ArchivedRows.@Nullable Reader reader;

    private long readerSegment = -1;

    FileSearch(IdBatch ids) {
        this.ids = ids;
    }

    void add(Segment segment, int place, boolean withStamp) {
        reads.add(new Read(segment, place, withStamp));
    }

    int size() {
        return reads.size();
    }

    @Override
    public void run() {
        try {
            reads.forEach(this::make);
        } catch (DamagedFileException | Refusal _) {
            // The loop reads the rest itself. If the file is still needed it meets the damage, and has it repaired.
        }
        reader = null;
    }

    /** Makes the reads that are left, and tells the probe what the live segments have. */
    void finish(long firstLive, IdProbe probe) {
        for (Read read : reads) {
            if (read.segment.info().number() >= firstLive) {
                make(read);
                if (read.found != null) {
                    probe.found(read.place, read.found);
                }
            }
        }
    }

    private void make(Read read) {
        if (read.made) {
            return;
        }
        long hash = ids.hashes()[read.place];
        for (Match match : read.segment.latest(hash)) {
            ArchivedRows.Reader rows = readerOf(read.segment);
            long position = read.segment.info().firstPosition() + match.row();
            if (rows.idAt(position).equals(ClickIds.unpack(ids.bytes(), ids.offsets()[read.place]))) {
                long stampMs = read.withStamp ? rows.stampAt(position) : IdProbe.UNREAD_STAMP;
                read.found = new IdProbe.Found(hash, read.segment.info().number(), match.row(), stampMs);
                break;
            }
        }
        read.made = true;
    }

    private ArchivedRows.Reader readerOf(Segment segment) {
        if (reader == null || readerSegment != segment.info().number()) {
            reader = segment.archived();
            readerSegment = segment.info().number();
        }
        return reader;
    }
}
