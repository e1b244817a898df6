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
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder in which Ratis keeps one member's vote and log. We check it before Ratis opens it, and sync it. */
public final class LogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

    /** What an entry costs in memory while its segment is kept, however small it is. */
    private static final int ENTRY_WEIGHT_BYTES = 1024;

    private final Path root;
    private final Path current;
    private volatile @Nullable Path syncedOpenSegment;

    /**
     * What the folder holds.
     *
     * @param firstIndex the first entry that it can replay
     * @param lastIndex the last entry that it holds, in the log or in the checkpoint
     */
    public record Contents(long ballot, long firstIndex, long lastIndex) {}

    /** @param lastIndex -1 while it is open */
    private record Segment(Path path, long firstIndex, long lastIndex) {
        boolean isOpen() {
            return lastIndex < 0;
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
        List<Long> terms = new ArrayList<>();
        long firstIndex = verify(segments, baseIndex, terms);
        if (firstIndex > baseIndex + 1) {
            throw damaged(current, "the log starts at entry " + firstIndex + ", past its checkpoint");
        }
        long lastIndex = firstIndex + terms.size() - 1;
        if (base != null
                && firstIndex <= baseIndex
                && (lastIndex < baseIndex || terms.get((int) (baseIndex - firstIndex)) != base.term())) {
            // The checkpoint came from another replica, and what this log has past it was never committed.
            if (lastIndex > baseIndex) {
                mark.lowerIndex(baseIndex);
            }
            delete(segments().reversed());
            firstIndex = baseIndex + 1;
            lastIndex = baseIndex;
        }
        long lastTerm = Math.max(terms.isEmpty() ? 0 : terms.getLast(), base == null ? 0 : base.term());
        long ballot = recoverVote(lastTerm, mark);
        restoreConfiguration(base);
        return new Contents(ballot, firstIndex, lastIndex);
    }

    /** Whether the log is still sound up to an entry that it has synced. A segment that goes meanwhile counts as sound. */
    public boolean isSound(long syncedIndex, IntConsumer pace) throws IOException {
        for (Segment segment : segments()) {
            pace.accept((int) segment.path().toFile().length());
            try {
                long lastIndex = segment.isOpen() ? syncedIndex : segment.lastIndex();
                if (segment.firstIndex() + scan(segment).terms().size() <= lastIndex) {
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

    void sync() throws IOException {
        // Ratis interrupts its own threads at elections, which would abort the fsync.
        boolean interrupted = Thread.interrupted();
        try {
            Durable.syncDirectory(current);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Makes the name of a new segment durable, before any entry in it is acknowledged. */
    void syncIfRolled() throws IOException {
        Path known = syncedOpenSegment;
        if (known == null || !Files.exists(known)) {
            Segment open = segments().stream()
                    .filter(Segment::isOpen)
                    .findFirst()
                    .orElseThrow(() -> new IOException("the open segment is gone from " + current));
            sync();
            syncedOpenSegment = open.path();
        }
    }

    /** The last entry that can go if the newest {@code keepBytes} of closed segments stay, or -1. */
    long lastIndexBeyond(long keepBytes) throws IOException {
        long weightBytes = 0;
        for (Segment segment : segments().reversed()) {
            if (!segment.isOpen()) {
                long entries = segment.lastIndex() - segment.firstIndex() + 1;
                weightBytes += segment.path().toFile().length() + entries * ENTRY_WEIGHT_BYTES;
                if (weightBytes > keepBytes) {
                    return segment.lastIndex();
                }
            }
        }
        return -1;
    }

    /** A power cut may keep a new segment and lose the renaming that closed the one before. */
    private void finishRolls() throws IOException {
        List<Segment> segments = segments();
        for (int i = 0; i + 1 < segments.size(); i++) {
            Segment segment = segments.get(i);
            long lastIndex = segments.get(i + 1).firstIndex() - 1;
            if (segment.isOpen() && lastIndex >= segment.firstIndex()) {
                Durable.move(segment.path(), current.resolve("log_" + segment.firstIndex() + "-" + lastIndex));
            }
        }
    }

    /** Fills in the terms of the unbroken run of entries that ends the log, and gives the index of its first. */
    private long verify(List<Segment> segments, long baseIndex, List<Long> terms) throws IOException {
        long firstIndex = baseIndex + 1;
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            if (terms.isEmpty() || segment.firstIndex() != firstIndex + terms.size()) {
                // A gap does no harm if the checkpoint covers it, which the caller checks.
                if (segment.firstIndex() <= baseIndex + 1) {
                    delete(segments.subList(0, i));
                }
                firstIndex = segment.firstIndex();
                terms.clear();
            }
            SegmentScan scan = scan(segment);
            if (segment.isOpen() && i == segments.size() - 1 && scan.tail() != SegmentScan.Tail.DAMAGED) {
                cutTail(segment, scan);
                terms.addAll(scan.terms());
            } else if (!segment.isOpen() && isWhole(segment, scan)) {
                terms.addAll(scan.terms().subList(0, (int) (segment.lastIndex() - segment.firstIndex() + 1)));
            } else if (!segment.isOpen() && segment.lastIndex() <= baseIndex) {
                LOG.warn("{} is damaged, but the checkpoint covers it", segment.path());
                delete(segments.subList(0, i + 1));
                firstIndex = baseIndex + 1;
                terms.clear();
            } else {
                throw damaged(
                        segment.path(),
                        "entry " + (segment.firstIndex() + scan.terms().size()) + " is unreadable");
            }
        }
        return firstIndex;
    }

    private static SegmentScan scan(Segment segment) throws IOException {
        return SegmentScan.of(Files.readAllBytes(segment.path()), segment.firstIndex());
    }

    private static boolean isWhole(Segment closed, SegmentScan scan) {
        return closed.firstIndex() + scan.terms().size() > closed.lastIndex();
    }

    /** Also syncs: a killed process may have written entries that it never synced, and Ratis will count them. */
    private static void cutTail(Segment open, SegmentScan scan) throws IOException {
        if (scan.tail() == SegmentScan.Tail.UNFINISHED) {
            LOG.info("dropping an unfinished write at byte {} of {}", scan.soundBytes(), open.path());
        }
        if (scan.terms().isEmpty()) {
            Files.delete(open.path());
            return;
        }
        try (RandomAccessFile file = new RandomAccessFile(open.path().toFile(), "rw")) {
            file.setLength(scan.soundBytes());
            file.getFD().sync();
        }
    }

    /** Ballots are synced to the mark before they are sent, so the mark can stand in for an unreadable vote file. */
    private long recoverVote(long lastTerm, MarkFile.Slot mark) throws IOException {
        VoteFile vote = new VoteFile(current.resolve("raft-meta"));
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
        List<Segment> segments = new ArrayList<>();
        try (Stream<Path> files = Files.list(current)) {
            files.forEach(path -> {
                Matcher name = SEGMENT_NAME.matcher(path.getFileName().toString());
                if (name.matches()) {
                    segments.add(
                            name.group(1) != null
                                    ? new Segment(path, Long.parseLong(name.group(1)), -1)
                                    : new Segment(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
                }
            });
        }
        segments.sort(Comparator.comparingLong(Segment::firstIndex));
        return segments;
    }

    private static DamagedFileException damaged(Path file, String problem) {
        return new DamagedFileException(file.toString(), problem);
    }
}
