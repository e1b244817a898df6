package clickledger.cluster.raft;

import clickledger.storage.disk.DirectFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One file of a log, named for its first entry and, once it is closed, for its last. Safe for any thread. */
final class Segment {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final long OPEN = -1;

    final long firstIndex;

    private final Path folder;
    private volatile long lastIndex;
    private boolean deleted;

    /** An open segment, whose file may not exist yet. */
    Segment(Path folder, long firstIndex) {
        this(folder, firstIndex, OPEN);
    }

    private Segment(Path folder, long firstIndex, long lastIndex) {
        this.folder = folder;
        this.firstIndex = firstIndex;
        this.lastIndex = lastIndex;
    }

    /** The oldest first. */
    static List<Segment> allIn(Path folder) throws IOException {
        List<Segment> segments = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            files.forEach(path -> {
                Matcher name = NAME.matcher(path.getFileName().toString());
                if (name.matches()) {
                    segments.add(
                            name.group(1) != null
                                    ? new Segment(folder, Long.parseLong(name.group(1)))
                                    : new Segment(
                                            folder, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
                }
            });
        }
        segments.sort(Comparator.comparingLong(segment -> segment.firstIndex));
        return segments;
    }

    boolean isOpen() {
        return lastIndex == OPEN;
    }

    /** Of a closed segment. Its file may go on with entries that were dropped, and which count for nothing. */
    long lastIndex() {
        return lastIndex;
    }

    Path path() {
        return pathEndingAt(lastIndex);
    }

    /** The new name is durable once the folder is synced. */
    synchronized void closeAt(long index) throws IOException {
        Files.move(path(), pathEndingAt(index), StandardCopyOption.ATOMIC_MOVE);
        lastIndex = index;
    }

    synchronized void delete() throws IOException {
        if (!deleted) {
            Files.deleteIfExists(path());
            deleted = true;
        }
    }

    byte[] readAll() throws IOException {
        try (FileChannel file = open()) {
            return DirectFile.read(file, DirectFile.blockBytes(folder), 0, Math.toIntExact(file.size()));
        }
    }

    byte[] read(int offset, int length) throws IOException {
        try (FileChannel file = open()) {
            return DirectFile.read(file, DirectFile.blockBytes(folder), offset, length);
        }
    }

    private synchronized FileChannel open() throws IOException {
        return DirectFile.openToRead(path());
    }

    private Path pathEndingAt(long index) {
        return folder.resolve(index == OPEN ? "log_inprogress_" + firstIndex : "log_" + firstIndex + "-" + index);
    }
}
