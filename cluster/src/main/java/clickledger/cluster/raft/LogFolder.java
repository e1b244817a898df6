package clickledger.cluster.raft;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder of one member's vote and log, laid out as Ratis would, and what a crash or damage may have done to it. */
public final class LogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);

    private final Path root;
    private final Path current;

    /** What the folder holds. All its segments are closed. */
    public static final class Contents {
        private final long firstIndex;
        final List<Slot> slots;
        private final long ballot;

        private Contents(long ballot, long firstIndex, List<Slot> slots) {
            this.ballot = ballot;
            this.firstIndex = firstIndex;
            this.slots = slots;
        }

        public long ballot() {
            return ballot;
        }

        /** The first entry that it can replay. */
        public long firstIndex() {
            return firstIndex;
        }

        /** The last entry that it holds, in the log or in the checkpoint. */
        public long lastIndex() {
            return firstIndex + slots.size() - 1;
        }
    }

    public LogFolder(Path root, ShardId shard) {
        this.root = root;
        current = root.resolve(RaftMember.groupOf(shard).getUuid().toString()).resolve("current");
    }

    Path root() {
        return root;
    }

    /**
     * Verifies every entry, cuts off an unfinished write, and fits the log to the checkpoint. The caller must then
     * compare the result with the marks, which alone can tell whether what was cut off had been acknowledged.
     *
     * @throws DamagedFileException if the vote, or an entry that the checkpoint doesn't cover, is damaged
     */
    public Contents recover(@Nullable LogBase base, MarkFile.Slot mark) throws IOException {
        Durable.createDirectories(current);
        long baseIndex = base == null ? -1 : base.index();
        finishRolls();
        List<Segment> segments = segments();
        List<Slot> slots = new ArrayList<>();
        long firstIndex = verify(segments, baseIndex, slots);
        if (firstIndex > baseIndex + 1) {
            throw damaged(current, "the log starts at entry " + firstIndex + ", past its checkpoint");
        }
        long lastIndex = firstIndex + slots.size() - 1;
        long lastTerm = Math.max(slots.isEmpty() ? 0 : slots.getLast().term, base == null ? 0 : base.term());
        if (base != null
                && firstIndex <= baseIndex
                && (lastIndex < baseIndex || slots.get((int) (baseIndex - firstIndex)).term != base.term())) {
            // The checkpoint came from another replica, and what this log has past it was never committed.
            if (lastIndex > baseIndex) {
                mark.lowerIndex(baseIndex);
            }
            delete(segments().reversed());
            firstIndex = baseIndex + 1;
            slots.clear();
        }
        long ballot = recoverVote(lastTerm, mark);
        restoreConfiguration(base);
        return new Contents(ballot, firstIndex, slots);
    }

    /** Whether the log is still sound up to an entry that it has synced. A segment that goes meanwhile counts as sound. */
    public boolean isSound(long syncedIndex, IntConsumer pace) throws IOException {
        for (Segment segment : segments()) {
            pace.accept((int) segment.path().toFile().length());
            try {
                long lastIndex = segment.isOpen() ? syncedIndex : segment.lastIndex();
                if (segment.firstIndex + scan(segment).entries().size() <= lastIndex) {
                    return false;
                }
            } catch (IOException e) {
                if (Files.exists(segment.path())) {
                    throw e;
                }
            }
        }
        return true;
    }

    Segment newSegment(long firstIndex) {
        return new Segment(current, firstIndex);
    }

    VoteFile vote() {
        return new VoteFile(current.resolve("raft-meta"));
    }

    void sync() throws IOException {
        Durable.syncDirectory(current);
    }

    /** A power cut may keep a new segment and lose the renaming that closed the one before. */
    private void finishRolls() throws IOException {
        List<Segment> segments = segments();
        for (int i = 0; i + 1 < segments.size(); i++) {
            Segment segment = segments.get(i);
            long lastIndex = segments.get(i + 1).firstIndex - 1;
            if (segment.isOpen() && lastIndex >= segment.firstIndex) {
                segment.closeAt(lastIndex);
                sync();
            }
        }
    }

    /** Fills in the unbroken run of entries that ends the log, and gives the index of its first. */
    private long verify(List<Segment> segments, long baseIndex, List<Slot> slots) throws IOException {
        long firstIndex = baseIndex + 1;
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            if (slots.isEmpty() || segment.firstIndex != firstIndex + slots.size()) {
                // A gap does no harm if the checkpoint covers it, which the caller checks.
                if (segment.firstIndex <= baseIndex + 1) {
                    delete(segments.subList(0, i));
                }
                firstIndex = segment.firstIndex;
                slots.clear();
            }
            SegmentScan scan = scan(segment);
            if (segment.isOpen() && i == segments.size() - 1 && scan.tail() != SegmentScan.Tail.DAMAGED) {
                cutTail(segment, scan);
                addSlots(segment, scan, slots);
            } else if (!segment.isOpen() && isWhole(segment, scan)) {
                addSlots(segment, scan, slots);
            } else if (!segment.isOpen() && segment.lastIndex() <= baseIndex) {
                LOG.warn("{} is damaged, but the checkpoint covers it", segment.path());
                delete(segments.subList(0, i + 1));
                firstIndex = baseIndex + 1;
                slots.clear();
            } else {
                throw damaged(
                        segment.path(),
                        "entry " + (segment.firstIndex + scan.entries().size()) + " is unreadable");
            }
        }
        return firstIndex;
    }

    private static void addSlots(Segment closed, SegmentScan scan, List<Slot> slots) throws IOException {
        for (SegmentScan.Found found : scan.entries()) {
            if (found.entry().getIndex() <= closed.lastIndex()) {
                slots.add(Slot.stored(found.entry(), new Slot.Place(closed, found.start(), found.end())));
            }
        }
    }

    private static SegmentScan scan(Segment segment) throws IOException {
        return SegmentScan.of(segment.readAll(), segment.firstIndex);
    }

    private static boolean isWhole(Segment closed, SegmentScan scan) {
        return closed.firstIndex + scan.entries().size() > closed.lastIndex();
    }

    /** Also syncs and closes it: a killed process may have written entries that it never synced, and they will count. */
    private void cutTail(Segment open, SegmentScan scan) throws IOException {
        if (scan.tail() == SegmentScan.Tail.UNFINISHED) {
            LOG.info("dropping an unfinished write at byte {} of {}", scan.soundBytes(), open.path());
        }
        if (scan.entries().isEmpty()) {
            Files.delete(open.path());
            return;
        }
        try (RandomAccessFile file = new RandomAccessFile(open.path().toFile(), "rw")) {
            file.setLength(scan.soundBytes());
            file.getFD().sync();
        }
        open.closeAt(open.firstIndex + scan.entries().size() - 1);
        sync();
    }

    /** Ballots are synced to the mark before they are sent, so the mark can stand in for an unreadable vote file. */
    private long recoverVote(long lastTerm, MarkFile.Slot mark) throws IOException {
        VoteFile vote = vote();
        OptionalLong stored = vote.read();
        if (stored.isPresent()) {
            // A copied checkpoint may be of a later term than any that this member has heard of.
            if (stored.getAsLong() / 2 < lastTerm) {
                vote.abstain(lastTerm);
            }
            return stored.getAsLong();
        }
        if (mark.get().isEmpty() && (vote.exists() || !segments().isEmpty())) {
            throw damaged(vote.path(), "it is missing or unreadable");
        }
        return vote.abstain(Math.max(lastTerm, mark.get().map(Mark::ballot).orElse(0L) / 2));
    }

    /** Ratis's own copy of the voters has no checksum, and it ignores one that it cannot read. */
    private void restoreConfiguration(@Nullable LogBase base) throws IOException {
        Path configuration = current.resolve("raft-meta.conf");
        if (base == null) {
            Files.deleteIfExists(configuration);
            sync();
        } else {
            Durable.replace(configuration, base.configuration());
        }
    }

    private void delete(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            if (Files.deleteIfExists(segment.path())) {
                sync();
            }
        }
    }

    private List<Segment> segments() throws IOException {
        return Segment.allIn(current);
    }

    private static DamagedFileException damaged(Path file, String problem) {
        return new DamagedFileException(file.toString(), problem);
    }
}
