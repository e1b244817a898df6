package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.SHARD;
import static clickledger.cluster.host.TestCluster.await;

import clickledger.cluster.host.TestCluster.Node;
import clickledger.raft.Testimony;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with the real history restarts beside a second founding, before either side has learned of the other. */
class OtherFoundingTest {
    @TempDir
    Path root;

    @Test
    void aSurvivorThatTheOtherLeaderHasAnsweredStillVotesWithItsOwnFellow() throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 3, 3)) {
            cluster.add(5, 0);
            cluster.assertNothingLost();
            long realTerm = termOf(cluster.leader());
            cluster.nodes.forEach(Node::stop);
            for (Node node : cluster.nodes) {
                Files.move(node.home, realHome(node));
            }
            cluster.foundAgain();
            leadPast(cluster, realTerm);

            cluster.node(3).stop();
            cluster.cutRoutesOf(cluster.node(3));
            AtomicInteger answers = countLeadersAnswers(cluster);
            putBack(cluster.node(3));
            await().until(() -> answers.get() >= 3);
            cluster.node(1).stop();
            cluster.node(2).stop();
            cluster.heal();
            putBack(cluster.node(1));

            cluster.awaitSettled();
            cluster.assertNothingLost();
        }
    }

    /** Only a first election that knew no cluster time can have a lower term. */
    private static void leadPast(TestCluster cluster, long term) {
        for (Node leader = cluster.leader(); termOf(leader) <= term; leader = cluster.leader()) {
            leader.stop();
            leader.start();
            cluster.awaitSettled();
        }
    }

    private static AtomicInteger countLeadersAnswers(TestCluster cluster) {
        AtomicInteger count = new AtomicInteger();
        cluster.onAnswer = (request, answer) -> {
            if (request instanceof Doubts.Testify ask
                    && ask.shard().equals(SHARD)
                    && answer instanceof Doubts.Testified(Testimony testimony)
                    && testimony.lead() == Testimony.Lead.CONFIRMED) {
                count.incrementAndGet();
            }
        };
        return count;
    }

    private static long termOf(Node node) {
        return node.host.member(SHARD).orElseThrow().status().term();
    }

    private void putBack(Node node) throws IOException {
        TestCluster.deleteFolder(node.home);
        Files.move(realHome(node), node.home);
        node.start();
    }

    private Path realHome(Node node) {
        return root.resolve("real" + node.id);
    }
}
