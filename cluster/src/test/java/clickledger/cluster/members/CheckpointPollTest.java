package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.TermScope;
import clickledger.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 1 is silent, and node 2 has the checkpoint at {@code storedIndex}. */
class CheckpointPollTest implements CheckpointPoll.Replicas {
    private final ManualLoop loop = new ManualLoop();
    private final CompletableFuture<Checkpoint> silence = new CompletableFuture<>();
    private final List<Long> sent = new ArrayList<>();
    private long storedIndex = 5;
    private int unanswered;

    @Test
    void aSilentNodeDelaysNothingAndNoCheckpointIsSentTwice() {
        CompletableFuture<Optional<Checkpoint>> found = awaitIndex(9);
        loop.run(20);
        storedIndex = 7;
        loop.run(20);
        storedIndex = 9;
        loop.run(4);

        assertThat(found.resultNow()).map(Checkpoint::index).contains(9L);
        assertThat(sent).containsExactly(7L, 9L);
        assertThat(unanswered).isOne();
    }

    @Test
    void itGivesUpOnlyOnceNoAnswerIsUnderWay() {
        CompletableFuture<Optional<Checkpoint>> found = awaitIndex(9);
        loop.run(4000);
        assertThat(found).isNotDone();

        silence.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "timed out"));
        loop.run(1000);
        assertThat(found).isCompletedWithValue(Optional.empty());
    }

    private CompletableFuture<Optional<Checkpoint>> awaitIndex(long index) {
        return new CheckpointPoll(loop, new TermScope(loop), this, 5, stored -> stored.index() >= index).await(3000);
    }

    @Override
    public List<Integer> nodes() {
        return List.of(1, 2);
    }

    @Override
    public CompletableFuture<Checkpoint> checkpointAfter(int node, long index) {
        if (node == 1) {
            unanswered++;
            return silence;
        }
        if (storedIndex <= index) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.NOT_FOUND, "none"));
        }
        sent.add(storedIndex);
        return CompletableFuture.completedFuture(new Checkpoint(storedIndex, new byte[0], List.of()));
    }
}
