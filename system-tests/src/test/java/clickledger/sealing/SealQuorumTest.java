package clickledger.sealing;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.sealing.SealingTest.CUT_MS;
import static clickledger.sealing.SealingTest.PERIOD;
import static clickledger.sealing.SealingTest.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Sealing;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.core.time.SetClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Whose word makes a seal, an adjustment or a withdrawal. Node 0 leads each shard. */
class SealQuorumTest {
    private static final List<Integer> ONE = List.of(0);
    private static final List<Integer> THREE = List.of(0, 1, 2);
    private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);

    private List<Integer> controlVoters = THREE;
    private List<Integer> otherVoters = THREE;
    private Set<Integer> denyTheClose = Set.of();
    private Set<Integer> silent = Set.of();
    private final List<String> mends = new ArrayList<>();

    private final ScriptedCluster cluster = new ScriptedCluster(SPEC) {
        @Override
        Object answer(int node, Request<?> request) {
            return request instanceof Sealing.AskClosed && denyTheClose.contains(node) && !hasWithdrawn()
                    ? new Sealing.IsClosed(false)
                    : super.answer(node, request);
        }

        @Override
        public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
            return silent.contains(node)
                    ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no answer"))
                    : super.callReplica(node, shard, request, timeoutMs);
        }

        @Override
        public List<Integer> voters() {
            return controlVoters;
        }

        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return otherVoters;
        }

        @Override
        public void mended(Derived kind, String detail) {
            mends.add(detail);
        }
    };

    @Test
    void aWrongLeaderAndALaggingFollowerOfFiveWithdrawNoSeal() {
        controlVoters = FIVE;
        otherVoters = FIVE;

        sealTwoDaysWhileTheFirstIsDeniedBy(0, 1);

        assertThat(hasWithdrawn()).isFalse();
        assertThat(seal(PERIOD + 1)).isNotNull();
    }

    @Test
    void norDoTheyOfThree() {
        sealTwoDaysWhileTheFirstIsDeniedBy(0, 1);
        assertThat(hasWithdrawn()).isFalse();
        assertThat(seal(PERIOD + 1)).isNull();

        silent = Set.of(2);
        cluster.loop.run(60_000);
        assertThat(hasWithdrawn()).as("while the third's answers are lost").isFalse();

        silent = Set.of();
        denyTheClose = Set.of(0);
        cluster.loop.run(60_000);
        assertThat(hasWithdrawn()).isFalse();
        assertThat(seal(PERIOD + 1)).as("once the follower has caught up").isNotNull();
    }

    @Test
    void norDoesOneReplicaWhileTheControlShardHasYetToGrow() {
        controlVoters = ONE;

        sealTwoDaysWhileTheFirstIsDeniedBy(0);

        assertThat(hasWithdrawn()).isFalse();
    }

    @Test
    void aSealThatNoReplicaKnowsIsWithdrawn() {
        sealTwoDaysWhileTheFirstIsDeniedBy(0, 1, 2);

        assertThat(hasWithdrawn()).isTrue();
    }

    @Test
    void oneReplicasInvoicesAreNotSealedWhileTheControlShardHasYetToGrow() {
        controlVoters = ONE;
        cluster.invoicesRoots[0] = "wrong";

        advanceTo(CUT_MS);

        assertThat(seal(PERIOD).ledgers().values().getFirst().invoicesRoot()).isEqualTo("r");
    }

    @Test
    void norDoesOneReplicasRecountAdjustAnything() {
        controlVoters = ONE;
        cluster.recountedClicks[0] = 7;

        advanceTo(CUT_MS);

        assertThat(seal(PERIOD).clicks()).isEqualTo(5);
    }

    @Test
    void shardsOfOneReplicaSealThoughTheControlShardHasGrown() {
        otherVoters = ONE;
        Arrays.fill(cluster.ledgerClicks, 7);

        advanceTo(CUT_MS);

        assertThat(seal(PERIOD).clicks()).isEqualTo(5);
    }

    private void sealTwoDaysWhileTheFirstIsDeniedBy(Integer... nodes) {
        advanceTo(CUT_MS);
        assertThat(seal(PERIOD)).isNotNull();
        denyTheClose = Set.of(nodes);
        advanceTo(CUT_MS + DAY_MS);
    }

    private boolean hasWithdrawn() {
        return mends.stream().anyMatch(mend -> mend.contains("is withdrawn"));
    }

    private void advanceTo(long nowMs) {
        cluster.ask(new SetClock(nowMs));
        cluster.loop.run(60_000);
    }

    private Seal seal(int period) {
        return cluster.ask(new GetPeriod(period)).seal();
    }
}
