package clickledger.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block that gives an I/O error may hold a confirmed write, and the error may pass. */
class BadBlockTest {
    private static final int BLOCK_BYTES = 4096;
    private static final String FILE = LogSegment.pathInSectors("log", 1);

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private long runs;

    /** Two syncs take a block each, and the last takes three. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void theLogIsRefusedWhileItLastsAndIsWholeAfterwards(int block) throws IOException {
        disk.setTearBytes(BLOCK_BYTES);
        TestLog log = open();
        log.append(0, TestLog.command(1, 10));
        log.append(1, TestLog.command(1, 20));
        log.append(2, TestLog.command(1, 10_000));

        disk.makeBlocksUnreadable(FILE, (long) block * BLOCK_BYTES, 1);
        assertThatThrownBy(this::open)
                .isInstanceOf(UnreadableException.class)
                .hasMessageContaining("Input/output error");

        disk.makeBlocksUnreadable(FILE, 0, 0);
        assertThat(open().stored.entries()).hasSize(3);
    }

    @Test
    @KnownIssue(failsWith = "Input/output error")
    void theFirstOfTheNextSpareCostsOnlyThatFile() throws IOException {
        disk.setTearBytes(BLOCK_BYTES);
        open().append(0, TestLog.command(1, 10), TestLog.command(1, 20), TestLog.command(1, 30));
        TestLog log = open();
        log.append(3, TestLog.command(1, 40));
        log.log.trim(new Base(2, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(1000);
        disk.makeBlocksUnreadable(LogSegment.pathInSectors("log", 3), 0, 1);

        TestLog next = open();

        assertThat(next.log.runs().covers(log.mark)).isTrue();
        assertThat(next.stored.entries())
                .map(TestLog::describe)
                .containsExactly(TestLog.describe(TestLog.command(1, 40)));
    }

    private TestLog open() throws IOException {
        return new TestLog(disk, Base.EMPTY, ++runs, new LogLayout(1 << 20, true));
    }
}
