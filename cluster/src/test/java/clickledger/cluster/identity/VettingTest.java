package clickledger.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.Witness.ShardMark;
import clickledger.cluster.identity.Witness.Testimony;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VettingTest implements Transport {
    private static final ShardId SHARD = ShardId.click(0);

    private final Vetting vetting = new Vetting(this);
    private Handler<Vote, ?> inbox;

    @Format("test.vetting-test.vote")
    record Vote() implements Request<Done> {}

    @Test
    void aNodeThatAnswersLateStillStopsAnOldDisk() {
        vetting.serve(Vote.class, (_, _) -> CompletableFuture.completedFuture(Done.DONE));
        assertThat(vetting.believe(SHARD, mark(10))).isEmpty();
        assertTalksTo(3, false);

        vetting.heard(3, testimony(11));
        assertTalksTo(3, false);
        assertThat(vetting.objection(SHARD)).get().asString().contains("node 3");
        assertThat(vetting.believe(SHARD, mark(12)))
                .as("after the log has grown again")
                .isPresent();

        vetting.disown(SHARD);
        assertTalksTo(3, true);
    }

    @Test
    void aSoundDiskIsClearedByANodesFirstAnswer() {
        vetting.serve(Vote.class, (_, _) -> CompletableFuture.completedFuture(Done.DONE));
        vetting.believe(SHARD, mark(10));
        vetting.heard(3, testimony(10));
        vetting.heard(3, testimony(20));
        assertThat(vetting.objection(SHARD)).isEmpty();
        assertTalksTo(3, true);
        assertTalksTo(1, false);
    }

    private void assertTalksTo(int node, boolean expected) {
        assertThat(vetting.call(node, new Vote(), 1).isCompletedExceptionally()).isNotEqualTo(expected);
        assertThat(inbox.handle(node, new Vote()).isCompletedExceptionally()).isNotEqualTo(expected);
    }

    private static Mark mark(long index) {
        return new Mark(7, 2, index);
    }

    private static Testimony testimony(long index) {
        return new Testimony(2, 1, List.of(new ShardMark(SHARD, mark(index))));
    }

    @Override
    public int self() {
        return 2;
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return new CompletableFuture<>();
    }

    @Override
    @SuppressWarnings("unchecked") // The test serves nothing but votes.
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        inbox = (Handler<Vote, ?>) handler;
    }
}
