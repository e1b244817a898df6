package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.AMBIGUOUS;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.core.model.ItemStatus.TOO_OLD;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static clickledger.testkit.CountingModel.HORIZON_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.backfill.PreviewBackfill;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The histories that a simpler reading of the rules for backfills would bill wrongly. */
class BackfillRulesTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 10));

    @Test
    void itReachesFourteenDaysBack() {
        shard.advanceTo(START_MS + 14 * DAY_MS);
        assertThat(shard.store(row("c", START_MS - 1), row("c", START_MS), click("d", START_MS)))
                .containsExactly(TOO_OLD, ACCEPTED, TOO_OLD);
    }

    @Test
    void aLateClickAndItsRoundedRowBillOnce() {
        assertThat(storeAt(DAY_MS, click("c", START_MS))).isEqualTo(ACCEPTED);
        assertThat(storeAt(5 * DAY_MS, row("c", START_MS - 12 * HOUR_MS))).isEqualTo(DUPLICATE);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRowWithTheTimeOfARetryIsADuplicate() {
        for (int day = 0; day < 3; day++) {
            storeAt(day * DAY_MS, click("c", START_MS + day * DAY_MS));
        }
        assertThat(storeAt(9 * DAY_MS, row("c", START_MS + 2 * DAY_MS))).isEqualTo(DUPLICATE);
    }

    @Test
    void aRowDoesNotSwallowTodaysClickWithItsId() {
        assertThat(storeAt(5 * DAY_MS, row("c", START_MS))).isEqualTo(ACCEPTED);
        assertThat(storeAt(5 * DAY_MS, click("c", START_MS + 5 * DAY_MS))).isEqualTo(ACCEPTED);
        assertThat(storeAt(5 * DAY_MS, row("c", START_MS))).isEqualTo(DUPLICATE);
        assertThat(storeAt(6 * DAY_MS, click("c", START_MS + 5 * DAY_MS))).isEqualTo(DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void anOrdinaryRetrySeesTheBackfilledClick() {
        assertThat(storeAt(0, row("c", START_MS - 12 * HOUR_MS))).isEqualTo(ACCEPTED);
        assertThat(storeAt(DAY_MS, click("c", START_MS))).isEqualTo(DUPLICATE);
    }

    @Test
    void aVoidWithNoTimeIsRejectedBetweenTwoClicks() {
        storeAt(5 * DAY_MS, click("c", START_MS + 5 * DAY_MS));
        storeAt(5 * DAY_MS, row("c", START_MS));
        assertThat(shard.store(voidOf("v", "c", null), voidOf("v", "c", START_MS + 1000)))
                .containsExactly(AMBIGUOUS, ACCEPTED);
        assertThat(shard.call(new ReadStory("c", START_MS)).click().isVoid()).isTrue();
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void anUnmatchedVoidTakesItsBackfilledClickAndNoLaterOne() {
        assertThat(shard.store(voidOf("v", "c", null))).containsExactly(PENDING);
        storeAt(9 * DAY_MS, row("c", START_MS + HORIZON_MS + 1));
        assertThat(shard.netClicks()).isOne();
        shard.restart();
        assertThat(storeAt(9 * DAY_MS, row("c", START_MS))).isEqualTo(ACCEPTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aBackfilledDuplicateEndsAWaitToo() {
        shard.store(click("c", START_MS));
        shard.advanceTo(START_MS + 2 * DAY_MS);
        assertThat(shard.store(voidOf("v", "c", null))).containsExactly(PENDING);
        assertThat(storeAt(9 * DAY_MS, row("c", START_MS))).isEqualTo(DUPLICATE);
        assertThat(shard.netClicks()).isZero();
    }

    /** It is the shard's first backfilled row, and its time is not its click's. */
    @Test
    void thatVoidTakesTheClickAndNotTheDuplicate() {
        shard.store(click("c", START_MS));
        shard.advanceTo(START_MS + 2 * DAY_MS);
        shard.store(voidOf("v", "c", null));
        storeAt(9 * DAY_MS, row("c", START_MS - HOUR_MS));
        assertThat(shard.call(new ReadStory("c", START_MS)).click().isVoid()).isTrue();
    }

    @Test
    void aRetractedVoidTakesNothing() {
        shard.store(voidOf("v", "c", null));
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.store(retraction("v"));
        storeAt(9 * DAY_MS, row("c", START_MS));
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aVoidIsShownAsWaitingForAsLongAsItCanTakeAClick() {
        shard.store(voidOf("v", "c", null), voidOf("v", "d", null));
        storeAt(14 * DAY_MS + HORIZON_MS, row("d", START_MS + HORIZON_MS));
        assertThat(shard.netClicks()).isZero();
        assertThat(waitingVoids()).isOne();
        assertThat(storeAt(14 * DAY_MS + HORIZON_MS + 1, row("c", START_MS + HORIZON_MS + 1)))
                .isEqualTo(ACCEPTED);
        assertThat(shard.netClicks()).isOne();
        assertThat(waitingVoids()).isZero();
    }

    /** After a few its key is stored apart, and after many the history doesn't tell of it. */
    @ParameterizedTest
    @ValueSource(ints = {6, 110})
    void aVoidWaitsBehindAnyNumberOfOthers(int others) {
        for (int other = 0; other < others; other++) {
            shard.store(voidOf("v" + other, "c", null), retraction("v" + other));
        }
        shard.store(voidOf("last", "c", null), retraction("of no void"));
        shard.advanceTo(START_MS + 2 * DAY_MS);
        shard.store(retraction("v0"));
        assertThat(waitingVoids()).isOne();

        storeAt(9 * DAY_MS, row("c", START_MS));

        assertThat(shard.netClicks()).isZero();
    }

    /** It happened after the row was stored, so it is no retry of it. */
    @Test
    void aClickOverAHorizonAfterItsIdWasBackfilledIsNew() {
        storeAt(0, row("c", START_MS));
        assertThat(storeAt(HORIZON_MS + 1, click("c", START_MS + 300_000))).isEqualTo(TOO_OLD);
        assertThat(storeAt(HORIZON_MS + 1, click("c", START_MS + 300_001))).isEqualTo(ACCEPTED);
    }

    @Test
    void twoRequestsInOneEntryBillOnce() {
        shard.advanceTo(START_MS + 5 * DAY_MS);
        var first = shard.send(LoneShard.request(List.of(row("c", START_MS))));
        var second = shard.send(LoneShard.request(List.of(row("c", START_MS + 1000))));
        assertThat(List.of(shard.await(first).status(0), shard.await(second).status(0)))
                .containsExactlyInAnyOrder(ACCEPTED, DUPLICATE);
    }

    @Test
    void aPreviewAnswersAsStoringDoesAmongManySegments() {
        List<Attempt> rows = new ArrayList<>();
        List<ItemStatus> expected = new ArrayList<>();
        for (int i = 0; i < 900; i++) {
            if (i % 3 > 0) {
                storeAt(i * 1000L, click("c" + i, START_MS));
            }
            rows.add(row("c" + i, START_MS));
            expected.add(i % 3 > 0 ? DUPLICATE : ACCEPTED);
        }
        shard.advanceTo(START_MS + 4 * DAY_MS);
        shard.settle();
        shard.restart();

        assertThat(LoneShard.statuses(shard.call(new PreviewBackfill(AttemptRows.pack(rows)))))
                .isEqualTo(expected);
        assertThat(shard.netClicks()).isEqualTo(600);
        assertThat(shard.store(rows.toArray(Attempt[]::new))).isEqualTo(expected);
        assertThat(shard.netClicks()).isEqualTo(900);
    }

    private ItemStatus storeAt(long offsetMs, Attempt attempt) {
        shard.advanceTo(START_MS + offsetMs);
        return shard.store(attempt).getFirst();
    }

    private long waitingVoids() {
        LookUpVerdicts.OfId id =
                shard.call(new LookUpVerdicts(List.of("c"))).ids().getFirst();
        return id.voids().waitingVoids(id.verdicts());
    }

    private static FraudVerdict retraction(String verdictId) {
        return new FraudVerdict(verdictId, "c", FraudVerdict.Action.RETRACT, null, null, "analyst");
    }

    private static Attempt row(String clickId, long eventTimeMs) {
        return click(clickId, eventTimeMs).backfilledAs("outage");
    }
}
