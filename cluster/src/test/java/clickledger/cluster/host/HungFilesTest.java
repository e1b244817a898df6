package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.SHARD;
import static clickledger.cluster.host.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.TestCluster.Node;
import clickledger.core.replica.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pipe without a writer stands for a file whose reads hang, on a disk that still takes the log. */
class HungFilesTest {
    @TempDir
    Path root;

    @Test
    void aLeaderWhoseReadOfAFileHangsGivesWayWhileANodeIsDown() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(NumberList.NUMBERS_PER_FILE, 0);
            Node sick = cluster.leader();
            Node sound = cluster.others(sick).getFirst();
            // It opens its file first: nodes in one process share a cache, in which a hung open holds a lock.
            await().ignoreExceptions().until(() -> sound.read(false).all().size() == NumberList.NUMBERS_PER_FILE);
            cluster.others(sick).getLast().stop();
            try (var _ = hangReads(sick)) {
                assertThat(sound.router
                                .callLeader(SHARD, new NumberList.Read(true), TestCluster.PATIENT_MS)
                                .join()
                                .all())
                        .hasSize(NumberList.NUMBERS_PER_FILE);
            }
        }
    }

    /** Hung reads use up the threads that all replicas of a node share. */
    @Test
    void itsNodeKeepsNoLeadOfAnotherShard() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(NumberList.NUMBERS_PER_FILE, 0);
            Node sick = await().until(() -> leaderOfControl(cluster), Optional::isPresent)
                    .orElseThrow();
            try (var _ = hangReads(sick)) {
                var _ = sick.host.handle(SHARD, new NumberList.Read(false));

                await().until(() -> leaderOfControl(cluster)
                        .filter(leader -> leader.id != sick.id)
                        .isPresent());
            }
        }
    }

    private static Optional<Node> leaderOfControl(TestCluster cluster) {
        return cluster.nodes.stream()
                .filter(node -> node.host.reports().stream()
                        .anyMatch(report -> report.shard().equals(ShardId.CONTROL) && report.leading()))
                .findFirst();
    }

    private Closeable hangReads(Node sick) throws IOException, InterruptedException {
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Path file = sick.shardFile("files/numbers-0");
        await().until(() -> Files.exists(file));
        Files.move(Files.createLink(root.resolve("link"), pipe), file, StandardCopyOption.ATOMIC_MOVE);
        return () -> {
            try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.deleteIfExists(file);
            }
        };
    }
}
