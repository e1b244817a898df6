package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.Write;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends one run's records to a log's files, for one thread at a time. A run begins a segment of its own with its first
 * record, so nothing is ever written behind an unfinished write. After a failure it may only be closed.
 */
final class LogWriter implements Closeable {
    private final LogFolder folder;
    private final LogState state;
    private final SpareFiles spares;
    private final long run;
    private final LogLayout layout;
    private final Consumer<UnreadableException> onDamage;
    private final List<Placed> unsyncedPayloads = new ArrayList<>();
    private Disk.@Nullable Appender file;
    private int fileBytes;
    private int fileRecords;

    private record Placed(LogPayload payload, LogPayload.Place place) {}

    LogWriter(
            LogFolder folder,
            LogState state,
            SpareFiles spares,
            long run,
            LogLayout layout,
            Consumer<UnreadableException> onDamage) {
        this.folder = folder;
        this.state = state;
        this.spares = spares;
        this.run = run;
        this.layout = layout;
        this.onDamage = onDamage;
    }

    void write(Write write) throws IOException {
        switch (write) {
            case Write.Proven _ -> {}
            case Write.Ballot ballot -> append(new LogRecord.Ballot(ballot));
            case Write.Reset(Base base) -> append(new LogRecord.Reset(base));
            case Write.Entries(long firstIndex, List<Entry> entries) -> {
                if (firstIndex <= state.base.index() || firstIndex > state.nextIndex) {
                    throw new IllegalArgumentException("entry " + firstIndex + " does not continue the entries "
                            + (state.base.index() + 1) + " to " + (state.nextIndex - 1));
                }
                if (firstIndex < state.nextIndex) {
                    append(new LogRecord.Truncation(firstIndex));
                }
                for (Entry entry : entries) {
                    append(new LogRecord.Append(state.nextIndex, entry));
                }
            }
        }
    }

    void trim(Base base) throws IOException {
        if (base.index() >= state.nextIndex) {
            throw new IllegalArgumentException("entry " + base.index() + " is past the end of the log");
        }
        if (base.index() > state.base.index()) {
            append(new LogRecord.Trim(base));
        }
    }

    void sync() throws IOException {
        if (file != null && state.segments.getLast().syncedRecords < fileRecords) {
            if (state.segments.getLast().isInSectors) {
                fillBlock(file);
            }
            file.sync();
            state.segments.getLast().syncedRecords = fileRecords;
            unsyncedPayloads.forEach(placed -> placed.payload().storedAt(placed.place()));
            unsyncedPayloads.clear();
        }
    }

    @Override
    public void close() throws IOException {
        Disk.Appender closing = file;
        file = null;
        if (closing != null) {
            closing.close();
        }
    }

    private void append(LogRecord record) throws IOException {
        RecordFormat.Encoded encoded = RecordFormat.encode(record);
        Disk.Appender open = file == null || !fits(encoded) ? beginSegment() : file;
        if (record instanceof LogRecord.Append(long _, Entry.Command(long _, LogPayload payload))) {
            unsyncedPayloads.add(new Placed(payload, state.segments.getLast().place(fileBytes, payload.sizeBytes())));
        }
        write(encoded, open);
        state.apply(record);
    }

    /** The next write must not touch a block with synced records, since a power cut can spoil all of a block that is being written. */
    private void fillBlock(Disk.Appender open) throws IOException {
        int unitBytes = Sectors.recordBytesIn(folder.disk().tearBytes());
        if (fileBytes % unitBytes != 0) {
            LogRecord.Ballot unchanged = new LogRecord.Ballot(state.ballot);
            write(RecordFormat.filler(unchanged, fileBytes, unitBytes), open);
            state.apply(unchanged);
        }
    }

    private boolean fits(RecordFormat.Encoded record) {
        int recordBytes = fileBytes + record.sizeBytes();
        return (state.segments.getLast().isInSectors
                        ? Sectors.fileBytes(recordBytes + RecordFormat.FILLER_BYTES)
                        : recordBytes)
                <= layout.segmentBytes();
    }

    /** Syncs first, so that no segment is ever on disk without all of the one before. */
    private Disk.Appender beginSegment() throws IOException {
        sync();
        close();
        boolean inSectors = layout.inSectors();
        long lastNumber = 0;
        if (!state.segments.isEmpty()) {
            state.segments.getLast().finish();
            lastNumber = state.segments.getLast().number;
        }
        OptionalLong spare = inSectors ? spares.takeAfter(lastNumber) : OptionalLong.empty();
        LogSegment segment = new LogSegment(folder, spare.orElseGet(spares::newNumber), inSectors, true, onDamage);
        Disk.Appender opened = spare.isPresent()
                ? folder.disk().recycle(segment.path())
                : folder.disk().append(segment.path());
        Disk.Appender open = inSectors ? new Sectors.Writer(opened, segment.number) : opened;
        file = open;
        fileBytes = 0;
        fileRecords = 0;
        LogRecord.Start start = state.start(run);
        state.apply(start);
        state.segments.add(segment);
        write(RecordFormat.encode(start), open);
        return open;
    }

    private void write(RecordFormat.Encoded record, Disk.Appender open) throws IOException {
        record.writeTo(open, fileBytes);
        fileBytes += record.sizeBytes();
        fileRecords++;
    }
}
