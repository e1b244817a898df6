package clickledger.cluster.raft;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * The readable part of a log segment. The format is Ratis's: a header, then records of a length, an entry and a CRC-32C,
 * then perhaps zeros.
 *
 * @param soundBytes where the sound entries end
 */
record SegmentScan(List<Found> entries, int soundBytes, Tail tail) {
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int SECTOR_BYTES = 512;
    private static final int MAX_LENGTH_BYTES = 4;

    /** What follows the sound entries. */
    enum Tail {
        CLEAN,

        /** A record with a part that never reached the disk: the file ends within it, or a sector is still zeros. */
        UNFINISHED,

        /** A record that was written whole and is wrong now. */
        DAMAGED
    }

    /** @param entry shares the bytes that were scanned */
    record Found(LogEntryProto entry, int start, int end) {}

    static void writeHeader(OutputStream out) throws IOException {
        out.write(HEADER);
    }

    static void write(LogEntryProto entry, OutputStream out) throws IOException {
        CheckedOutputStream checked = new CheckedOutputStream(out, new CRC32C());
        // A small buffer, which the entry's data then goes round.
        CodedOutputStream record = CodedOutputStream.newInstance(checked, 128);
        record.writeMessageNoTag(entry);
        record.flush();
        int crc = (int) checked.getChecksum().getValue();
        out.write(ByteBuffer.allocate(Integer.BYTES).putInt(crc).array());
    }

    static SegmentScan of(byte[] file, long firstIndex) {
        List<Found> entries = new ArrayList<>();
        if (file.length < HEADER.length || !Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            return new SegmentScan(entries, 0, hasGap(file, 0, HEADER.length) ? Tail.UNFINISHED : Tail.DAMAGED);
        }
        int start = HEADER.length;
        while (!isZeros(file, start, file.length)) {
            int end = recordEnd(file, start);
            if (!isSound(file, start, end)) {
                boolean unfinished = hasGap(file, start, end) && !hasFlippedLength(file, start);
                return new SegmentScan(entries, start, unfinished ? Tail.UNFINISHED : Tail.DAMAGED);
            }
            LogEntryProto entry = parse(file, start);
            if (entry == null || entry.getIndex() != firstIndex + entries.size()) {
                return new SegmentScan(entries, start, Tail.DAMAGED);
            }
            entries.add(new Found(entry, start, end));
            start = end;
        }
        return new SegmentScan(entries, start, Tail.CLEAN);
    }

    /** The record in a part of a segment, or null if it is not sound. */
    static @Nullable LogEntryProto entry(byte[] part, int start, int end) {
        return isSound(part, start, end) ? parse(part, start) : null;
    }

    /** Where the record says that it ends, which may be past the file's end. */
    private static int recordEnd(byte[] file, int start) {
        int length = 0;
        for (int i = 0; i < MAX_LENGTH_BYTES; i++) {
            if (start + i == file.length) {
                return file.length + 1;
            }
            length |= (file[start + i] & 0x7F) << (7 * i);
            if (file[start + i] >= 0) {
                return start + i + 1 + length + Integer.BYTES;
            }
        }
        return start + MAX_LENGTH_BYTES + Integer.BYTES;
    }

    private static boolean isSound(byte[] file, int start, int end) {
        if (end > file.length) {
            return false;
        }
        CRC32C crc = new CRC32C();
        crc.update(file, start, end - Integer.BYTES - start);
        return (int) crc.getValue() == ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
    }

    /** A wrong length can make a whole record seem to run on into the zeros. Undoing the flip shows it. */
    private static boolean hasFlippedLength(byte[] file, int start) {
        byte[] trial = Arrays.copyOfRange(file, start, file.length);
        for (int bit = 0; bit < Byte.SIZE * Math.min(MAX_LENGTH_BYTES, trial.length); bit++) {
            byte mask = (byte) (1 << (bit % Byte.SIZE));
            trial[bit / Byte.SIZE] ^= mask;
            if (isSound(trial, 0, recordEnd(trial, 0))) {
                return true;
            }
            trial[bit / Byte.SIZE] ^= mask;
        }
        return false;
    }

    private static @Nullable LogEntryProto parse(byte[] file, int start) {
        CodedInputStream record = UnsafeByteOperations.unsafeWrap(file, start, file.length - start)
                .newCodedInput();
        record.enableAliasing(true);
        try {
            record.pushLimit(record.readRawVarint32());
            return LogEntryProto.parseFrom(record);
        } catch (IOException _) {
            return null;
        }
    }

    private static boolean hasGap(byte[] file, int start, int end) {
        for (int from = start; from < end && end <= file.length; ) {
            int to = Math.min(file.length, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (isZeros(file, from, to)) {
                return true;
            }
            from = to;
        }
        return end > file.length;
    }

    private static boolean isZeros(byte[] file, int from, int to) {
        for (int at = from; at < to; at++) {
            if (file[at] != 0) {
                return false;
            }
        }
        return true;
    }
}
