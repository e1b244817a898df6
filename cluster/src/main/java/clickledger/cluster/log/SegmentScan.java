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

        /** How many of a record's last bytes bear on {@link #accountsForItsZeros}. */
        default int tailBytes() {
            return 0;
        }

        /** Whether a record that ends within the file shows that it was written with all the sectors of zeros that it has. */
        default boolean accountsForItsZeros(byte[] file, int start) {
            return false;
        }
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
                long end = framing.end(file, start);
                boolean unfinished =
                        (end > file.length || (hasGap(file, start, end) && !framing.accountsForItsZeros(file, start)))
                                && !hasFlippedFrame(file, start, framing);
                return new SegmentScan(starts, unfinished ? Tail.UNFINISHED : Tail.DAMAGED);
            }
            starts.add(start);
        }
        return new SegmentScan(starts, Tail.CLEAN);
    }

    /** Where the first record that is not sound begins, in a file of {@link RecordFormat}. */
    int soundBytes(byte[] file) {
        return starts.isEmpty() ? 0 : (int) RecordFormat.end(file, starts.getLast());
    }

    /** A wrong length can make a whole record seem to run on into the zeros, and a wrong tail can disown its own. Undoing the flip shows it. */
    private static boolean hasFlippedFrame(byte[] file, int start, Framing framing) {
        byte[] trial = Arrays.copyOfRange(file, start, file.length);
        long end = framing.end(trial, 0);
        return hasFlipIn(trial, 0, Math.min(framing.headBytes(), trial.length), framing)
                || (end <= trial.length && hasFlipIn(trial, (int) end - framing.tailBytes(), (int) end, framing));
    }

    private static boolean hasFlipIn(byte[] trial, int from, int to, Framing framing) {
        for (int at = from; at < to; at++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                trial[at] ^= (byte) (1 << bit);
                if (framing.isSound(trial, 0)) {
                    return true;
                }
                trial[at] ^= (byte) (1 << bit);
            }
        }
        return false;
    }

    private static boolean hasGap(byte[] file, int start, long end) {
        for (int from = start; from < end; ) {
            int to = Math.min(file.length, (from / Disk.SECTOR_BYTES + 1) * Disk.SECTOR_BYTES);
            if (isZeros(file, from, to)) {
                return true;
            }
            from = to;
        }
        return false;
    }

    static boolean isZeros(byte[] file, int from, int to) {
        for (int at = from; at < to; at++) {
            if (file[at] != 0) {
                return false;
            }
        }
        return true;
    }
}
