package clickledger.cluster.log;

import static clickledger.cluster.machine.Disk.SECTOR_BYTES;

import clickledger.cluster.machine.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * How a file that may be recycled holds its records. A power cut keeps, loses or tears each sector that is being written, so each
 * ends in a trailer that tells by itself whether the sector is new, old or unsound:
 *
 * <ul>
 *   <li>the file's generation, which is its number, and the sector's place in it;
 *   <li>how many bytes of records it has. The records end in the first sector that is not full;
 *   <li>how many bytes of records were synced before it was written. Records that end sooner have lost a write;
 *   <li>a CRC-32C of the whole sector.
 * </ul>
 *
 * <p>Each sync fills its last {@link Disk#tearBytes block}, so a tear spoils nothing that was synced. Release 0.4.0 ended a sync within
 * a sector, and wrote that again with the next.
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
        MISPLACED,
        UNSOUND
    }

    private Sectors() {}

    /** How long a file with so many bytes of records is. */
    static long fileBytes(long recordBytes) {
        return (recordBytes / RECORD_BYTES + 1) * SECTOR_BYTES;
    }

    /** How many bytes of records a block holds. */
    static int recordBytesIn(int blockBytes) {
        return blockBytes / SECTOR_BYTES * RECORD_BYTES;
    }

    static Scan scan(byte[] file, long generation) {
        ByteBuffer fields = ByteBuffer.wrap(file);
        int recordBytes = 0;
        int syncedBytes = 0;
        boolean ended = false;
        boolean damaged = false;
        boolean torn = false;
        boolean rewritten = false;
        boolean used = false;
        boolean reusable = file.length % SECTOR_BYTES == 0;
        for (int at = 0; at + SECTOR_BYTES <= file.length; at += SECTOR_BYTES) {
            Kind kind = kindOf(file, fields, at, generation);
            reusable &= kind == Kind.OWN || kind == Kind.OLD;
            int usedBytes = kind == Kind.OWN ? fields.getShort(at + USED) : 0;
            if (kind == Kind.UNSOUND && !ended) {
                OptionalInt before = usedBeforeItWasRewritten(file, at, generation);
                kind = before.isPresent() ? Kind.OWN : kind;
                usedBytes = before.orElse(0);
            }
            if (kind == Kind.OWN) {
                used = true;
                syncedBytes = Math.max(syncedBytes, fields.getInt(at + SYNCED));
                rewritten |= fields.getInt(at + SYNCED) % RECORD_BYTES != 0;
            }
            if (!ended) {
                recordBytes += usedBytes;
                ended = usedBytes < RECORD_BYTES;
                torn = kind == Kind.UNSOUND;
                damaged = kind == Kind.MISPLACED || (torn && hasFlippedBit(file, at, generation));
            }
        }
        return new Scan(recordBytes, damaged || (torn && rewritten) || syncedBytes > recordBytes, used, reusable);
    }

    /**
     * The bytes before each trailer, up to the first sector of another generation or place. The caller checks the records, and
     * this checks no sector: one that was torn as it was written again still has its earlier records.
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
        if (!isSound(file, at)) {
            return SegmentScan.isZeros(file, at, at + SECTOR_BYTES) ? Kind.OLD : Kind.UNSOUND;
        }
        if (!isAt(at / SECTOR_BYTES, fields, at)) {
            return Kind.MISPLACED;
        }
        return isOf(generation, fields, at) ? Kind.OWN : Kind.OLD;
    }

    /** Rot, which is told from a tear so that it is noticed even in the last sync. */
    private static boolean hasFlippedBit(byte[] file, int at, long generation) {
        byte[] trial = Arrays.copyOfRange(file, at, at + SECTOR_BYTES);
        for (int bit = 0; bit < SECTOR_BYTES * Byte.SIZE; bit++) {
            byte flip = (byte) (1 << bit % Byte.SIZE);
            trial[bit / Byte.SIZE] ^= flip;
            if (isSound(trial, 0)) {
                return isOf(generation, ByteBuffer.wrap(trial), 0);
            }
            trial[bit / Byte.SIZE] ^= flip;
        }
        return false;
    }

    /** For a sector that 0.4.0 was writing again. If the write stopped short of the checksum, that shows what the sector had. */
    private static OptionalInt usedBeforeItWasRewritten(byte[] file, int at, long generation) {
        byte[] trial = Arrays.copyOfRange(file, at, at + SECTOR_BYTES);
        ByteBuffer fields = ByteBuffer.wrap(trial);
        if (isOf(generation, fields, 0) && isAt(at / SECTOR_BYTES, fields, 0)) {
            for (int usedBytes = RECORD_BYTES - 1; usedBytes >= 0; usedBytes--) {
                trial[usedBytes] = 0;
                fields.putShort(USED, (short) usedBytes);
                if (isSound(trial, 0)) {
                    return OptionalInt.of(usedBytes);
                }
            }
        }
        return OptionalInt.empty();
    }

    private static boolean isSound(byte[] sectors, int at) {
        return ByteBuffer.wrap(sectors).getInt(at + CHECKSUM) == checksum(sectors, at);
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

    /** Writes each sector once, when it is full. */
    static final class Writer implements Disk.Appender {
        private final Disk.Appender file;
        private final byte[] sector = new byte[SECTOR_BYTES];
        private final ByteBuffer trailer = ByteBuffer.wrap(sector);
        private int place;
        private int usedBytes;

        Writer(Disk.Appender file, long generation) {
            this.file = file;
            trailer.putInt(GENERATION, (int) generation).putShort(USED, (short) RECORD_BYTES);
        }

        @Override
        public void write(byte[] bytes) throws IOException {
            for (int done = 0; done < bytes.length; ) {
                int count = Math.min(bytes.length - done, RECORD_BYTES - usedBytes);
                System.arraycopy(bytes, done, sector, usedBytes, count);
                done += count;
                usedBytes += count;
                if (usedBytes == RECORD_BYTES) {
                    trailer.putShort(PLACE, (short) place).putInt(CHECKSUM, checksum(sector, 0));
                    file.write(sector);
                    place++;
                    usedBytes = 0;
                }
            }
        }

        @Override
        public void sync() throws IOException {
            if (usedBytes != 0) {
                throw new IllegalStateException("a sync must end with a full sector");
            }
            file.sync();
            trailer.putInt(SYNCED, place * RECORD_BYTES);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
