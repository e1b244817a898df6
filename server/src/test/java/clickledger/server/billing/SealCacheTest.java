package clickledger.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ByShard;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.NodeServices;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SealCacheTest {
    private static final int DAY = FakeCluster.SPEC.firstPeriod();

    private final Control control = new Control();
    private long seconds;
    private final SealCache cache = new SealCache(
            new NodeServices(FakeCluster.SPEC, true, control, null, List::of, Set::of, _ -> true, null),
            () -> TimeUnit.SECONDS.toNanos(seconds));

    @Test
    void anOldSealIsShownOnlyWhileTheControlShardIsAway() {
        control.answer = CompletableFuture.completedFuture(sealed("old"));
        assertThat(shownAt(0)).isEqualTo("old");
        control.voters = List.of();
        control.answer = CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no leader"));
        assertThat(shownAt(31)).isEqualTo("old");
        control.answer = new CompletableFuture<>();
        assertThat(shownAt(32)).as("without another wait").isEqualTo("old");

        control.voters = List.of(1, 2, 3);
        control.answer = CompletableFuture.completedFuture(sealed("new"));

        assertThat(shownAt(33)).isEqualTo("new");
    }

    @Test
    void aSlowAnswerIsAsOldAsItsQuestion() {
        CompletableFuture<Seal> first = cache.of(DAY);
        seconds = 3;
        control.answer.complete(sealed("old"));
        assertThat(first).isCompleted();
        control.answer = CompletableFuture.completedFuture(sealed("new"));

        assertThat(shownAt(29)).isEqualTo("old");
        assertThat(shownAt(31)).isEqualTo("new");
    }

    private String shownAt(long second) {
        seconds = second;
        return cache.of(DAY).resultNow().hash();
    }

    private static PeriodStatus sealed(String hash) {
        Seal seal = new Seal(
                "test",
                DAY,
                "USD",
                0,
                0,
                0,
                0,
                BigInteger.ZERO,
                null,
                ByShard.none(),
                ByShard.none(),
                "",
                hash,
                2,
                null,
                true,
                null);
        return new PeriodStatus(DAY, PeriodStatus.State.SEALED, List.of(), seal);
    }

    private static final class Control implements Shards {
        CompletableFuture<PeriodStatus> answer = new CompletableFuture<>();
        List<Integer> voters = List.of(1, 2, 3);

        @Override
        @SuppressWarnings("unchecked")
        public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
            return (CompletableFuture<R>) answer;
        }

        @Override
        public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return voters;
        }
    }
}
