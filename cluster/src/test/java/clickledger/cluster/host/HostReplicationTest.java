package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.PATIENT_MS;
import static clickledger.cluster.host.TestCluster.SHARD;
import static clickledger.cluster.host.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.group.PlaceReplicas;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.host.TestCluster.Node;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class HostReplicationTest {
    @TempDir
    Path root;

    @Test
    void aLoneNodeRestartsFromItsCheckpointAndLog() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            cluster.add(25, 0);
            cluster.node(1).stop();
            cluster.node(1).start();
            cluster.assertNothingLost();
        }
    }

    @Test
    void aBareMajorityComesBackByItselfAfterAllHaveStopped() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(25, 0);
            cluster.nodes.forEach(Node::stop);
            cluster.node(2).start();
            cluster.node(3).start();
            cluster.assertNothingLost();
        }
    }

    @Test
    void aDeposedLeaderAnswersNoReadAndLosesItsUncommittedEntries() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(3, 0);
            Node old = cluster.leader();
            Object identity = old.identity();
            old.read(true);
            cluster.isolate(old);
            CompletableFuture<?> write = old.host.handle(SHARD, new NumberList.Add(-1, 0));
            assertThatThrownBy(() -> old.read(true)).hasCauseInstanceOf(Refusal.class);
            assertThatThrownBy(write::join).hasCauseInstanceOf(Refusal.class);
            cluster.add(3, 0);
            cluster.heal();
            cluster.assertNothingLost();
            assertThat(old.read(false).all()).doesNotContain(-1L);
            old.stop();
            old.start();
            cluster.assertNothingLost();
            assertThat(old.identity()).isEqualTo(identity);
        }
    }

    @Test
    void aLeaderThatIsHeardButHearsNothingIsReplaced() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node deaf = cluster.leader();
            cluster.others(deaf).forEach(other -> cluster.cut(other, deaf));
            await().until(() -> cluster.others(deaf).stream().anyMatch(Node::leads));
            cluster.add(3, 0);
            cluster.heal();
            cluster.assertNothingLost();
        }
    }

    @Test
    void aReplicaThatTheLogNoLongerReachesCopiesOnlyTheFilesItLacks() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, 3)) {
            cluster.nodes.forEach(node -> node.settings.put("log.keep", "1k"));
            cluster.nodes.forEach(Node::start);
            cluster.add(10, 0);
            Node late = cluster.node(3);
            await().until(() -> Files.exists(late.shardFile("checkpoint")));
            Object identity = late.identity();
            var written = Files.getLastModifiedTime(late.shardFile("files/numbers-0"));
            late.stop();
            cluster.add(25, 1 << 20);
            await().ignoreExceptions()
                    .until(() -> cluster.node(1).segments().size() <= 2
                            && cluster.node(2).segments().size() <= 2);
            late.start();
            cluster.assertNothingLost();
            assertThat(late.identity()).isEqualTo(identity);
            assertThat(Files.getLastModifiedTime(late.shardFile("files/numbers-0")))
                    .isEqualTo(written);
        }
    }

    @Test
    void theLargestEntryIsAppliedAndReplayed() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(1, RaftMember.MAX_ENTRY_BYTES - Long.BYTES);
            cluster.node(2).stop();
            cluster.node(2).start();
            cluster.assertNothingLost();
        }
    }

    @Test
    void aLargerEntryIsRefusedAndStopsNoReplica() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            assertThat(cluster.add(cluster.node(1), RaftMember.MAX_ENTRY_BYTES, 60_000))
                    .failsWithin(Duration.ofMinutes(2))
                    .withThrowableThat()
                    .withMessageContaining("a log entry can't have");
            cluster.assertNothingLost();
        }
    }

    @Test
    void aTaskThatThrowsRestartsItsReplica() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(15, 0);
            assertThatThrownBy(cluster.leader().host.handle(SHARD, new NumberList.Crash())::join)
                    .hasCauseInstanceOf(Refusal.class);
            cluster.assertNothingLost();
        }
    }

    /** By the crash, the scrubber has set a timer of a minute. */
    @Test
    void aReplicaThatHasEndedLeavesTheHeapBeforeItsTimersAreDue() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            cluster.add(15, 0);
            await().during(Duration.ofSeconds(1)).until(cluster.node(1)::leads);
            WeakReference<NumberList> ended = cluster.node(1).newestList;

            assertThatThrownBy(cluster.leader().host.handle(SHARD, new NumberList.Crash())::join)
                    .hasCauseInstanceOf(Refusal.class);

            await().atMost(Duration.ofSeconds(30))
                    .pollInterval(Duration.ofMillis(500))
                    .until(() -> {
                        System.gc();
                        return ended.refersTo(null);
                    });
        }
    }

    @Test
    void fiveReplicasServeWithTwoDestroyedAndTakeBackTheirReplacements() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 5, 5)) {
            cluster.add(15, 0);
            Node leader = cluster.leader();
            List<Node> destroyed = List.of(leader, cluster.others(leader).getFirst());
            for (Node node : destroyed) {
                node.stop();
                TestCluster.deleteFolder(node.home);
            }
            cluster.assertNothingLost();
            destroyed.forEach(Node::start);
            cluster.assertNothingLost();
            cluster.nodes.stream()
                    .filter(node -> !destroyed.contains(node))
                    .limit(2)
                    .forEach(Node::stop);
            cluster.assertNothingLost();
        }
    }

    @Test
    void theLeadLeavesANodeWithAWrongClockOrThatIsStopping() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node wrong = cluster.leader();
            wrong.clockOffsetMs = 86_400_000;
            await().until(() -> cluster.others(wrong).stream().anyMatch(Node::leads));
            wrong.clockOffsetMs = 0;
            Node leaving = cluster.leader();
            leaving.host.handOverLeadership().join();
            await().until(() -> cluster.others(leaving).stream().anyMatch(Node::leads));
            cluster.assertNothingLost();
        }
    }

    @Test
    void theDiskIsLowOnlyWhenNoMajorityHasRoom() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, 3)) {
            cluster.node(1).settings.put("disk.reserve", "9999t");
            cluster.nodes.forEach(Node::start);
            await().ignoreExceptions()
                    .until(() -> !cluster.node(1).leads()
                            && !cluster.leader().read(true).diskLow());
            cluster.node(2).stop();
            cluster.node(2).settings.put("disk.reserve", "9999t");
            cluster.node(2).start();
            await().ignoreExceptions().until(() -> cluster.node(3).read(true).diskLow());
        }
    }

    @Test
    void replicasMoveAndMultiplyWhileServing() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 5, 3)) {
            cluster.add(15, 0);
            Node first = cluster.leader();
            place(cluster, List.of(1, 2, 3, 4, 5));
            cluster.assertNothingLost();
            place(
                    cluster,
                    cluster.others(first).stream().skip(1).map(node -> node.id).toList());
            cluster.assertNothingLost();
            await().until(() -> first.report().isEmpty() && !Files.exists(first.shardFile("")));
        }
    }

    @Test
    void aStartFinishesTheDeletionOfAReplicaThatHasMoved() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            Node left = cluster.node(3);
            place(cluster, List.of(1, 2));
            await().until(() -> !Files.exists(left.shardFile("")));
            left.stop();
            Files.writeString(Files.createDirectories(left.shardFile("files")).resolve("numbers-0"), "left over");
            left.start();
            await().until(() -> !Files.exists(left.shardFile("")));
        }
    }

    /** It waits first, since the newcomer might not know if it had run on another host meanwhile. */
    @Test
    void aVoterThatMissedAMoveElectsTheNewcomer() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 4, 3)) {
            cluster.add(3, 0);
            List<Integer> voters = cluster.leader().report().orElseThrow().voters();
            Node newcomer = cluster.nodes.stream()
                    .filter(node -> !voters.contains(node.id))
                    .findFirst()
                    .orElseThrow();
            Node absent = cluster.node(voters.get(2));
            Node lost = cluster.node(voters.get(1));
            absent.stop();
            place(cluster, Stream.of(lost.id, absent.id, newcomer.id).sorted().toList());
            lost.stop();
            cluster.node(voters.get(0)).stop();

            absent.start();
            await().until(() -> CompletableFuture.supplyAsync(
                            () -> absent.host.member(SHARD).filter(RaftMember::isInDoubt), absent.loop())
                    .join()
                    .isPresent());
            absent.loop().execute(() -> absent.host.member(SHARD).orElseThrow().trust());

            cluster.assertNothingLost();
        }
    }

    private static void place(TestCluster cluster, List<Integer> nodes) {
        await().until(() -> {
            cluster.add(1, 0);
            return cluster.running()
                    .getFirst()
                    .router
                    .callLeader(SHARD, new PlaceReplicas(nodes), PATIENT_MS)
                    .join()
                    .done();
        });
        assertThat(cluster.leader().report().orElseThrow().voters()).isEqualTo(nodes);
    }
}
