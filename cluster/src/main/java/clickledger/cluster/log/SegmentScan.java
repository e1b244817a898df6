package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The readable part of a log's file: records, and then perhaps zeros.
 *
 * @param starts where each sound record begins, up to the first that is not
 */
public record SegmentScan(List<Integer> starts, Tail tail) {
    /** How a file's records are delimited and checked. */
    public interface Framing {
        /** How many of a record's first bytes can bear on where it ends. */
        int headBytes();

        /** Where the record says that it ends, which may be past the file's end. */
        long end(byte[] file, int start);

        boolean isSound(byte[] file, int start);
    }

    /** What follows the sound records. */
    public enum Tail {
        CLEAN,

        /** A record with a part that never reached the disk: the file ends within it, or a sector is still zeros. */
        UNFINISHED,

        /** A record that was written whole and is wrong now. */
        DAMAGED
    }

    static SegmentScan of(byte[] file) {
        return of(file, 0, RecordFormat.FRAMING);
    }

    public static SegmentScan of(byte[] file, int firstStart, Framing framing) {
        List<Integer> starts = new ArrayList<>();
        for (int start = firstStart; !isZeros(file, start, file.length); start = (int) framing.end(file, start)) {
            if (!framing.isSound(file, start)) {
                boolean unfinished =
                        hasGap(file, start, framing.end(file, start)) && !hasFlippedHead(file, start, framing);
                return new SegmentScan(starts, unfinished ? Tail.UNFINISHED : Tail.DAMAGED);
            }
            starts.add(start);
        }
        return new SegmentScan(starts, Tail.CLEAN);
    }

    /** A wrong length can make a whole record seem to run on into the zeros. Undoing the flip shows it. */
    private static boolean hasFlippedHead(byte[] file, int start, Framing framing) {
        byte[] trial = Arrays.copyOfRange(file, start, file.length);
        for (int bit = 0; bit < Byte.SIZE * Math.min(framing.headBytes(), trial.length); bit++) {
            byte mask = (byte) (1 << (bit % Byte.SIZE));
            trial[bit / Byte.SIZE] ^= mask;
            if (framing.isSound(trial, 0)) {
                return true;
            }
            trial[bit / Byte.SIZE] ^= mask;
        }
        return false;
    }

    private static boolean hasGap(byte[] file, int start, long end) {
        for (int from = start; from < end && end <= file.length; ) {
            int to = Math.min(file.length, (from / Disk.SECTOR_BYTES + 1) * Disk.SECTOR_BYTES);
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
