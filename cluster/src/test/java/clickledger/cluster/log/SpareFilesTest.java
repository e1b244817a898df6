package clickledger.cluster.log;

import static clickledger.cluster.log.TestLog.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.raft.Base;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareFilesTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private boolean inSectors = true;
    private long runs;
    private long nextIndex;

    @Test
    void aBusyLogCreatesAndDeletesNoFileEvenAfterARestart() throws IOException {
        fillAndTrim(open(), 6);
        List<String> steps = new ArrayList<>();
        disk.onStep(steps::add);

        TestLog log = open();
        for (int checkpoint = 0; checkpoint < 10; checkpoint++) {
            fillAndTrim(log, 5);
            log.loop.runFor(SpareFiles.KEEP_MS / 2);
        }

        assertThat(steps).isNotEmpty().allMatch(step -> step.matches("(syncs|renames) .*"));
        assertThat(open().log.runs().covers(log.mark)).isTrue();
    }

    @Test
    void fewSparesAreKeptAndAnIdleLogDeletesThem() throws IOException {
        for (boolean restarts : List.of(false, true)) {
            TestLog log = open();
            fillAndTrim(log, 100);
            assertThat(disk.paths("log/log_.*")).hasSize(1 + SpareFiles.MAX_KEPT);

            (restarts ? open() : log).loop.runFor(SpareFiles.KEEP_MS + 1000);

            assertThat(disk.paths("log/log_.*")).hasSize(1);
        }
    }

    @Test
    void plainFilesAreNeverRecycled() throws IOException {
        inSectors = false;
        TestLog log = open();
        fillAndTrim(log, 3);
        assertThat(disk.list("log")).containsExactly("log_inprogress_3", "raft-meta");

        inSectors = true;
        log = open();
        log.append(nextIndex++, command(1, 1500));
        assertThat(disk.list("log")).containsExactly("log_000000000004.v2", "log_3", "raft-meta");
        assertThat(open().stored.entries()).hasSize(2);
        fillAndTrim(log, 0);

        assertThat(disk.list("log")).containsExactly("log_000000000004.v2", "raft-meta");
    }

    @Test
    void aSpareThatWasPassedOverIsNeverUsed() throws IOException {
        fillAndTrim(open(), 4);
        for (boolean next : List.of(false, true)) {
            inSectors = next;
            open().append(nextIndex++, command(1, 1500));
        }

        assertThat(open().stored.entries()).hasSize(3);
    }

    @Test
    void aStartReadsOnlyOneSpareThrough() throws IOException {
        int fileBytes = 1 << 20;
        TestLog log = new TestLog(disk, Base.EMPTY, 1, new LogLayout(fileBytes, true));
        for (int i = 0; i < 20; i++) {
            log.append(nextIndex++, command(1, fileBytes * 3 / 4));
        }
        fillAndTrim(log, 0);
        long before = disk.uncachedBytesRead();

        var _ = new LogFolder(disk, "log").recover(Base.EMPTY);

        assertThat(disk.uncachedBytesRead() - before).isLessThan(2L * fileBytes);
    }

    @Test
    void damagedSparesAreDeletedAndCostNothing() throws IOException {
        TestLog log = open();
        fillAndTrim(log, 6);
        disk.flipBit(path(7), Disk.SECTOR_BYTES, 0);
        disk.makeUnreadable(path(8));
        disk.flipBit(path(9), 0, 0);
        disk.makeUnreadable(path(11));

        assertThat(new LogFolder(disk, "log").commands().hasDamage()).isFalse();
        assertThat(open().log.runs().covers(log.mark)).isTrue();
        assertThat(disk.paths("log/log_.*")).containsExactly(path(6), path(10));
    }

    @Test
    void aBadSectorBehindTheHeadOfTheNextSpareCostsNothing() throws IOException {
        TestLog log = open();
        log.append(nextIndex++, command(1, 20_000));
        fillAndTrim(log, 1);
        disk.makeUnreadableFrom(path(3), 10_000);

        assertThat(open().log.runs().covers(log.mark)).isTrue();
        assertThat(disk.paths("log/log_.*")).containsExactly(path(2));
    }

    @Test
    void anUnreadableLastSegmentIsNoSpare() throws IOException {
        TestLog log = open();
        fillAndTrim(log, 4);

        assertDamageToTheNextFileIsFound(log);
    }

    @ParameterizedTest
    @CsvSource({"renames, 0", "renames, 1", "deletes, 0", "deletes, 1"})
    void norIsOneThatWasBegunAfterASpareWentAstray(String failingStep, int laterSpares) throws IOException {
        TestLog log = open();
        for (int i = 0; i < 3; i++) {
            log.append(nextIndex++, command(1, 1500));
        }
        disk.onStep(step -> {
            if (step.startsWith(failingStep) && step.endsWith("is done") == failingStep.equals("renames")) {
                throw new UncheckedIOException(new IOException("it fails"));
            }
        });
        log.log.trim(new Base(0, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(SpareFiles.KEEP_MS + 1000);
        disk.onStep(_ -> {});
        log.log.trim(new Base(laterSpares, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(1000);
        assertThat(disk.exists(path(4))).isTrue();

        assertDamageToTheNextFileIsFound(log);
    }

    @Test
    void theTrailersNeverChange() throws IOException {
        TestLog log = open();
        log.append(0, command(1, 500));
        log.append(1, command(1, 500));
        byte[] file = disk.peek("log/log_000000000001.v2");

        assertThat(IntStream.iterate(0, at -> at < file.length, at -> at + Disk.SECTOR_BYTES)
                        .mapToObj(at ->
                                HexFormat.of().formatHex(file, at + Sectors.RECORD_BYTES, at + Disk.SECTOR_BYTES)))
                .containsExactly(
                        "00000001000001f0000000005dbeeeee",
                        "00000001000101f0000000009d2a470a",
                        "00000001000201f0000003e0561cc83e",
                        "00000001000301f0000003e06446a1d5");
    }

    private void assertDamageToTheNextFileIsFound(TestLog log) throws IOException {
        LogFolder folder = new LogFolder(disk, "log");
        log.append(nextIndex++, command(1, 1500));
        disk.makeUnreadable("log/" + TestLog.segmentsInUse(folder).getLast());

        assertThatThrownBy(() -> folder.recover(Base.EMPTY)).isInstanceOf(UnreadableException.class);
    }

    private static String path(long number) {
        return LogSegment.pathInSectors("log", number);
    }

    /** Each entry takes a file, and leaves a sector for the trim. */
    private void fillAndTrim(TestLog log, int files) {
        for (int i = 0; i < files; i++) {
            log.append(nextIndex++, command(1, 1500));
        }
        log.log.trim(new Base(nextIndex - 2, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(1000);
    }

    private TestLog open() throws IOException {
        return new TestLog(disk, Base.EMPTY, ++runs, new LogLayout(2560, inSectors));
    }
}
