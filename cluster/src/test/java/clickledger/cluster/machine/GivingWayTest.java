package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivingWayTest {
    private static final Path OWN_STAT = Path.of("/proc/thread-self/stat");

    @Test
    void onlyBackgroundThreadsGiveWayAndOnlyWhileThereIsTimeToSpare() throws Exception {
        assumeTrue(Files.exists(OWN_STAT), "needs Linux");
        AtomicBoolean spare = new AtomicBoolean(true);
        try (ExecutorService background = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("background-0").factory());
                ExecutorService child = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("blocking-0").factory())) {
            Callable<Integer> policy = GivingWayTest::ownPolicy;
            assertThat(background.submit(policy).get()).isEqualTo(GivingWay.SCHED_OTHER);
            GivingWay way = new GivingWay(spare::get);
            assumeTrue(way.isReversible(), "needs root, or ulimit -e 20");
            try {
                way.adjust();
                assertThat(background.submit(policy).get()).isEqualTo(GivingWay.SCHED_IDLE);
                assertThat(ownPolicy()).isEqualTo(GivingWay.SCHED_OTHER);

                assertThat(background.submit(() -> child.submit(policy).get()).get())
                        .isEqualTo(GivingWay.SCHED_IDLE);
                way.adjust();
                assertThat(child.submit(policy).get()).isEqualTo(GivingWay.SCHED_OTHER);

            } finally {
                spare.set(false);
                way.adjust();
            }
            assertThat(background.submit(policy).get()).isEqualTo(GivingWay.SCHED_OTHER);
        }
    }

    @Test
    void onlyTheAllowedCoresCountOverTwoReadings(@TempDir Path proc) throws IOException {
        SpareTime spare = new SpareTime(proc);
        assertThat(spare.isEnough()).as("unreadable").isFalse();
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");

        List<Boolean> answers = new ArrayList<>();
        int idle = 0;
        int all = 0;
        for (int idleTicks : new int[] {50, 50, 50, 0, 2, 0, 10}) {
            idle += idleTicks;
            all += 100;
            String allowed = " " + (all - idle) + " 0 0 " + idle + " 0 0 0 0 0 0\n";
            String other = " 0 0 0 " + all + " 0 0 0 0 0 0\n";
            Files.writeString(
                    proc.resolve("stat"),
                    "cpu " + other + "cpu0" + allowed + "cpu1" + other + "cpu2" + allowed + "cpu3" + allowed
                            + "ctxt 7\n");
            answers.add(spare.isEnough());
        }
        assertThat(answers).containsExactly(false, false, true, true, false, false, true);
    }

    /** The 41st field, counted from the bracket that ends the second. */
    private static int ownPolicy() throws IOException {
        String stat = Files.readString(OWN_STAT);
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[39]);
    }
}
