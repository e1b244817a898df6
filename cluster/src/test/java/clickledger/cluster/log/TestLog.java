package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One run of a log, with no other node. */
public final class TestLog implements PhysicalLog.MarkStore {
    static final MemberId SELF = new MemberId(1, 0x11);
    static final MemberId OTHER = new MemberId(2, 0x22);
    static final Base FOUNDING = Base.founding(List.of(SELF, OTHER));

    final ManualNodeLoop loop = new ManualNodeLoop();
    final PhysicalLog log;
    final DurableState stored;
    Mark mark = Mark.NONE;
    long writes;
    long synced;
    Throwable failure;

    TestLog(Disk disk, Base checkpoint, long run, int segmentBytes) throws IOException {
        this(disk, checkpoint, run, new LogLayout(segmentBytes, false));
    }

    TestLog(Disk disk, Base checkpoint, long run, LogLayout layout) throws IOException {
        LogFolder folder = new LogFolder(disk, "log");
        if (!folder.exists()) {
            folder.create(SELF, FOUNDING);
        }
        RecoveredLog recovered = folder.recover(checkpoint);
        recovered.sync();
        log = new PhysicalLog(recovered, true, run, loop, this, layout);
        stored = log.takeStored();
        log.start(count -> synced = count, cause -> failure = cause);
    }

    /** The names of the files that are no spares, the oldest first. */
    public static List<String> segmentsInUse(LogFolder folder) throws IOException {
        List<String> names = new ArrayList<>();
        for (LogSegment segment : folder.segments(_ -> {})) {
            if (!segment.readAll(false).isUnused()) {
                names.add(segment.path().substring(folder.path().length() + 1));
            }
        }
        return names;
    }

    public static boolean hasRecordsInItsFirstSector(String path, byte[] file) {
        long number = Long.parseLong(path.replaceAll(".*_|\\..*", ""));
        return Sectors.scan(Arrays.copyOf(file, Disk.SECTOR_BYTES), number).isUsed();
    }

    static Entry command(long term, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        for (int i = 0; i < sizeBytes; i++) {
            bytes[i] = (byte) (1 + (term + sizeBytes + i) % 251);
        }
        return new Entry.Command(term, new LogPayload(bytes));
    }

    /** What a test compares, since payloads are known by their identity. */
    static String describe(DurableState stored) {
        return stored.ballot() + " " + stored.base() + " "
                + stored.entries().stream().map(TestLog::describe).toList();
    }

    static String describe(Entry entry) {
        try {
            return entry instanceof Entry.Command(long term, LogPayload payload)
                    ? term + ":" + payload.sizeBytes() + ":" + Arrays.hashCode(payload.load())
                    : entry.toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void write(Write write) {
        writes++;
        log.write(write);
    }

    /** Writes, and waits until that is durable or has failed. */
    void store(Write... batch) {
        Arrays.stream(batch).forEach(this::write);
        loop.runUntil(() -> synced == writes || failure != null);
    }

    void append(long index, Entry... entries) {
        store(new Write.Entries(index, List.of(entries)));
    }

    void close() {
        loop.await(log.close());
    }

    @Override
    public void mark(Mark next, boolean proven) {
        mark = next;
    }

    @Override
    public boolean isVouchedForBy(int node) {
        return true;
    }

    @Override
    public void heard(MemberId member, Mark mark) {}

    @Override
    public void disown() {}

    @Override
    public void closed() {}
}
