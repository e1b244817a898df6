package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.cluster.log.SegmentScan;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A file of 0.2.0's logs, in Ratis's format: a header, and records of a varint length, an entry and a CRC-32C.
 *
 * @param lastIndex {@link #OPEN} for the last. A closed one may go on with entries that were dropped.
 */
record OldSegment(String path, long firstIndex, long lastIndex) {
    static final long OPEN = Long.MAX_VALUE;

    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

    private static final SegmentScan.Framing FRAMING = new SegmentScan.Framing() {
        private static final int MAX_LENGTH_BYTES = 4;

        @Override
        public int headBytes() {
            return MAX_LENGTH_BYTES;
        }

        @Override
        public long end(byte[] file, int start) {
            for (int at = start; at < start + MAX_LENGTH_BYTES; at++) {
                if (at == file.length) {
                    return file.length + 1L;
                }
                if (file[at] >= 0) {
                    return at + 1 + Proto.varint(ByteBuffer.wrap(file).position(start)) + Integer.BYTES;
                }
            }
            return (long) start + MAX_LENGTH_BYTES + Integer.BYTES;
        }

        @Override
        public boolean isSound(byte[] file, int start) {
            long end = end(file, start);
            if (end > file.length) {
                return false;
            }
            CRC32C crc = new CRC32C();
            crc.update(file, start, (int) end - Integer.BYTES - start);
            return (int) crc.getValue() == ByteBuffer.wrap(file).getInt((int) end - Integer.BYTES);
        }
    };

    /** The oldest first. */
    static List<OldSegment> allIn(Disk disk, String folder) throws IOException {
        List<OldSegment> segments = new ArrayList<>();
        for (String name : disk.list(folder)) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches()) {
                boolean open = parts.group(1) != null;
                segments.add(new OldSegment(
                        folder + "/" + name,
                        Long.parseLong(parts.group(open ? 1 : 2)),
                        open ? OPEN : Long.parseLong(parts.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(OldSegment::firstIndex));
        // A power cut may keep a new segment and lose the renaming that closed the one before.
        for (int i = 0; i + 1 < segments.size(); i++) {
            OldSegment segment = segments.get(i);
            if (segment.lastIndex() == OPEN) {
                segments.set(
                        i,
                        new OldSegment(
                                segment.path(),
                                segment.firstIndex(),
                                segments.get(i + 1).firstIndex() - 1));
            }
        }
        return segments;
    }

    /** All its entries, but for an unfinished write at the end of an open one. */
    List<OldEntry> read(Disk disk) throws IOException {
        byte[] file = disk.readUncached(path, 0, Integer.MAX_VALUE);
        List<OldEntry> entries = new ArrayList<>();
        boolean damaged;
        if (file.length >= HEADER.length && Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            SegmentScan scan = SegmentScan.of(file, HEADER.length, FRAMING);
            damaged = scan.tail() == SegmentScan.Tail.DAMAGED;
            for (int start : scan.starts()) {
                ByteBuffer record = ByteBuffer.wrap(file).position(start);
                int sizeBytes = (int) Proto.varint(record);
                OldEntry entry = new OldEntry(record.slice(record.position(), sizeBytes));
                if (entry.index() != firstIndex + entries.size() || entry.index() > lastIndex) {
                    damaged = true;
                    break;
                }
                entries.add(entry);
            }
        } else {
            damaged = file.length >= HEADER.length
                    && !Arrays.equals(Arrays.copyOf(file, Disk.SECTOR_BYTES), new byte[Disk.SECTOR_BYTES]);
        }
        if (lastIndex == OPEN ? damaged : firstIndex + entries.size() <= lastIndex) {
            throw new UnreadableException(
                    disk.describe(path), "entry " + (firstIndex + entries.size()) + " is unreadable");
        }
        return entries;
    }
}
