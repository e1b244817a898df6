package clickledger.sealing;

import static clickledger.sealing.SealingTest.CUT_MS;
import static clickledger.sealing.SealingTest.PERIOD;
import static clickledger.sealing.SealingTest.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FormatVersion;
import clickledger.core.ledger.Sealing;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.core.time.SetClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who recounts a period ahead of its cut, and what their word counts for. */
class QuickSealingTest {
    enum Trouble {
        SLOW,
        SILENT,
        LAGGING
    }

    private final Set<Integer> prepared = new HashSet<>();
    private final Set<Integer> askedQuickly = new HashSet<>();
    private final Set<Integer> askedForSql = new HashSet<>();
    private final List<String> mends = new ArrayList<>();
    private List<Integer> serving = List.of(0, 1, 2);
    private int avoided = -1;
    private int version = FormatVersion.newest();
    private long quickClicks = 5;
    private Trouble ofTheFirst;

    private final ScriptedCluster cluster = new ScriptedCluster(SPEC) {
        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return serving;
        }

        @Override
        public List<Integer> votingNodes(ShardId shard) {
            return List.of(0, 1, 2);
        }

        @Override
        public boolean isAvoided(int node) {
            return node == avoided;
        }

        @Override
        public int formatVersion() {
            return version;
        }

        @Override
        public void mended(Derived kind, String detail) {
            mends.add(detail);
        }

        @Override
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            if (!(request instanceof Recounting.Recount)
                    || node != 0
                    || ofTheFirst == null
                    || ofTheFirst == Trouble.SLOW) {
                return super.callNode(node, request, timeoutMs);
            }
            boolean isSilent = ofTheFirst == Trouble.SILENT;
            CompletableFuture<R> answer = new CompletableFuture<>();
            Refusal refusal =
                    new Refusal(Refusal.Code.UNAVAILABLE, isSilent ? "no answer" : Recounting.NOT_YET_ARCHIVED);
            loop.schedule(isSilent ? timeoutMs : 0, () -> answer.completeExceptionally(refusal));
            return answer;
        }

        @Override
        Object answer(int node, Request<?> request) {
            if (request instanceof Recounting.Prepare prepare && prepare.period() == PERIOD) {
                prepared.add(node);
            }
            if (!(request instanceof Recounting.Recount recount)) {
                return super.answer(node, request);
            }
            (recount.quick() ? askedQuickly : askedForSql).add(node);
            recountedClicks[node] = recount.quick() ? quickClicks : 5;
            Object answer = super.answer(node, request);
            recountedClicks[node] = 5;
            return node == 0 && ofTheFirst == Trouble.SLOW ? new Recounting.Progress(null) : answer;
        }
    };

    @Test
    void twoReplicasFollowTheDayWhoeverLeadsOrIsAvoidedAndOneThatIsDoneSealsIt() {
        followTheDay();
        avoided = 0;
        cluster.restartFromCheckpoint();
        followTheDay();

        assertThat(sealWithin(1000)).isNotNull();
        assertThat(prepared).containsExactly(0, 1);
        assertThat(askedQuickly).containsExactly(1);
        assertThat(askedForSql).isEmpty();
    }

    @Test
    void theThirdStandsInForOneThatDoesNotServeAndTheOtherSeals() {
        serving = List.of(1, 2);
        followTheDay();

        assertThat(sealWithin(1000)).isNotNull();
        assertThat(prepared).containsExactly(1, 2);
        assertThat(askedQuickly).containsExactly(1);
    }

    @ParameterizedTest
    @EnumSource
    void theSecondFollowerSealsIfTheFirstIsInTrouble(Trouble trouble) {
        followTheDay();
        ofTheFirst = trouble;

        assertThat(sealWithin(trouble == Trouble.SLOW ? 1000 : 12_000)).isNotNull();
        assertThat(askedQuickly).contains(1).doesNotContain(2);
    }

    @Test
    void aQuickRecountThatDiffersAdjustsNothingAndIsReported() {
        quickClicks = 6;

        assertThat(sealWithin(5000).recount().clicks()).isEqualTo(5);
        assertThat(cluster.answered).noneMatch(Sealing.Adjust.class::isInstance);
        assertThat(mends).singleElement().asString().contains("the quick recount of 2027-07-01 of click-0 differed");
    }

    @Test
    void aLedgerThatDiffersIsAdjustedByTwoRecountsOfTheSql() {
        Arrays.fill(cluster.ledgerClicks, 7);

        assertThat(sealWithin(5000).recount().adjustedClicks()).isEqualTo(-2);
        assertThat(askedForSql).hasSize(2);
        assertThat(mends).isEmpty();
    }

    /** A node of the last release would run its SQL for each hint, and can't read the request. */
    @Test
    void nothingIsQuickUntilTheUpgradeIsFinished() {
        version = 4;
        followTheDay();

        assertThat(sealWithin(1000)).isNotNull();
        assertThat(prepared).isEmpty();
        assertThat(askedQuickly).isEmpty();
    }

    private void followTheDay() {
        cluster.ask(new SetClock(CUT_MS - 60_000));
        cluster.loop.run(10_000);
    }

    private Seal sealWithin(long durationMs) {
        cluster.ask(new SetClock(CUT_MS));
        cluster.loop.run(durationMs);
        return cluster.ask(new GetPeriod(PERIOD)).seal();
    }
}
