package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** What a power cut leaves of a write. Bytes that are merely put behind a file's last sector would never be read as records. */
public final class TornWrite {
    private TornWrite() {}

    /** Continues the file's records with these bytes, of which the last sector is garbage. */
    public static void appendInSectors(Path segment, byte[] more) throws IOException {
        String name = segment.getFileName().toString();
        long generation = Long.parseLong(name.replaceFirst("log_(\\d+)\\.v2", "$1"));
        byte[] before = Files.readAllBytes(segment);
        int recordBytes = Sectors.scan(before, generation).recordBytes();
        int sectors = Math.ceilDiv(more.length, Sectors.RECORD_BYTES);
        Files.delete(segment);
        try (Sectors.Writer file = new Sectors.Writer(new LocalDisk(segment.getParent()).append(name), generation)) {
            file.write(Arrays.copyOf(Sectors.strip(before, generation, 0), recordBytes));
            file.sync();
            file.write(Arrays.copyOf(more, sectors * Sectors.RECORD_BYTES));
            file.sync();
        }
        byte[] after = Files.readAllBytes(segment);
        Arrays.fill(after, after.length - Disk.SECTOR_BYTES, after.length, (byte) 0x5A);
        Files.write(segment, after);
    }
}
