package clickledger.cluster.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The readable part of one of Ratis's log segments: a header, then records of a length, an entry and a CRC-32C, then
 * the zeros with which Ratis fills a file ahead of its writes.
 *
 * @param terms the term of each sound entry
 * @param soundBytes where the sound entries end
 */
record SegmentScan(List<Long> terms, int soundBytes, Tail tail) {
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int SECTOR_BYTES = 512;

    /** What follows the sound entries. */
    enum Tail {
        CLEAN,

        /** A record with a part that never reached the disk: the file ends within it, or a sector is still zeros. */
        UNFINISHED,

        /** A record that was written whole and is wrong now. */
        DAMAGED
    }

    static SegmentScan of(byte[] file, long firstIndex) {
        List<Long> terms = new ArrayList<>();
        if (file.length < HEADER.length || !Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            return new SegmentScan(terms, 0, tailAt(file, 0, HEADER.length));
        }
        int start = HEADER.length;
        while (!isZeros(file, start, file.length)) {
            CodedInputStream record = CodedInputStream.newInstance(file, start, file.length - start);
            long end = start + 1L;
            try {
                int length = record.readRawVarint32();
                int body = start + record.getTotalBytesRead();
                end = length > 0 && length <= RatisSettings.MAX_RECORD_BYTES
                        ? (long) body + length + Integer.BYTES
                        : end;
                if (end < body + Integer.BYTES || end > file.length || !checks(file, start, (int) end)) {
                    return new SegmentScan(terms, start, tailAt(file, start, end));
                }
                LogEntryProto entry = LogEntryProto.parser().parseFrom(file, body, length);
                if (entry.getIndex() != firstIndex + terms.size()) {
                    return new SegmentScan(terms, start, Tail.DAMAGED);
                }
                terms.add(entry.getTerm());
                start = (int) end;
            } catch (IOException _) {
                return new SegmentScan(
                        terms,
                        start,
                        record.getTotalBytesRead() == file.length - start ? Tail.UNFINISHED : Tail.DAMAGED);
            }
        }
        return new SegmentScan(terms, start, Tail.CLEAN);
    }

    private static boolean checks(byte[] file, int start, int end) {
        CRC32C crc = new CRC32C();
        crc.update(file, start, end - Integer.BYTES - start);
        return (int) crc.getValue() == ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
    }

    private static Tail tailAt(byte[] file, int start, long end) {
        if (end > file.length) {
            return Tail.UNFINISHED;
        }
        for (int from = start; from < end; ) {
            int to = Math.min(file.length, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (isZeros(file, from, to)) {
                return Tail.UNFINISHED;
            }
            from = to;
        }
        return Tail.DAMAGED;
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
