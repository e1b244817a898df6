package clickledger.cluster.log;

import static clickledger.cluster.machine.Disk.SECTOR_BYTES;

import clickledger.cluster.machine.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * How a file that may be recycled holds its records. A power cut keeps or loses each sector whole, so each ends in a trailer that
 * tells by itself whether the sector is new, old or damaged:
 *
 * <ul>
 *   <li>the file's generation, which is its number, and the sector's place in it;
 *   <li>how many bytes of records it has. The records end in the first sector that is not full;
 *   <li>how many bytes of records were synced before it was written. Records that end sooner have lost a write;
 *   <li>a CRC-32C of the whole sector.
 * </ul>
 */
final class Sectors {
    /** What a full sector holds. */
    static final int RECORD_BYTES = SECTOR_BYTES - 16;

    private static final int GENERATION = RECORD_BYTES;
    private static final int PLACE = GENERATION + Integer.BYTES;
    private static final int USED = PLACE + Short.BYTES;
    private static final int SYNCED = USED + Short.BYTES;
    private static final int CHECKSUM = SYNCED + Integer.BYTES;

    /**
     * What a whole file holds.
     *
     * @param recordBytes how many bytes of records it has without a break
     * @param isDamaged whether they end where no power cut can end them
     * @param isUsed whether any sector is of this generation
     * @param isReusable whether each sector is sound or zeros, so that a later generation can't take one for its own damage
     */
    record Scan(int recordBytes, boolean isDamaged, boolean isUsed, boolean isReusable) {}

    private enum Kind {
        OWN,
        OLD,
        DAMAGED
    }

    private Sectors() {}

    /** How long a file with so many bytes of records is. */
    static long fileBytes(long recordBytes) {
        return (recordBytes / RECORD_BYTES + 1) * SECTOR_BYTES;
    }

    static Scan scan(byte[] file, long generation) {
        ByteBuffer fields = ByteBuffer.wrap(file);
        int recordBytes = 0;
        int syncedBytes = 0;
        boolean ended = false;
        boolean damaged = false;
        boolean used = false;
        boolean reusable = file.length % SECTOR_BYTES == 0;
        for (int at = 0; at + SECTOR_BYTES <= file.length; at += SECTOR_BYTES) {
            Kind kind = kindOf(file, fields, at, generation);
            int usedBytes = kind == Kind.OWN ? fields.getShort(at + USED) : 0;
            if (kind == Kind.OWN) {
                used = true;
                syncedBytes = Math.max(syncedBytes, fields.getInt(at + SYNCED));
            }
            reusable &= kind != Kind.DAMAGED;
            if (!ended) {
                recordBytes += usedBytes;
                ended = usedBytes < RECORD_BYTES;
                damaged = kind == Kind.DAMAGED;
            }
        }
        return new Scan(recordBytes, damaged || syncedBytes > recordBytes, used, reusable);
    }

    /**
     * The bytes before each trailer, up to the first sector of another generation or place. The caller checks the records, and
     * this checks no sector: the writer may be replacing the last one, and then only the bytes that stay can be relied on.
     *
     * @param firstPlace which sector of its file the first is
     */
    static byte[] strip(byte[] sectors, long generation, int firstPlace) {
        ByteBuffer fields = ByteBuffer.wrap(sectors);
        int count = 0;
        while (count < sectors.length / SECTOR_BYTES
                && isOf(generation, fields, count * SECTOR_BYTES)
                && isAt(firstPlace + count, fields, count * SECTOR_BYTES)) {
            count++;
        }
        byte[] records = new byte[count * RECORD_BYTES];
        for (int i = 0; i < count; i++) {
            System.arraycopy(sectors, i * SECTOR_BYTES, records, i * RECORD_BYTES, RECORD_BYTES);
        }
        return records;
    }

    private static Kind kindOf(byte[] file, ByteBuffer fields, int at, long generation) {
        if (fields.getInt(at + CHECKSUM) != checksum(file, at) || !isAt(at / SECTOR_BYTES, fields, at)) {
            return SegmentScan.isZeros(file, at, at + SECTOR_BYTES) ? Kind.OLD : Kind.DAMAGED;
        }
        return isOf(generation, fields, at) ? Kind.OWN : Kind.OLD;
    }

    private static boolean isOf(long generation, ByteBuffer sectors, int at) {
        return sectors.getInt(at + GENERATION) == (int) generation;
    }

    private static boolean isAt(int place, ByteBuffer sectors, int at) {
        return sectors.getShort(at + PLACE) == (short) place;
    }

    private static int checksum(byte[] sectors, int at) {
        CRC32C crc = new CRC32C();
        crc.update(sectors, at, CHECKSUM);
        return (int) crc.getValue();
    }

    /** Each sync ends with a sector that is not full, and the next write replaces that. */
    static final class Writer implements Disk.Appender {
        private final Disk.SectorAppender file;
        private final byte[] sector = new byte[SECTOR_BYTES];
        private final ByteBuffer trailer = ByteBuffer.wrap(sector);
        private int place;
        private int usedBytes;
        private int syncedBytes;
        private boolean replacesLast;

        Writer(Disk.SectorAppender file, long generation) {
            this.file = file;
            trailer.putInt(GENERATION, (int) generation);
        }

        @Override
        public void write(byte[] bytes) throws IOException {
            for (int done = 0; done < bytes.length; ) {
                int count = Math.min(bytes.length - done, RECORD_BYTES - usedBytes);
                System.arraycopy(bytes, done, sector, usedBytes, count);
                done += count;
                usedBytes += count;
                if (usedBytes == RECORD_BYTES) {
                    writeSector();
                    place++;
                    usedBytes = 0;
                }
            }
        }

        @Override
        public void sync() throws IOException {
            Arrays.fill(sector, usedBytes, RECORD_BYTES, (byte) 0);
            writeSector();
            replacesLast = true;
            file.sync();
            syncedBytes = place * RECORD_BYTES + usedBytes;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }

        private void writeSector() throws IOException {
            if (replacesLast) {
                file.rewindSector();
                replacesLast = false;
            }
            trailer.putShort(PLACE, (short) place)
                    .putShort(USED, (short) usedBytes)
                    .putInt(SYNCED, syncedBytes)
                    .putInt(CHECKSUM, checksum(sector, 0));
            file.write(sector);
        }
    }
}
