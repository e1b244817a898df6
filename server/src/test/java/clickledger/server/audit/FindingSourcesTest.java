package clickledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.server.recount.FindingLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FindingSourcesTest {
    private static final FindingLists.Page PAGE = new FindingLists.Page(List.of(), List.of());

    private final Map<Integer, String> refusals = new HashMap<>();
    private final List<Integer> asked = new ArrayList<>();
    private final FindingSources sources = new FindingSources(new Nodes());

    @Test
    void aStaleReplicaIsPassedOverAndThenAskedLast() {
        refusals.put(2, "this replica still lacks 1 segments of the archive");

        assertThat(read(1)).isSameAs(PAGE);
        assertThat(read(4)).isSameAs(PAGE);

        assertThat(asked).containsExactly(2, 3, 3);
    }

    @Test
    void aReplicaThatIsMakingTheListIsLeftToIt() {
        refusals.put(1, "the period is being recounted for this list; ask again soon");

        assertThatThrownBy(() -> read(0)).hasMessageContaining("ask again soon");
        assertThat(asked).containsExactly(1);
    }

    @Test
    void failsOnceEveryReplicaHas() {
        List.of(1, 2, 3).forEach(node -> refusals.put(node, "node " + node + " did not answer in time"));

        assertThatThrownBy(() -> read(2)).hasMessageContaining("did not answer in time");
        assertThat(asked).containsExactly(3, 1, 2);
    }

    private FindingLists.Page read(int shard) {
        return sources.read(new FindingLists.Read(ShardId.click(shard), 21_000, true, 0, 10))
                .join();
    }

    private final class Nodes implements Shards {
        @Override
        @SuppressWarnings("unchecked")
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            asked.add(node);
            return refusals.containsKey(node)
                    ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, refusals.get(node)))
                    : CompletableFuture.completedFuture((R) PAGE);
        }

        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return List.of(3, 1, 2);
        }

        @Override
        public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
            throw new AssertionError(request);
        }

        @Override
        public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
            throw new AssertionError(request);
        }
    }
}
