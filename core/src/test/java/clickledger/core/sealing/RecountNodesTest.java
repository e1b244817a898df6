package clickledger.core.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecountNodesTest {
    private static final List<ShardId> SHARDS =
            IntStream.range(0, 27).mapToObj(ShardId::click).toList();

    @Test
    void siblingsOnTheSameNodesAreRecountedSideBySideAndSoAreTheirSecondOpinions() {
        RecountNodes nodes = new RecountNodes(new Grown(0), SHARDS);

        assertThat(SHARDS).map(shard -> nodes.inTurn(shard).get(0)).doesNotHaveDuplicates();
        assertThat(SHARDS).map(shard -> nodes.inTurn(shard).get(1)).doesNotHaveDuplicates();
    }

    @Test
    void anAvoidedNodeComesLastAndItsPeersShareTheWork() {
        RecountNodes nodes = new RecountNodes(new Grown(1), SHARDS);
        List<Integer> chosen =
                SHARDS.stream().map(shard -> nodes.inTurn(shard).getFirst()).toList();

        assertThat(nodes.inTurn(ShardId.click(9))).hasSize(3).endsWith(1);
        assertThat(chosen).doesNotContain(1).allMatch(node -> Collections.frequency(chosen, node) <= 2);
    }

    @Test
    void eachNodeFollowsTwoShardsWhoeverIsAvoided() {
        RecountNodes nodes = new RecountNodes(new Grown(1), SHARDS);

        assertThat(SHARDS).map(shard -> nodes.followers(shard).get(0)).doesNotHaveDuplicates();
        assertThat(SHARDS).map(shard -> nodes.followers(shard).get(1)).doesNotHaveDuplicates();
        assertThat(SHARDS)
                .map(nodes::followers)
                .isEqualTo(SHARDS.stream()
                        .map(new RecountNodes(new Grown(0), SHARDS)::followers)
                        .toList());
    }

    /** Shards 0, 9 and 18 share three nodes, and so on. */
    private record Grown(int avoided) implements Shards {
        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return IntStream.rangeClosed(1, 3)
                    .mapToObj(place -> shard.index() % 9 * 3 + place)
                    .toList();
        }

        @Override
        public boolean isAvoided(int node) {
            return node == avoided;
        }

        @Override
        public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
            throw new AssertionError(request);
        }

        @Override
        public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
            throw new AssertionError(request);
        }

        @Override
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            throw new AssertionError(request);
        }
    }
}
