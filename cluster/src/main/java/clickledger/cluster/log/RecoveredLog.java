package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a sound log's files hold. It reads one segment at a time, and keeps no payload. */
public final class RecoveredLog {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveredLog.class);

    final LogFolder folder;
    final LogState state;
    final SpareFiles spares;

    /** Completes, on any thread, when a payload turns out to be damaged later. */
    final CompletableFuture<UnreadableException> laterDamage;

    private final LogSegmentReader reader = new LogSegmentReader();

    /** The unbroken run of entries that ends the log. */
    private final List<Entry> entries = new ArrayList<>();

    /** What {@link #sync} is to write back. */
    private final Map<LogSegment, LoneBit> lostBits = new LinkedHashMap<>();

    /** Damaged spares, and files in which a crash came before the first record was durable. Their sectors would pass for those of the next writer. */
    private final List<LogSegment> unbegun = new ArrayList<>();

    /** Why entries may be missing before {@link #entries}. */
    private @Nullable UnreadableException gap;

    /** Damage behind all that has been replayed. If a later segment follows, its first record shows what was lost. */
    private @Nullable UnreadableException damagedEnd;

    RecoveredLog(LogFolder folder, Base checkpoint) throws IOException {
        this.folder = folder;
        laterDamage = new CompletableFuture<>();
        LogState replayed = folder.readOrigin().map(LogState::new).orElse(null);
        List<LogSegment> segments = folder.segments(laterDamage::complete);
        spares = new SpareFiles(folder, segments.isEmpty() ? 0 : segments.getLast().number);
        List<LogSegment> skipped = new ArrayList<>();
        long lastPlain = segments.stream()
                .filter(segment -> !segment.isInSectors)
                .mapToLong(segment -> segment.number)
                .max()
                .orElse(0);
        for (LogSegment segment : segments) {
            boolean mayBeUnbegun = segment.isInSectors || segment.number == lastPlain;
            try {
                replayed = replay(segment, mayBeUnbegun, replayed, skipped);
            } catch (UnreadableException e) {
                gap = e;
                damagedEnd = e;
                skipped.add(segment);
            }
        }
        if (damagedEnd != null) {
            throw damagedEnd;
        }
        if (replayed == null) {
            throw new UnreadableException(folder.disk().describe(folder.path()), "none of its files can be read");
        }
        state = replayed;
        closeGap(checkpoint);
    }

    public MemberId self() {
        return state.self;
    }

    public LogEpochs runs() {
        return state.runs();
    }

    /** Whether, as far as the log itself knows, its member is or was a voter. */
    public boolean namesSelf() {
        return state.base.voters().contains(self())
                || entries.stream()
                        .anyMatch(entry -> entry instanceof Entry.Change change
                                && change.voters().contains(self()));
    }

    /** Whether a leader has given it an entry or a checkpoint. */
    public boolean hasBeenLed() {
        return state.ballot.term() > 0 && state.nextIndex > 0;
    }

    /** Makes it durable as it was read: a killed process may have written records that it never synced, and they will count. */
    public void sync() throws IOException {
        Disk disk = folder.disk();
        for (LogSegment segment : unbegun) {
            disk.delete(segment.path());
        }
        for (Map.Entry<LogSegment, LoneBit> lost : lostBits.entrySet()) {
            String path = lost.getKey().path();
            LOG.warn(
                    "{} has lost a bit at byte {}, which is put back",
                    disk.describe(path),
                    lost.getValue().offset());
            try (Disk.Overwriter file = disk.overwrite(path)) {
                file.write(lost.getValue().offset(), new byte[] {lost.getValue().value()});
                file.sync();
            }
        }
        disk.sync(
                state.segments.isEmpty()
                        ? folder.originPath()
                        : state.segments.getLast().path());
    }

    DurableState stored() {
        return new DurableState(state.ballot, state.base, List.copyOf(entries));
    }

    /** @param skipped the unreadable segments just before this one */
    private @Nullable LogState replay(
            LogSegment segment, boolean mayBeUnbegun, @Nullable LogState before, List<LogSegment> skipped)
            throws IOException {
        LogSegment.Content content = reader.read(segment);
        byte[] file = content.records();
        SegmentScan scan = content.scan();
        Optional<LoneBit> lost = !segment.isInSectors && scan.tail() == SegmentScan.Tail.UNFINISHED
                ? LoneBit.lostBy(file, scan.soundBytes(file))
                : Optional.empty();
        if (lost.isPresent()) {
            file[lost.get().offset()] = lost.get().value();
            lostBits.put(segment, lost.get());
            scan = SegmentScan.of(file);
        }
        boolean damaged = scan.tail() == SegmentScan.Tail.DAMAGED;
        if (scan.starts().isEmpty()) {
            // If a file that seems unused had records, the next segment's first record shows that they are missing.
            if (damaged || !mayBeUnbegun) {
                throw segment.damaged("its first record fails its checksum");
            }
            if (content.isUnused() && segment.isReusable()) {
                spares.add(segment.number);
            } else {
                unbegun.add(segment);
            }
            return before;
        }
        damagedEnd = damaged ? segment.damaged("record " + (scan.starts().size() + 1) + " fails its checksum") : null;
        String name = folder.disk().describe(segment.path());
        LogState after = before;
        for (int start : scan.starts()) {
            LogRecord record =
                    RecordFormat.decode(file, start, size -> new LogPayload(segment.place(start, size), size), name);
            if (start == 0 && record instanceof LogRecord.Start first) {
                after = begin(segment, first, after == null ? new LogState(first) : after, skipped);
            } else if (start == 0 || after == null) {
                throw segment.damaged("it has no first record");
            } else {
                apply(record, after);
            }
        }
        segment.syncedRecords = scan.starts().size();
        return after;
    }

    private LogState begin(LogSegment segment, LogRecord.Start start, LogState replayed, List<LogSegment> skipped)
            throws UnreadableException {
        if (!start.self().equals(replayed.self)) {
            throw segment.damaged("it belongs to the log of " + start.self() + ", not of " + replayed.self);
        }
        if (!replayed.leadsTo(start)) {
            entries.clear();
            if (skipped.isEmpty()) {
                gap = segment.damaged("records before it are missing or fail their checksums");
            }
        }
        replayed.segments.addAll(skipped);
        skipped.clear();
        replayed.apply(start);
        replayed.segments.add(segment);
        dropUpTo(replayed.base, replayed);
        return replayed;
    }

    private void apply(LogRecord record, LogState replayed) {
        long firstIndex = replayed.nextIndex - entries.size();
        replayed.apply(record);
        switch (record) {
            case LogRecord.Append(long _, Entry entry) -> entries.add(entry);
            case LogRecord.Truncation(long index) ->
                entries.subList(Math.clamp(index - firstIndex, 0, entries.size()), entries.size())
                        .clear();
            case LogRecord.Reset _ -> entries.clear();
            case LogRecord.Trim(Base base) -> dropUpTo(base, replayed);
            case LogRecord.Start _, LogRecord.Ballot _ -> {}
        }
    }

    private void dropUpTo(Base base, LogState replayed) {
        long kept = replayed.nextIndex - 1 - base.index();
        entries.subList(0, Math.clamp(entries.size() - kept, 0, entries.size())).clear();
    }

    /** Entries that are missing do no harm if the log has been trimmed past them, or can be now. */
    private void closeGap(Base checkpoint) throws UnreadableException {
        long firstIndex = state.nextIndex - entries.size();
        if (firstIndex == state.base.index() + 1) {
            return;
        }
        UnreadableException damage = gap != null
                ? gap
                : new UnreadableException(folder.disk().describe(folder.path()), "its first segments are missing");
        long place = checkpoint.index() - firstIndex;
        if (place < 0 || place >= entries.size() || entries.get((int) place).term() != checkpoint.term()) {
            throw damage;
        }
        LOG.warn("{}, but the checkpoint covers what is lost", damage.getMessage());
        state.base = checkpoint;
        dropUpTo(checkpoint, state);
    }
}
