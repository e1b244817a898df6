package clickledger.sealing;

import static clickledger.sealing.SealingTest.CUT_MS;
import static clickledger.sealing.SealingTest.PERIOD;
import static clickledger.sealing.SealingTest.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Recounting;
import clickledger.core.time.SetClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which node the control shard waits for, when a recount takes ten minutes on each. Every test begins half way. */
class SlowRecountTest {
    private static final long RECOUNT_MS = 600_000;

    private final Map<Integer, Long> startsMs = new HashMap<>();
    private List<Integer> serving = List.of(0, 1, 2);
    private int failing = -1;

    private final ScriptedCluster cluster = new ScriptedCluster(SPEC) {
        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return serving;
        }

        @Override
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            if (request instanceof Recounting.Recount && node == failing && hasEnded(node)) {
                startsMs.remove(node);
                return CompletableFuture.failedFuture(
                        new Refusal(Refusal.Code.UNAVAILABLE, Recounting.FAILED + "the disk is full"));
            }
            return super.callNode(node, request, timeoutMs);
        }

        @Override
        Object answer(int node, Request<?> request) {
            return request instanceof Recounting.Recount && !hasEnded(node)
                    ? new Recounting.Progress(null)
                    : super.answer(node, request);
        }

        private boolean hasEnded(int node) {
            return loop.elapsedMs() - startsMs.computeIfAbsent(node, _ -> loop.elapsedMs()) >= RECOUNT_MS;
        }
    };

    @BeforeEach
    void recountHalf() {
        cluster.ask(new SetClock(CUT_MS));
        cluster.loop.run(RECOUNT_MS / 2);
    }

    @Test
    void aReplicaThatIsAwayForAMomentKeepsItsRecount() {
        takeTheFirstAwayFor(3000);

        assertSealedWithin(RECOUNT_MS / 2);
        assertThat(startsMs).containsOnlyKeys(0);
    }

    @Test
    void afterALongerAbsenceTheFirstToFinishCounts() {
        takeTheFirstAwayFor(20_000);

        assertSealedWithin(RECOUNT_MS / 2);
        assertThat(startsMs).hasSize(2);
    }

    @Test
    void aNodeThatReturnsWithoutItsWorkHoldsNothingUp() {
        takeTheFirstAwayFor(60_000);
        startsMs.remove(0);

        assertSealedWithin(RECOUNT_MS - 50_000);
    }

    @Test
    void aNodeWhoseRecountAlwaysFailsLateIsLeft() {
        failing = 0;

        assertSealedWithin(2 * RECOUNT_MS);
    }

    @Test
    void theNextRecountDoesNotHideWhyTheLastFailed() {
        failing = 0;

        cluster.loop.run(RECOUNT_MS);

        assertThat(cluster.ask(new GetPeriod(PERIOD)).waitingFor())
                .anyMatch(reason -> reason.contains("running on node") && reason.contains("the disk is full"));
    }

    private void takeTheFirstAwayFor(long durationMs) {
        serving = List.of(1, 2);
        cluster.loop.run(durationMs);
        serving = List.of(0, 1, 2);
    }

    private void assertSealedWithin(long durationMs) {
        cluster.loop.run(durationMs);
        assertThat(cluster.ask(new GetPeriod(PERIOD)).seal()).isNotNull();
    }
}
