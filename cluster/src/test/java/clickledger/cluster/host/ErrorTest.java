package clickledger.cluster.host;

import static clickledger.cluster.host.TestCluster.SHARD;
import static clickledger.cluster.host.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.host.TestCluster.Node;
import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import clickledger.raft.Payload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a full heap ends the process. After any other {@link Error}, nothing may go on half done or wait for ever. */
class ErrorTest {
    @Test
    void anErrorInTheMiddleOfRaftOpensTheLogAgain(@TempDir Path root) throws IOException {
        try (TestCluster cluster = TestCluster.started(root, 1, 1)) {
            cluster.add(3, 0);
            Node node = cluster.node(1);
            RaftMember member = node.host.member(SHARD).orElseThrow();
            Payload failing = () -> {
                throw new OutOfMemoryError("unable to create native thread");
            };
            node.loop()
                    .execute(() -> member.leadership().propose(member.status().term(), failing, () -> {}));

            await().until(member.failure()::isDone);
            cluster.assertNothingLost();
        }
    }

    @Test
    void anErrorInALaterStepEndsTheSteps() {
        CompletableFuture<Done> first = new CompletableFuture<>();
        CompletableFuture<Done> all = Steps.drain(new ArrayDeque<>(List.of(1, 2)), step -> {
            if (step == 2) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return first;
        });
        first.complete(Done.DONE);

        assertThat(all).isCompletedExceptionally();
    }
}
