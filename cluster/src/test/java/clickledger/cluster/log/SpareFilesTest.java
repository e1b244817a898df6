package clickledger.cluster.log;

import static clickledger.cluster.log.TestLog.command;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareFilesTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private boolean isUpgraded = true;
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
    void filesArePlainUntilTheUpgradeIsFinishedAndThoseAreNeverRecycled() throws IOException {
        isUpgraded = false;
        TestLog log = open();
        fillAndTrim(log, 3);
        assertThat(disk.list("log")).containsExactly("log_inprogress_3", "raft-meta");

        isUpgraded = true;
        log.append(nextIndex++, command(1, 1500));
        assertThat(disk.list("log")).containsExactly("log_000000000004.v2", "log_3", "raft-meta");
        assertThat(open().stored.entries()).hasSize(2);
        fillAndTrim(log, 0);

        assertThat(disk.list("log")).containsExactly("log_000000000004.v2", "raft-meta");
    }

    @Test
    void aSpareThatWasPassedOverIsNeverUsed() throws IOException {
        TestLog log = open();
        fillAndTrim(log, 4);
        for (boolean allowsSectors : List.of(false, true)) {
            isUpgraded = allowsSectors;
            log.append(nextIndex++, command(1, 1500));
        }

        assertThat(open().stored.entries()).hasSize(3);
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
                        "00000001000101f00000028c18f62b92",
                        "00000001000200be0000028c523867d1");
    }

    /** Each entry takes a file. */
    private void fillAndTrim(TestLog log, int files) {
        for (int i = 0; i < files; i++) {
            log.append(nextIndex++, command(1, 1500));
        }
        log.log.trim(new Base(nextIndex - 2, 1, TestLog.FOUNDING.voters()));
        log.loop.runFor(1000);
    }

    private TestLog open() throws IOException {
        return new TestLog(disk, Base.EMPTY, ++runs, new LogLayout(2048, () -> isUpgraded));
    }
}
