package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import java.util.Optional;

/**
 * The only set bit of a sector, which a record has lost. Rot and a torn write leave the same bytes then, but it need not be known
 * which it was: with the bit back, the record is as it was written.
 */
record LoneBit(int offset, byte value) {
    /** CRC-32C's, with its bits in the order in which they are processed. */
    private static final int POLYNOMIAL = 0x82F63B78;

    /** The bit that makes the record at {@code start} sound, if there is one. It changes nothing. */
    static Optional<LoneBit> lostBy(byte[] file, int start) {
        if (!RecordFormat.lacksOneSector(file, start)) {
            return Optional.empty();
        }
        // A checksum is linear, so what a flip does to it depends only on how many bits follow.
        int error = RecordFormat.checksumError(file, start);
        int effect = 1;
        for (int at = RecordFormat.checksumOffset(file, start) - 1; at >= start; at--) {
            for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
                effect = (effect >>> 1) ^ (-(effect & 1) & POLYNOMIAL);
                if (effect == error) {
                    return isInZeroSector(file, at)
                            ? Optional.of(new LoneBit(at, (byte) (1 << bit)))
                            : Optional.empty();
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isInZeroSector(byte[] file, int at) {
        int from = at - at % Disk.SECTOR_BYTES;
        return SegmentScan.isZeros(file, from, Math.min(file.length, from + Disk.SECTOR_BYTES));
    }
}
