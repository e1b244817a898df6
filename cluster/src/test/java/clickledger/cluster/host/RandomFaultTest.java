package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.SHARD;
import static clickledger.cluster.host.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.TestCluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients write and read while faults follow one another. The seed fixes the faults, though not the threads' timing.
 * For a long run, set {@code -Dfaults.count} and {@code -Dfaults.seed}.
 */
@Tag("slow")
class RandomFaultTest {
    private static final long SEED = Long.getLong("faults.seed", 1);
    private static final int FAULTS = Integer.getInteger("faults.count", 8);

    private final Random random = new Random(SEED);
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final List<String> history = new ArrayList<>();
    private volatile boolean done;
    private List<Long> longestRead = List.of();

    @TempDir
    Path root;

    @Test
    void readsNeverMissAConfirmedWriteAndNeverDisagree() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, 3);
                ExecutorService clients = Executors.newCachedThreadPool()) {
            cluster.nodes.forEach(node -> node.settings.put("log.keep", "1k"));
            cluster.nodes.forEach(Node::start);
            try {
                cluster.assertNothingLost();
                for (Node node : cluster.nodes) {
                    clients.execute(() ->
                            repeat(() -> cluster.add(node, paddingBytes(), 2000).join()));
                    clients.execute(() -> repeat(() -> read(cluster, node)));
                }
                for (int i = 0; i < FAULTS; i++) {
                    inflict(cluster);
                }
            } finally {
                done = true;
                System.out.println("seed " + SEED + ": " + history + ", ending in "
                        + cluster.nodes.stream().map(Node::report).toList());
            }
            cluster.assertNothingLost();
        }
        assertThat(violations).isEmpty();
        assertThat(longestRead).isNotEmpty();
    }

    private void inflict(TestCluster cluster) throws IOException {
        Node victim = random.nextBoolean() ? cluster.leader() : cluster.node(1 + random.nextInt(3));
        int fault = random.nextInt(8);
        history.add(fault + " on " + victim.id);
        switch (fault) {
            case 0 -> cluster.isolate(victim);
            case 1 -> cluster.others(victim).forEach(other -> cluster.cut(other, victim));
            case 2 -> cluster.cut(victim, cluster.others(victim).getFirst());
            case 3 -> {
                cluster.nodes.parallelStream().forEach(Node::stop);
                cluster.others(victim).forEach(Node::start);
            }
            case 4 -> {
                victim.stop();
                TestCluster.deleteFolder(random.nextBoolean() ? victim.data() : victim.home);
            }
            case 5 -> rollBack(cluster, victim);
            case 6 -> {
                victim.stop();
                flipSomeBit(victim);
            }
            default -> victim.stop();
        }
        awaitWrites(cluster, 5 + random.nextInt(100));
        cluster.heal();
        if (!victim.isRunning()) {
            victim.start();
        }
        // A lost disk is a fault until it has been replaced, and two at once are beyond the promise.
        if (fault >= 4 && fault <= 6) {
            cluster.awaitSettled();
            awaitWrites(cluster, 5);
        }
    }

    private void rollBack(TestCluster cluster, Node victim) throws IOException {
        victim.stop();
        TestCluster.copyFolder(victim.data(), root.resolve("old"));
        victim.start();
        cluster.awaitSettled();
        awaitWrites(cluster, 5);
        victim.stop();
        TestCluster.copyFolder(root.resolve("old"), victim.data());
    }

    private void flipSomeBit(Node victim) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(victim.shardFile(random.nextBoolean() ? "log" : ""))) {
            files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
        Path file = files.get(Math.floorMod(random.nextInt(), files.size()));
        history.add(file.getFileName().toString());
        TestCluster.flipBit(file, Math.floorMod(random.nextLong(), Files.size(file)));
    }

    /** Asks the node itself, so that a deposed leader gets its chance to answer. */
    private void read(TestCluster cluster, Node node) {
        Set<Long> confirmedBefore = Set.copyOf(cluster.confirmed);
        RaftHost host = node.host;
        if (host == null) {
            return;
        }
        List<Long> seen = ((NumberList.Numbers)
                        host.handle(SHARD, new NumberList.Read(true)).join())
                .all();
        if (!new HashSet<>(seen).containsAll(confirmedBefore)) {
            violations.add("node " + node.id + " missed a confirmed write");
        }
        synchronized (violations) {
            int shared = Math.min(seen.size(), longestRead.size());
            if (!seen.subList(0, shared).equals(longestRead.subList(0, shared))) {
                violations.add("node " + node.id + " contradicted an earlier read");
            }
            longestRead = seen.size() > shared ? seen : longestRead;
        }
    }

    private void repeat(Runnable request) {
        while (!done) {
            try {
                request.run();
            } catch (CompletionException _) {
                // Refusals are expected; only what is confirmed or read is judged.
            }
            LockSupport.parkNanos(20_000_000);
        }
    }

    private static int paddingBytes() {
        return ThreadLocalRandom.current().nextInt(10) == 0 ? 1 << 20 : 100;
    }

    private static void awaitWrites(TestCluster cluster, int count) {
        int target = cluster.confirmed.size() + count;
        await().until(() -> cluster.confirmed.size() >= target);
    }
}
