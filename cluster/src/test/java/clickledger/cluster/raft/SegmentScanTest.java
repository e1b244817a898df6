package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.raft.SegmentScan.Tail;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads segments that Ratis's own writer made, so that a change of its format fails here. */
class SegmentScanTest {
    private static final int FIRST_INDEX = 7;
    private static final int ENTRIES = 4;

    private byte[] segment;
    private int endBytes;

    @BeforeEach
    void write(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("segment");
        Random random = new Random(1);
        try (var out = new SegmentedRaftLogOutputStream(file.toFile(), false, 8192, 8192, ByteBuffer.allocate(4096))) {
            for (int i = 0; i < ENTRIES; i++) {
                byte[] data = new byte[i == ENTRIES - 1 ? 1500 : 40];
                random.nextBytes(data);
                out.write(LogEntryProto.newBuilder()
                        .setTerm(3)
                        .setIndex(FIRST_INDEX + i)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                        .build());
            }
            out.flush();
            segment = Files.readAllBytes(file);
        }
        endBytes = (int) Files.size(file);
    }

    @Test
    void readsEveryEntryUpToTheZeros() {
        SegmentScan scan = SegmentScan.of(segment, FIRST_INDEX);

        assertThat(scan.entries()).extracting(found -> found.entry().getTerm()).containsExactly(3L, 3L, 3L, 3L);
        assertThat(scan.soundBytes()).isEqualTo(endBytes);
        assertThat(scan.tail()).isEqualTo(Tail.CLEAN);
    }

    @Test
    void writesTheSameBytes() throws IOException {
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        SegmentScan.writeHeader(written);
        for (SegmentScan.Found found : SegmentScan.of(segment, FIRST_INDEX).entries()) {
            SegmentScan.write(found.entry(), written);
        }

        assertThat(written.toByteArray()).isEqualTo(Arrays.copyOf(segment, endBytes));
    }

    @Test
    void aWriteThatStoppedAnywhereIsNeverDamage() {
        for (int length = 0; length < endBytes; length++) {
            assertThat(SegmentScan.of(Arrays.copyOf(segment, length), FIRST_INDEX)
                            .tail())
                    .as("cut at %d", length)
                    .isNotEqualTo(Tail.DAMAGED);
        }
        for (int sector = 512; sector < endBytes; sector += 512) {
            byte[] holed = segment.clone();
            Arrays.fill(holed, sector, sector + 512, (byte) 0);
            SegmentScan scan = SegmentScan.of(holed, FIRST_INDEX);
            assertThat(scan.tail()).isEqualTo(Tail.UNFINISHED);
            assertThat(scan.entries()).hasSize(ENTRIES - 1);
        }
    }

    @Test
    void aFlippedBitIsNeverTakenForAnUnfinishedWrite() {
        List<String> mistaken = new ArrayList<>();
        for (int bit = 0; bit < 8 * endBytes; bit++) {
            byte[] flipped = segment.clone();
            flipped[bit / 8] ^= (byte) (1 << (bit % 8));
            if (SegmentScan.of(flipped, FIRST_INDEX).tail() != Tail.DAMAGED) {
                mistaken.add("byte " + bit / 8 + " bit " + bit % 8);
            }
        }
        assertThat(mistaken).isEmpty();
    }
}
