package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One numbered file of a log. One thread changes it, and any may read it. */
final class LogSegment {
    private static final Pattern PLAIN_NAME = Pattern.compile("log_(inprogress_)?(\\d{1,18})");
    private static final Pattern NAME_IN_SECTORS = Pattern.compile("log_(\\d{12})\\.v2");

    /** Entries are read in order, and no cache reads ahead for direct I/O. A replay must not wait for the disk at each. */
    private static final int READ_AHEAD_BYTES = 128 << 10;

    /** Enough to know a spare by. Direct I/O reads no less. */
    private static final int HEAD_BYTES = 4096;

    final long number;

    /** Whether its records are in {@link Sectors}. A plain file has only the records, and its name says whether it is the last. */
    final boolean isInSectors;

    /** No entry past this one that it holds is still part of the log. */
    volatile long lastIndex = Long.MAX_VALUE;

    /** How many of its records are synced, its first included. */
    volatile int syncedRecords;

    private final Disk disk;
    private final String folder;
    private final Consumer<UnreadableException> onDamage;
    private volatile boolean inProgress;
    private volatile boolean dropped;
    private volatile boolean hasBadSector;
    private volatile @Nullable Window ahead;

    /** A part of the records. Records never change, so one that is sound in here is right. */
    private record Window(int offset, byte[] bytes) {
        boolean holds(int start) {
            int at = start - offset;
            return at >= 0 && at < bytes.length && bytes[at] != 0 && RecordFormat.end(bytes, at) <= bytes.length;
        }

        boolean holdsSound(int start) {
            return holds(start) && RecordFormat.isSound(bytes, start - offset);
        }
    }

    /** @param isUnused whether it is a spare, to which nothing has been written under its present name */
    record Content(byte[] records, SegmentScan scan, boolean isUnused) {
        static final Content OF_SPARE = new Content(new byte[0], SegmentScan.of(new byte[0]), true);
    }

    LogSegment(
            LogFolder folder,
            long number,
            boolean isInSectors,
            boolean inProgress,
            Consumer<UnreadableException> onDamage) {
        disk = folder.disk();
        this.folder = folder.path();
        this.number = number;
        this.isInSectors = isInSectors;
        this.inProgress = inProgress;
        this.onDamage = onDamage;
    }

    static Optional<LogSegment> named(LogFolder folder, String name, Consumer<UnreadableException> onDamage) {
        Matcher inSectors = NAME_IN_SECTORS.matcher(name);
        if (inSectors.matches()) {
            return Optional.of(new LogSegment(folder, Long.parseLong(inSectors.group(1)), true, false, onDamage));
        }
        Matcher plain = PLAIN_NAME.matcher(name);
        return plain.matches()
                ? Optional.of(
                        new LogSegment(folder, Long.parseLong(plain.group(2)), false, plain.group(1) != null, onDamage))
                : Optional.empty();
    }

    static String pathInSectors(String folder, long number) {
        return String.format(Locale.ROOT, "%s/log_%012d.v2", folder, number);
    }

    String path() {
        return path(inProgress);
    }

    /** Nothing more will be written to it. */
    void finish() throws IOException {
        if (inProgress && !isInSectors) {
            disk.rename(path(true), path(false));
        }
        inProgress = false;
    }

    boolean isReusable() {
        return isInSectors && !hasBadSector;
    }

    /** From now on nothing needs it, and its file may go. */
    void drop() {
        dropped = true;
    }

    /**
     * Of a segment that nobody writes.
     *
     * @param followsSpare whether the file with the number before is unused. Then {@link SpareFiles so is this}, unless its head shows
     *     that the disk has lost that whole file.
     */
    Content readAll(boolean followsSpare) throws IOException {
        // Until a read has succeeded.
        hasBadSector = true;
        if (isInSectors && followsSpare) {
            Optional<Sectors.Scan> head = scanHead();
            if (head.filter(Sectors.Scan::isUsed).isEmpty()) {
                hasBadSector = head.filter(Sectors.Scan::isReusable).isEmpty();
                return Content.OF_SPARE;
            }
        }
        try {
            return contentOf(read(0, Integer.MAX_VALUE));
        } catch (UnreadableException e) {
            if (isInSectors
                    && scanHead()
                            .filter(head -> !head.isUsed() && head.isReusable())
                            .isPresent()) {
                return Content.OF_SPARE;
            }
            throw e;
        }
    }

    /** Nothing if it can't be read. */
    private Optional<Sectors.Scan> scanHead() throws IOException {
        try {
            return Optional.of(Sectors.scan(read(0, HEAD_BYTES), number));
        } catch (UnreadableException _) {
            return Optional.empty();
        }
    }

    private Content contentOf(byte[] file) {
        if (!isInSectors) {
            return new Content(file, SegmentScan.of(file), false);
        }
        Sectors.Scan sectors = Sectors.scan(file, number);
        hasBadSector = !sectors.isReusable();
        byte[] records = Arrays.copyOf(Sectors.strip(file, number, 0), sectors.recordBytes());
        SegmentScan scan = SegmentScan.of(records);
        return new Content(
                records,
                sectors.isDamaged() ? new SegmentScan(scan.starts(), SegmentScan.Tail.DAMAGED) : scan,
                !sectors.isUsed());
    }

    /** Fails unless all that was synced is still sound. Gives how many bytes it read. */
    int verify() throws IOException {
        boolean mayChange = inProgress;
        int expected = syncedRecords;
        if (expected == 0 && !mayChange) {
            // The start did without this file. Failing the log for it would only repeat that start.
            return 0;
        }
        try {
            byte[] file = read(0, Integer.MAX_VALUE);
            byte[] records = isInSectors ? Sectors.strip(file, number, 0) : file;
            List<Integer> starts = SegmentScan.of(records).starts();
            if (starts.size() < expected) {
                throw damaged("a record fails its checksum");
            }
            if (isInSectors
                    && expected > 0
                    && Sectors.scan(file, number).recordBytes() < RecordFormat.end(records, starts.get(expected - 1))) {
                throw damaged("a sector fails its checksum");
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
            window = readWindow(start, Math.max(recordBytes, READ_AHEAD_BYTES));
            if (!window.holdsSound(start)) {
                throw damaged("the record at byte " + start + " fails its checksum");
            }
        }
        ahead = window.holds(start + recordBytes) ? window : null;
        return window;
    }

    private Window readWindow(int start, int maxLength) throws IOException {
        if (!isInSectors) {
            return new Window(start, read(start, maxLength));
        }
        int place = start / Sectors.RECORD_BYTES;
        byte[] sectors = read(
                (long) place * Disk.SECTOR_BYTES, (int) Sectors.fileBytes(start % Sectors.RECORD_BYTES + maxLength));
        return new Window(place * Sectors.RECORD_BYTES, Sectors.strip(sectors, number, place));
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
        return isInSectors
                ? pathInSectors(folder, number)
                : folder + (unfinished ? "/log_inprogress_" : "/log_") + number;
    }
}
