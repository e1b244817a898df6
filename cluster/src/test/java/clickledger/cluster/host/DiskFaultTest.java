package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.await;
import static clickledger.cluster.host.TestCluster.copyFolder;
import static clickledger.cluster.host.TestCluster.flipBit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.host.TestCluster.Node;
import clickledger.cluster.log.TornWrite;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DiskFaultTest {
    /** Several election timeouts. */
    private static final Duration LONG_ENOUGH_TO_ELECT = Duration.ofSeconds(3);

    @TempDir
    Path root;

    enum Loss {
        EMPTY_DISK,
        EMPTY_DISK_AND_MARKS,
        OLD_DISK,
        SHORTENED_LOG,
        FLIPPED_LAST_ENTRY
    }

    /** C is down, A and B confirm, B forgets, A is cut off. B and C are a majority that lacks confirmed data. */
    @ParameterizedTest
    @EnumSource
    void aForgetfulNodeAndALaggingOneDoNotServe(Loss loss) throws IOException {

        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node a = cluster.node(1);
            Node b = cluster.node(2);
            Node c = cluster.node(3);
            cluster.add(2, 0);
            c.stop();
            cluster.add(1, 0);
            copyFolder(b.data(), root.resolve("old"));
            cluster.add(3, 0);
            a.stop();
            b.stop();
            Object identity = b.identity();
            inflict(loss, b);
            b.start();
            c.start();
            await().during(LONG_ENOUGH_TO_ELECT)
                    .until(() -> cluster.running().stream()
                            .flatMap(node -> node.host.reports().stream())
                            .noneMatch(report -> report.shard().equals(TestCluster.SHARD) && report.serving()));
            assertThat(c.report().orElseThrow().appliedIndex()).isEqualTo(-1);
            a.start();
            cluster.assertNothingLost();
            assertThat(b.identity()).isNotEqualTo(identity);
            a.stop();
            cluster.assertNothingLost();
        }
    }

    @Test
    void theOtherNodesRevealAMachineThatWasRolledBackWithItsMarks() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node rolledBack = cluster.node(3);
            cluster.assertNothingLost();
            copyFolder(rolledBack.home, root.resolve("old"));
            cluster.add(3, 0);
            cluster.assertNothingLost();
            rolledBack.stop();
            Object identity = rolledBack.identity();
            copyFolder(root.resolve("old"), rolledBack.home);
            rolledBack.start();
            cluster.assertNothingLost();
            assertThat(rolledBack.identity()).isNotEqualTo(identity);
        }
    }

    @Test
    void noGroupIsFoundedUntilAllItsFoundersHaveMet() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, 3)) {
            cluster.node(1).start();
            cluster.node(2).start();
            await().during(LONG_ENOUGH_TO_ELECT)
                    .until(() -> cluster.running().stream().noneMatch(Node::serves));
            cluster.node(3).start();
            cluster.assertNothingLost();
        }
    }

    @Test
    void aTornTailOnEveryNodeCostsNoVote() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(5, 0);
            cluster.nodes.forEach(Node::stop);
            byte[] torn = new byte[700];
            Arrays.fill(torn, (byte) 0x91);
            torn[1] = 0x10;
            for (Node node : cluster.nodes) {
                TornWrite.appendInSectors(node.segments().getLast(), torn);
            }
            cluster.nodes.forEach(Node::start);
            cluster.assertNothingLost();
        }
    }

    @Test
    void damagedFilesAreRepairedWhetherAReaderOrTheScrubberFindsThem() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(25, 0);
            cluster.assertNothingLost();
            Path read = cluster.node(1).shardFile("files/numbers-0");
            Path unread = cluster.node(2).shardFile("files/numbers-1");
            Path sound = cluster.node(3).shardFile("files/numbers-1");
            flipBit(read, 5);
            Files.delete(unread);
            assertThatThrownBy(() -> cluster.node(1).read(false)).hasMessageContaining("damaged");
            await().ignoreExceptions().until(() -> Files.mismatch(unread, sound) < 0);
            cluster.assertNothingLost();
        }
    }

    @Test
    void aStartThatMissesARecentFileLooksForTheOldOnesToo() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node node = cluster.node(2);
            cluster.add(140 * NumberList.NUMBERS_PER_FILE, 0);
            await().until(() -> Files.exists(node.shardFile("files/numbers-139")));
            node.stop();
            Files.delete(node.shardFile("files/numbers-1"));
            Files.delete(node.shardFile("files/numbers-100"));
            node.start();
            await().until(node::serves);
            assertThat(node.shardFile("files/numbers-1")).exists();
        }
    }

    /** The scrubber is too slow to find any of them. */
    @Test
    void anAbsentOldFileIsFetchedSoonAfterAStartThatRepairsOnlyRecentOnes() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node node = cluster.node(2);
            cluster.add(150 * NumberList.NUMBERS_PER_FILE, 0);
            await().until(() ->
                    cluster.nodes.stream().allMatch(each -> Files.exists(each.shardFile("files/part-149.part"))));
            node.stop();
            Path foundByAStart = node.shardFile("files/numbers-100");
            Path foundByAReader = node.shardFile("files/numbers-0");
            Files.delete(node.shardFile("files/numbers-3"));
            Files.write(foundByAStart, new byte[1]);
            flipBit(foundByAReader, 5);
            node.settings.put("scrub.rate", "1k");

            node.start();
            await().until(node::serves);
            assertThat(foundByAStart).hasSameBinaryContentAs(cluster.node(1).shardFile("files/numbers-100"));
            assertThatThrownBy(() -> node.read(false)).hasMessageContaining("damaged");
            await().until(() -> Files.mismatch(foundByAReader, cluster.node(1).shardFile("files/numbers-0")) < 0);

            await().until(() -> Files.exists(node.shardFile("files/numbers-3")));
        }
    }

    @Test
    void oldFilesThatGoWhileANodeRunsAreFetchedLongBeforeTheScrubberComesToThem() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, 3)) {
            Node node = cluster.node(2);
            node.settings.put("scrub.rate", "1k");
            cluster.nodes.forEach(Node::start);
            cluster.add(20 * NumberList.NUMBERS_PER_FILE, 0);
            await().until(() ->
                    cluster.nodes.stream().allMatch(each -> Files.exists(each.shardFile("files/part-19.part"))));

            Files.delete(node.shardFile("files/numbers-3"));

            await().until(() -> Files.exists(node.shardFile("files/numbers-3")));
        }
    }

    @Test
    void aSuspectedCarriedFileThatNoCheckpointNamesYetIsNotDeleted() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            Node node = cluster.node(1);
            cluster.add(1, 0);
            String name = ArchiveNames.ofCarried("attempts", TestCluster.SHARD, 20_000, "0".repeat(64));
            Path carried = Files.write(node.shardFile("files/" + name), new byte[] {1});

            node.host.reportDamage(TestCluster.SHARD, name);
            await().until(() -> node.host.hostReport().replicaFailures() > 0);
            cluster.add(1, 0);

            assertThat(carried).exists();
        }
    }

    /** A start deletes the suspects that no checkpoint names. Only an archive file is traced to its part directly. */
    @ParameterizedTest
    @ValueSource(strings = {"", FileStore.ARCHIVE_SUFFIX})
    void theOnlyCopyOfADamagedOldFileOutlivesTheRestartThatItCauses(String suffix) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, 1)) {
            Node node = cluster.node(1);
            node.fileSuffix = suffix;
            node.start();
            cluster.add(134 * NumberList.NUMBERS_PER_FILE, 0);
            await().until(() -> Files.exists(node.shardFile("files/part-133.part")));
            Path old = node.shardFile("files/numbers-1" + suffix);
            flipBit(old, 5);

            assertThatThrownBy(() -> node.read(false)).hasMessageContaining("damaged");
            await().until(() -> node.router
                            .callNode(1, new HostReport.Read(), TestCluster.PATIENT_MS)
                            .join()
                            .replicaFailures()
                    > 0);
            cluster.add(1, 0);

            assertThat(old).exists();
        }
    }

    @Test
    void aDamagedCheckpointOrVoteIsNoticedAtStart() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node node = cluster.node(2);
            cluster.add(15, 0);
            await().until(() -> Files.exists(node.shardFile("checkpoint")));
            node.stop();
            flipBit(node.shardFile("checkpoint"), 20);
            node.start();
            cluster.assertNothingLost();
            node.stop();
            Object identity = node.identity();
            Files.writeString(node.logFiles("raft-meta").getFirst(), "term=0\nvotedFor=\n");
            node.start();
            cluster.assertNothingLost();
            assertThat(node.identity()).isNotEqualTo(identity);
        }
    }

    @Test
    void aCheckpointThatIsUnreadableForAWhileIsNotThrownAway() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, 1)) {
            Node node = cluster.node(1);
            node.settings.put("log.keep", "1k");
            node.start();
            cluster.add(25, 1 << 20);
            await().ignoreExceptions().until(() -> node.segments().size() <= 2);
            node.stop();
            byte[] sound = Files.readAllBytes(node.shardFile("checkpoint"));
            flipBit(node.shardFile("checkpoint"), 20);
            node.start();
            await().until(() -> node.router
                            .callNode(1, new HostReport.Read(), TestCluster.PATIENT_MS)
                            .join()
                            .replicaFailures()
                    > 0);

            Files.write(node.shardFile("checkpoint"), sound, StandardOpenOption.WRITE);
            cluster.assertNothingLost();
        }
    }

    /** A bad sector fails a direct read in other words than a cached one, and in the machine's language. */
    @Test
    void aLogThatOpensButCannotBeReadIsDamagedWhateverTheSystemCallsThat() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(5, 0);
            Node node = cluster.node(2);
            node.stop();
            Path origin = node.logFiles("raft-meta").getFirst();
            Files.delete(origin);
            Files.createDirectory(origin);
            node.start();
            await().until(node::serves);
            cluster.assertNothingLost();
        }
    }

    @Test
    void aRollThatAPowerCutInterruptedCostsNoVote() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            cluster.add(5, 0);
            Node node = cluster.node(1);
            long nextIndex = node.report().orElseThrow().appliedIndex() + 1;
            node.stop();
            Path open = node.segments().getLast();
            Files.writeString(open.resolveSibling("log_inprogress_" + nextIndex), "RaftLog1");
            node.start();
            cluster.assertNothingLost();
        }
    }

    /** What Ratis leaves behind if an election meets a full disk. */
    @Test
    void anEmptiedVoteFileOnEveryNodeCostsNoVote() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(5, 0);
            cluster.nodes.forEach(Node::stop);
            for (Node node : cluster.nodes) {
                Files.write(node.logFiles("raft-meta").getFirst(), new byte[0]);
            }
            cluster.nodes.forEach(Node::start);
            cluster.assertNothingLost();
        }
    }

    @Test
    void anotherNodesDiskIsRefused() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.nodes.forEach(Node::stop);
            copyFolder(cluster.node(1).data(), cluster.node(2).data());
            assertThatThrownBy(cluster.node(2)::start)
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("holds the data of node 1");
        }
    }

    private void inflict(Loss loss, Node node) throws IOException {
        Path log = node.segments().getLast();
        switch (loss) {
            case EMPTY_DISK -> TestCluster.deleteFolder(node.data());
            case EMPTY_DISK_AND_MARKS -> TestCluster.deleteFolder(node.home);
            case OLD_DISK -> copyFolder(root.resolve("old"), node.data());
            case SHORTENED_LOG -> Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 3));
            case FLIPPED_LAST_ENTRY -> flipBit(log, Files.size(log) - 10);
        }
    }
}
