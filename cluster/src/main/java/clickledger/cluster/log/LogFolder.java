package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The files of one log: {@code raft-meta}, which says how it began, and its {@link LogSegment}s. All methods wait for the disk.
 */
public record LogFolder(Disk disk, String path) {
    public static final int SEGMENT_BYTES = 8 << 20;

    private static final String ORIGIN = "raft-meta";

    /** Gives entries one at a time, so that they need not all be in memory. */
    public interface EntrySource {
        Entry next() throws IOException;
    }

    /** The commands that can be read in a log that is closed, and need not be sound. */
    public record Commands(SortedMap<Long, LogPayload> byIndex, boolean hasDamage, long lastTerm) {}

    /** Makes an empty log, in one durable step. */
    public void create(MemberId self, Base base) throws IOException {
        create(new LogRecord.Start(self, 0, LogEpochs.NONE, Write.Ballot.NONE, base, base.index() + 1));
    }

    /**
     * Makes a log that holds what another kind of log did, and that ends at {@code mark}. It takes several steps, so the folder
     * should be given its name afterwards.
     */
    public void adopt(MemberId self, Write.Ballot ballot, Base base, long entryCount, EntrySource entries, Mark mark)
            throws IOException {
        LogEpochs before = LogEpochs.NONE.extendedTo(new Mark(mark.run(), mark.count() - entryCount));
        LogRecord.Start origin = new LogRecord.Start(self, 0, before, ballot, base, base.index() + 1);
        create(origin);
        LogLayout plain = new LogLayout(SEGMENT_BYTES, false);
        try (LogWriter writer =
                new LogWriter(this, new LogState(origin), new SpareFiles(this, 0), mark.run(), plain, _ -> {})) {
            for (long index = base.index() + 1; index <= base.index() + entryCount; index++) {
                writer.write(new Write.Entries(index, List.of(entries.next())));
            }
            writer.sync();
        }
    }

    /** Whether it holds a log, sound or not. */
    public boolean exists() throws IOException {
        return disk.list(path).contains(ORIGIN) || !segments(_ -> {}).isEmpty();
    }

    /**
     * Reads and checks every record, and changes nothing. Only the marks can then tell whether the log is complete, and
     * whether what seems to be an unfinished write had been acknowledged.
     *
     * @param checkpoint damage to entries that this covers does no harm
     * @throws UnreadableException if it is damaged
     */
    public RecoveredLog recover(Base checkpoint) throws IOException {
        return new RecoveredLog(this, checkpoint);
    }

    /** Reads each segment up to its first record that fails its checksum, so there may be gaps. It fails on a read error. */
    public Commands commands() throws IOException {
        SortedMap<Long, LogPayload> commands = new TreeMap<>();
        boolean hasDamage = false;
        long lastTerm = 0;
        LogSegmentReader reader = new LogSegmentReader();
        for (LogSegment segment : segments(_ -> {})) {
            LogSegment.Content content = reader.read(segment);
            SegmentScan scan = content.scan();
            hasDamage |= scan.tail() == SegmentScan.Tail.DAMAGED;
            for (int start : scan.starts()) {
                LogRecord record = RecordFormat.decode(
                        content.records(),
                        start,
                        size -> new LogPayload(segment.place(start, size), size),
                        segment.path());
                if (record instanceof LogRecord.Truncation(long firstIndex)) {
                    commands.tailMap(firstIndex).clear();
                } else if (record instanceof LogRecord.Reset) {
                    commands.clear();
                } else if (record instanceof LogRecord.Append(long index, Entry.Command(long term, LogPayload payload))
                        && payload.sizeBytes() > 0) {
                    commands.put(index, payload);
                    lastTerm = term;
                }
            }
        }
        return new Commands(commands, hasDamage, lastTerm);
    }

    /** Nothing if the file is missing or empty. Each segment can stand in for it. */
    Optional<LogRecord.Start> readOrigin() throws IOException {
        byte[] file = disk.read(originPath()).orElse(new byte[0]);
        if (file.length == 0) {
            return Optional.empty();
        }
        String name = disk.describe(originPath());
        if (RecordFormat.isSound(file, 0)
                && RecordFormat.decode(file, 0, _ -> new LogPayload(file), name) instanceof LogRecord.Start origin) {
            return Optional.of(origin);
        }
        throw new UnreadableException(name, "it fails its checksum");
    }

    String originPath() {
        return path + "/" + ORIGIN;
    }

    /** The oldest first. */
    List<LogSegment> segments(Consumer<UnreadableException> onDamage) throws IOException {
        return disk.list(path).stream()
                .flatMap(name -> LogSegment.named(this, name, onDamage).stream())
                .sorted(Comparator.comparingLong(segment -> segment.number))
                .toList();
    }

    private void create(LogRecord.Start origin) throws IOException {
        disk.replace(originPath(), RecordFormat.encode(origin).joined());
    }
}
