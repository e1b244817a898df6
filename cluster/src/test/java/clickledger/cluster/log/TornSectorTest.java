package clickledger.cluster.log;

import static clickledger.cluster.machine.Disk.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A power cut may spoil all of a block that is being written. */
class TornSectorTest {
    private static final int BLOCK_BYTES = 4096;
    private static final String FILE = LogSegment.pathInSectors("log", 1);

    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedDisk disk = new SimulatedDisk(random.split());
    private final LogLayout layout = new LogLayout(1 << 20, true);

    @Test
    void garbageInEveryBlockThatAWriteChangesLeavesAllThatWasSynced() throws IOException {
        disk.setTearBytes(BLOCK_BYTES);
        // Some of these end too near a block's end for a filler.
        for (int payloadBytes = 3700; payloadBytes < 4000; payloadBytes++) {
            SimulatedDisk torn = disk.copy();
            TestLog log = new TestLog(torn, Base.EMPTY, 1, layout);
            log.append(0, TestLog.command(1, payloadBytes));
            Mark confirmed = log.mark;
            byte[] before = torn.peek(FILE);
            log.append(1, TestLog.command(1, random.nextInt(2 * BLOCK_BYTES)));
            byte[] file = torn.peek(FILE);
            for (int at = Arrays.mismatch(before, file) / BLOCK_BYTES * BLOCK_BYTES; at < file.length; at++) {
                file[at] = (byte) random.nextInt();
            }
            torn.replace(FILE, file);

            TestLog next = new TestLog(torn, Base.EMPTY, 2, layout);

            assertThat(next.stored.entries().stream().map(TestLog::describe))
                    .containsExactly(TestLog.describe(TestLog.command(1, payloadBytes)));
            assertThat(next.log.runs().covers(confirmed)).isTrue();
        }
    }

    @Test
    void aSectorThatTheLastReleaseToreAsItWroteItAgainKeepsItsSyncedRecords() throws IOException {
        for (int writtenBytes = 0; writtenBytes <= SECTOR_BYTES - 8; writtenBytes++) {
            byte[] torn = ofLastRelease(2);
            System.arraycopy(ofLastRelease(3), 0, torn, 0, writtenBytes);
            SimulatedDisk cut = disk.copy();
            cut.replace(FILE, torn);

            assertThat(new TestLog(cut, Base.EMPTY, 2, layout)
                            .stored.entries().stream().map(TestLog::describe))
                    .containsExactly(
                            TestLog.describe(TestLog.command(1, 10)), TestLog.describe(TestLog.command(1, 20)));
        }
    }

    @Test
    void garbageThereIsDamageSinceItMayHaveHadSyncedRecords() throws IOException {
        byte[] torn = ofLastRelease(3);
        Arrays.fill(torn, torn.length - SECTOR_BYTES, torn.length, (byte) 0x5A);
        disk.replace(FILE, torn);

        assertThatThrownBy(() -> new TestLog(disk, Base.EMPTY, 2, layout)).isInstanceOf(UnreadableException.class);
    }

    /** What 0.4.0 wrote for commands of 10, 20 and 400 bytes, each with its own sync. */
    private static byte[] ofLastRelease(int syncs) throws IOException {
        try (InputStream hex = TornSectorTest.class.getResourceAsStream("rewritten-" + syncs + ".hex")) {
            return HexFormat.of().parseHex(new String(hex.readAllBytes(), StandardCharsets.US_ASCII).replace("\n", ""));
        }
    }
}
