package clickledger.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.Done;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block that a power cut has torn may give an I/O error. */
class BadBlockTest {
    private static final int BLOCK_BYTES = 4096;
    private static final String FILE = Segment.pathInSectors("log", 1);

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private final LogFolder folder = new LogFolder(disk, "log");
    private final Mark confirmed;
    private long runs;

    /** Two syncs take a block each, and the last takes three. */
    BadBlockTest() throws IOException {
        disk.setTearBytes(BLOCK_BYTES);
        TestLog log = open();
        log.append(0, TestLog.command(1, 10));
        log.append(1, TestLog.command(1, 20));
        confirmed = log.mark;
        log.append(2, TestLog.command(1, 10_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void oneInTheLastWriteEndsTheLogAndTroublesNoLaterReader(int block) throws IOException {
        disk.makeBlocksUnreadable(FILE, (long) block * BLOCK_BYTES, 1);

        TestLog log = open();
        assertThat(log.log.runs().covers(confirmed)).isTrue();
        assertThat(entriesOf(log)).containsExactly(entry(10), entry(20));
        log.append(2, TestLog.command(1, 30));
        log.loop.await(log.log.scrub(_ -> CompletableFuture.completedFuture(Done.DONE)));
        assertThat(log.failure).isNull();

        disk.makeBlocksUnreadable(FILE, 0, 0);
        assertThat(entriesOf(open())).containsExactly(entry(10), entry(20), entry(30));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneThatALaterSyncVouchesForIsDamage(int block) {
        disk.makeBlocksUnreadable(FILE, (long) block * BLOCK_BYTES, 1);

        assertIsDamage();
    }

    @Test
    void soAreSeveralSinceTheyMayHideManySyncs() {
        disk.makeBlocksUnreadable(FILE, 3 * BLOCK_BYTES, 2);

        assertIsDamage();
    }

    @Test
    void aBlockThatFailsOnlyNowAndThenIsNeverGivenUp() throws IOException {
        disk.failFirstReads(FILE);
        assertIsDamage();

        assertThat(entriesOf(open())).hasSize(3);
    }

    @Test
    void aDroppedLogWithOneIsNotTakenForReadWhole() {
        disk.makeBlocksUnreadable(FILE, 4 * BLOCK_BYTES, 1);

        assertThatThrownBy(folder::commands).isInstanceOf(UnreadableException.class);
    }

    @Test
    void theFirstOfTheNextSpareCostsOnlyThatFile() throws IOException {
        TestLog log = open();
        log.append(3, TestLog.command(1, 40));
        log.log.trim(new Base(2, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(1000);
        disk.makeBlocksUnreadable(Segment.pathInSectors("log", 3), 0, 1);

        TestLog next = open();

        assertThat(next.log.runs().covers(log.mark)).isTrue();
        assertThat(entriesOf(next)).containsExactly(entry(40));
        assertThat(disk.paths("log/log_.*")).containsExactly(Segment.pathInSectors("log", 2));
    }

    private void assertIsDamage() {
        assertThatThrownBy(this::open)
                .isInstanceOf(UnreadableException.class)
                .hasMessageContaining("Input/output error");
    }

    private static List<String> entriesOf(TestLog log) {
        return log.stored.entries().stream().map(TestLog::describe).toList();
    }

    private static String entry(int payloadBytes) {
        return TestLog.describe(TestLog.command(1, payloadBytes));
    }

    private TestLog open() throws IOException {
        return new TestLog(disk, Base.EMPTY, ++runs, new LogLayout(1 << 20, () -> true));
    }
}
