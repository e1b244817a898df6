package clickledger.cluster.host;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * CPU by thread for one 50 KB entry, at 100 a second, over three nodes in one process. Compile it against the cluster
 * module's test classes, with NumberList.NUMBERS_PER_FILE raised to 2,000 so that checkpoints don't dominate.
 */
public class EntryCost {
    private static final int ENTRIES = 1500;

    public static void main(String[] arguments) throws Exception {
        try (TestCluster cluster = TestCluster.started(Files.createTempDirectory("entry-cost"), 3, 3)) {
            RaftHost leader = cluster.leader().host;
            for (int i = 0; i < 20_000; i++) {
                leader.handle(TestCluster.SHARD, new NumberList.Add(i, 100)).join();
            }
            Map<String, Long> before = cpuNanos();
            long startNanos = System.nanoTime();
            for (int i = 1; i <= ENTRIES; i++) {
                leader.handle(TestCluster.SHARD, new NumberList.Add(i, 50_000)).join();
                LockSupport.parkNanos(startNanos + i * 10_000_000L - System.nanoTime());
            }
            Map<String, Long> micros = new TreeMap<>();
            cpuNanos().forEach((thread, nanos) -> micros.merge(
                    thread.replaceAll("n\\d-\\w+(@group-\\w+)?|\\d", ""),
                    (nanos - before.getOrDefault(thread, 0L)) / ENTRIES / 1000,
                    Long::sum));
            micros.keySet().removeIf(thread -> thread.matches("main|chores.*"));
            long total = micros.values().stream().mapToLong(Long::longValue).sum();
            micros.values().removeIf(share -> share < 10);
            System.out.println(micros + " total " + total + " us an entry");
        }
        System.exit(0);
    }

    private static Map<String, Long> cpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        Map<String, Long> nanos = new TreeMap<>();
        for (var thread : threads.dumpAllThreads(false, false, 0)) {
            nanos.put(thread.getThreadName() + thread.getThreadId(), threads.getThreadCpuTime(thread.getThreadId()));
        }
        return nanos;
    }
}
