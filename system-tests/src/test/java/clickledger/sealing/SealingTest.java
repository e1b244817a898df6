package clickledger.sealing;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.ledger.Sealing;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.PeriodStatus.State;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.core.sealing.SealDocument;
import clickledger.core.time.AdvanceClock;
import clickledger.core.time.GetClusterTime;
import clickledger.core.time.SetClock;
import clickledger.recount.Hashing;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the control shard does when the others lag or disagree. The simulation covers crashes and lost messages. */
class SealingTest {
    static final int PERIOD = 21_000;
    private static final long GRACE_MS = 3_600_000;
    private static final long CREATED_MS = PERIOD * DAY_MS + GRACE_MS;
    static final long CUT_MS = CREATED_MS + DAY_MS;
    static final ClusterSpec SPEC = new ClusterSpec(
            "test",
            CREATED_MS,
            true,
            BillingCalendar.of(ZoneOffset.UTC, GRACE_MS, CREATED_MS),
            "USD",
            2,
            1,
            1,
            ClusterSpec.Salting.HOT,
            0,
            1000);

    private final ScriptedCluster cluster = new ScriptedCluster(SPEC);

    @Test
    void startsTheRecountBeforeTheCutAndSealsOnlyAfterIt() {
        advanceTo(CUT_MS - 1);
        // Two nodes get it every 2 s, for a minute.
        assertThat(cluster.answered)
                .filteredOn(new Recounting.Prepare(ShardId.click(0), PERIOD)::equals)
                .hasSizeBetween(50, 62);
        assertThat(status().state()).isEqualTo(State.OPEN);
        assertThat(status().waitingFor()).containsExactly("its cut at 2027-07-02T01:00:00Z");
        advanceTo(CUT_MS);
        assertThat(status().state()).isEqualTo(State.SEALED);
    }

    @Test
    void keepsItsNodeWhileTheLastSegmentIsListedButNotForEver() {
        ScriptedCluster late = new ScriptedCluster(SPEC) {
            @Override
            public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
                return node == 0 && request instanceof Recounting.Recount
                        ? CompletableFuture.failedFuture(
                                new Refusal(Refusal.Code.UNAVAILABLE, Recounting.NOT_YET_ARCHIVED))
                        : super.callNode(node, request, timeoutMs);
            }
        };
        late.ask(new SetClock(CUT_MS));

        late.loop.run(20_000);
        assertThat(late.answered).noneMatch(Recounting.Recount.class::isInstance);
        late.loop.run(20_000);
        assertThat(late.ask(new GetPeriod(PERIOD)).state()).isEqualTo(State.SEALED);
    }

    @Test
    void saysWhatItWaitsForAndThenSealsInOrder() {
        cluster.away.add(ShardId.Kind.LEDGER);
        advanceTo(CUT_MS + DAY_MS);
        assertThat(status().waitingFor())
                .contains("ledger-0 to publish and sum all that is stamped before the cut (it has no leader)");
        assertThat(cluster.ask(new GetPeriod(PERIOD + 1)).waitingFor()).containsExactly("the seal of 2027-07-01");

        cluster.away.clear();
        cluster.loop.run(2000);
        ListPeriods.Page page = cluster.ask(new ListPeriods(0, 3));
        assertThat(page.periods()).map(PeriodStatus::state).containsExactly(State.SEALED, State.SEALED, State.OPEN);
        assertThat(page.nextPeriod()).isNull();
        Seal second = page.periods().get(1).seal();
        assertThat(second.previousHash()).isEqualTo(status().seal().hash());
        assertThat(second.ledgers().values().getFirst().firstInvoiceNumber()).isEqualTo(2);
    }

    @Test
    void adjustsOnceWhenEveryReplicaOfTheLedgerMiscounts() {
        Arrays.fill(cluster.ledgerClicks, 7);
        advanceTo(CUT_MS);
        assertThat(status().seal().clicks()).isEqualTo(5);
        assertThat(status().seal().recount().fastPathClicks()).isEqualTo(7);
        assertThat(status().seal().recount().adjustments()).isEqualTo(1);
    }

    @Test
    void neverAdjustsForOneNodesWrongRecount() {
        cluster.recountedClicks[0] = 4;
        advanceTo(CUT_MS);
        assertThat(status().seal().clicks()).isEqualTo(5);
        assertThat(cluster.answered).noneMatch(Sealing.Adjust.class::isInstance);
    }

    @Test
    void neitherAdjustsNorSealsWhileOnlyTheLedgersLeaderMiscounts() {
        cluster.ledgerClicks[0] = 7;
        advanceTo(CUT_MS);
        assertThat(status().state()).isEqualTo(State.CLOSING);
        assertThat(status().waitingFor()).singleElement().asString().contains("ledger-0 has other sums on");
        assertThat(cluster.answered).noneMatch(Sealing.Adjust.class::isInstance);
    }

    @Test
    void sealsOnlyARootThatTwoReplicasAgreeOn() {
        Arrays.setAll(cluster.invoicesRoots, node -> "root of " + node);
        advanceTo(CUT_MS);
        assertThat(status().waitingFor()).singleElement().asString().contains("ledger-0 has other invoices on node");

        cluster.invoicesRoots[2] = cluster.invoicesRoots[0];
        cluster.loop.run(60_000);
        assertThat(status().seal().ledgers().values().getFirst().invoicesRoot()).isEqualTo("root of 0");
    }

    @Test
    void handsOnATimeThatAShardMissedAndNeverGoesBack() {
        cluster.away.add(ShardId.Kind.CLICK);
        assertThatThrownBy(() -> advanceTo(CREATED_MS + 9)).hasMessageContaining("click-0 doesn't have the time yet");
        cluster.away.clear();
        cluster.loop.run(2000);
        assertThat(cluster.answered).contains(new AdvanceClock(CREATED_MS + 9));
        assertThatThrownBy(() -> advanceTo(CREATED_MS + 8)).hasMessageContaining("forward only");
    }

    @Test
    void keepsItsSealsAndItsTimeInACheckpoint() {
        advanceTo(CUT_MS);
        PeriodStatus sealed = status();
        cluster.restartFromCheckpoint();
        assertThat(status()).isEqualTo(sealed);
        assertThat(cluster.ask(new GetClusterTime()).nowMs()).isEqualTo(CUT_MS);
    }

    @Test
    void theBytesOfASealNeverChange() {
        advanceTo(CUT_MS);
        byte[] document = SealDocument.bytes(SPEC, status().seal());
        assertThat(Hashing.of(document)).isEqualTo(status().seal().hash());
        assertThat(new String(document, UTF_8)).isEqualTo("""
                {"format":2,"cluster_id":"test","period":"2027-07-01","zone":"Z","start_ms":1814400000000,\
                "end_ms":1814486400000,"cut_ms":1814490000000,"currency":"USD","currency_digits":2,"clicks":5,\
                "cost_micros":500,"rules_version":%d,"series":"test","gaps":[],"uneven_days":{},\
                "recount":{"attempts":5,"invalid":0,"duplicates":0,"conflicts":0,"voided":0,\
                "prior_period_clicks":0,"prior_period_cost_micros":0,"unmatched_verdicts":0,"adjustments":0,\
                "adjusted_clicks":0,"adjusted_cost_micros":0},"click_shards":[{"cut_position":5,"files":1,\
                "files_sha256":"f","attempt_segments":[[0,0]],"verdict_segments":[],\
                "rows_digest_from":0,"rows_digest":"0000000000000007","carried":[]}],"ledger_shards":[{\
                "chain_head":"c","clicks":5,"cost_micros":500,"invoices":1,"first_invoice_number":1,\
                "invoices_root":"r","evidence_sha256":"e"}],\
                "previous_seal_hash":"0000000000000000000000000000000000000000000000000000000000000000"}
                """.formatted(ClickRules.VERSION));
    }

    private void advanceTo(long nowMs) {
        cluster.ask(new SetClock(nowMs));
        cluster.loop.run(60_000);
    }

    private PeriodStatus status() {
        return cluster.ask(new GetPeriod(PERIOD));
    }
}
