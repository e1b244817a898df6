package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One numbered file of a log. Its name says whether it is the last. One thread changes it, and any may read it. */
final class Segment {
    private static final Pattern NAME = Pattern.compile("log_(inprogress_)?(\\d{1,18})");
    /** Entries are read in order, and no cache reads ahead for direct I/O. A replay must not wait for the disk at each. */
    private static final int READ_AHEAD_BYTES = 128 << 10;

    final long number;

    /** No entry past this one that it holds is still part of the log. */
    volatile long lastIndex = Long.MAX_VALUE;

    /** How many of its records are synced, its first included. */
    volatile int syncedRecords;

    private final Disk disk;
    private final String folder;
    private final Consumer<UnreadableException> onDamage;
    private volatile boolean inProgress;
    private volatile boolean dropped;
    private volatile @Nullable Window ahead;

    /** A part of the file. Records never change, so one that is sound in here is right. */
    private record Window(int offset, byte[] bytes) {
        boolean holds(int start) {
            int at = start - offset;
            return at >= 0 && at < bytes.length && bytes[at] != 0 && RecordFormat.end(bytes, at) <= bytes.length;
        }

        boolean holdsSound(int start) {
            return holds(start) && RecordFormat.isSound(bytes, start - offset);
        }
    }

    Segment(Disk disk, String folder, long number, boolean inProgress, Consumer<UnreadableException> onDamage) {
        this.disk = disk;
        this.folder = folder;
        this.number = number;
        this.inProgress = inProgress;
        this.onDamage = onDamage;
    }

    static Optional<Segment> named(Disk disk, String folder, String name, Consumer<UnreadableException> onDamage) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(
                        new Segment(disk, folder, Long.parseLong(parts.group(2)), parts.group(1) != null, onDamage))
                : Optional.empty();
    }

    String path() {
        return path(inProgress);
    }

    void finish() throws IOException {
        if (inProgress) {
            disk.rename(path(true), path(false));
            inProgress = false;
        }
    }

    /** From now on nothing needs it, and its file may go. */
    void drop() {
        dropped = true;
    }

    byte[] readAll() throws IOException {
        return read(0, Integer.MAX_VALUE);
    }

    /** Fails unless all that was synced is still sound. Gives how many bytes it read. */
    int verify() throws IOException {
        int expected = syncedRecords;
        try {
            byte[] file = readAll();
            if (SegmentScan.of(file).starts().size() < expected) {
                throw damaged("a record fails its checksum");
            }
            return file.length;
        } catch (IOException e) {
            if (dropped) {
                return 0;
            }
            throw e;
        }
    }

    /** Where the payload of the command that begins at {@code start} can be read again. */
    LogPayload.Place place(int start, int payloadBytes) {
        int payloadEnd = RecordFormat.PAYLOAD_OFFSET + payloadBytes;
        return () -> {
            try {
                Window window = windowOn(start, payloadEnd + RecordFormat.TAIL_BYTES);
                int at = start - window.offset();
                return Arrays.copyOfRange(window.bytes(), at + RecordFormat.PAYLOAD_OFFSET, at + payloadEnd);
            } catch (UnreadableException e) {
                if (dropped) {
                    throw new IOException("the entry has left the log", e);
                }
                onDamage.accept(e);
                throw e;
            }
        };
    }

    UnreadableException damaged(String problem) {
        return new UnreadableException(disk.describe(path()), problem);
    }

    /** Bytes that hold the record, checked. They are kept for as long as they hold the next one too. */
    private Window windowOn(int start, int recordBytes) throws IOException {
        Window window = ahead;
        if (window == null || !window.holdsSound(start)) {
            window = new Window(start, read(start, Math.max(recordBytes, READ_AHEAD_BYTES)));
            if (!window.holdsSound(start)) {
                throw damaged("the record at byte " + start + " fails its checksum");
            }
        }
        ahead = window.holds(start + recordBytes) ? window : null;
        return window;
    }

    private byte[] read(long offset, int maxLength) throws IOException {
        // It may be renamed at any moment, but only once.
        for (boolean unfinished = inProgress; ; unfinished = false) {
            try {
                return disk.readUncached(path(unfinished), offset, maxLength);
            } catch (NoSuchFileException _) {
                if (!unfinished) {
                    throw damaged("it is missing");
                }
            }
        }
    }

    private String path(boolean unfinished) {
        return folder + (unfinished ? "/log_inprogress_" : "/log_") + number;
    }
}
