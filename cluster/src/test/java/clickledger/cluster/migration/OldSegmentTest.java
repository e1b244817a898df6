package clickledger.cluster.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open segment of four entries, with zeros behind them. {@link FolderMigrationTest} reads those that Ratis wrote. */
class OldSegmentTest {
    private static final int FIRST_INDEX = 7;

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private final byte[] segment = new byte[8192];
    private final List<Integer> ends = new ArrayList<>();

    @BeforeEach
    void write() {
        Random random = new Random(1);
        ByteBuffer out = ByteBuffer.wrap(segment).put("RaftLog1".getBytes(US_ASCII));
        for (int sizeBytes : List.of(40, 40, 40, 1500)) {
            byte[] data = new byte[sizeBytes];
            random.nextBytes(data);
            // The fields 1 to 3: its term, its index and its data.
            byte[] head = {0x08, 3, 0x10, (byte) (FIRST_INDEX + ends.size()), 0x1a};
            int start = out.position();
            out.put(varint(head.length + varint(sizeBytes).length + sizeBytes));
            out.put(head).put(varint(sizeBytes)).put(data);
            CRC32C crc = new CRC32C();
            crc.update(segment, start, out.position() - start);
            ends.add(out.putInt((int) crc.getValue()).position());
        }
    }

    @Test
    void aWriteThatStoppedAnywhereIsNeverDamage() throws IOException {
        assertThat(read(segment)).extracting(OldEntry::term).containsExactly(3L, 3L, 3L, 3L);
        for (int length = 0; length < ends.getLast(); length++) {
            int cut = length;
            assertThat(read(Arrays.copyOf(segment, cut))).as("cut at %d", cut).hasSize((int)
                    ends.stream().filter(end -> end <= cut).count());
        }
        for (int from = Disk.SECTOR_BYTES; from < ends.getLast(); from += Disk.SECTOR_BYTES) {
            byte[] holed = segment.clone();
            Arrays.fill(holed, from, from + Disk.SECTOR_BYTES, (byte) 0);
            assertThat(read(holed)).as("a hole at %d", from).hasSize(3);
        }
    }

    @Test
    void aFlippedBitIsNeverTakenForAnUnfinishedWrite() {
        for (int bit = 0; bit < Byte.SIZE * ends.getLast(); bit++) {
            byte[] flipped = segment.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> read(flipped), "bit %d", bit).isInstanceOf(UnreadableException.class);
        }
    }

    private List<OldEntry> read(byte[] file) throws IOException {
        disk.replace("segment", file);
        return new OldSegment("segment", FIRST_INDEX, OldSegment.OPEN).read(disk);
    }

    private static byte[] varint(int value) {
        return value < 0x80 ? new byte[] {(byte) value} : new byte[] {(byte) (value | 0x80), (byte) (value >> 7)};
    }
}
