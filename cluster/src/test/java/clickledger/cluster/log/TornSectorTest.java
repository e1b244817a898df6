package clickledger.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.Base;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TornSectorTest {
    private static final int SECTOR_BYTES = 512;
    private static final int TORN_BYTES = 8;

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private final LogLayout layout = new LogLayout(3000, () -> true);

    @Test
    @KnownIssue(failsWith = "its first record fails its checksum")
    void aWriteThatTearsTheLastSectorLeavesTheRecordsThatWereSyncedInIt() throws IOException {
        TestLog log = new TestLog(disk, Base.EMPTY, 1, layout);
        log.append(0, TestLog.command(1, 10));
        String file = disk.paths("log/log_.*").getLast();
        byte[] torn = disk.peek(file).clone();
        log.append(1, TestLog.command(1, 20));

        System.arraycopy(disk.peek(file), 0, torn, 0, SECTOR_BYTES - TORN_BYTES);
        disk.replace(file, torn);

        assertThat(new TestLog(disk, Base.EMPTY, 2, layout).stored.entries()).isNotEmpty();
    }
}
