package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.AMBIGUOUS;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.SaveCheckpoint;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Voids with no time are sent again to a restored cluster, whose snapshot is from hour 50. */
class GapVoidsTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard shard = new LoneShard(LoneShard.spec(false, "UTC", ClusterSpec.Salting.HOT, 1000));

    @BeforeEach
    void restore() {
        clickAt(0, "ancient");
        clickAt(30, "old");
        clickAt(31, "voided");
        shard.store(voidOf("v", "voided", null));
        clickAt(50, "recent");
        shard.call(new SaveCheckpoint());
        shard.settle();
        shard.openGapFromMs = OptionalLong.of(hour(50));
    }

    @Test
    void oneWhoseClickHasPassedOutOfReachIsRefusedAndTakenWithItsTime() {
        moveTo(62);

        assertThat(shard.store(voidOf("v", "old", null), voidOf("v", "recent", null)))
                .containsExactly(AMBIGUOUS, ACCEPTED);
        assertThat(shard.store(voidOf("v", "old", hour(30)))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void itHoldsUpNoOtherWhileTheTimeLags() {
        moveTo(62);
        shard.clockLagMs = 2 * HOUR_MS;

        assertThat(shard.store(voidOf("v", "old", null), voidOf("v", "recent", null)))
                .containsExactly(AMBIGUOUS, ACCEPTED);
    }

    @Test
    void soIsOneWhoseClickWasSentAgainTwoStepsEarlier() {
        clickAt(51, "replayed");
        moveTo(76);

        assertThat(shard.store(voidOf("v", "replayed", null))).containsExactly(AMBIGUOUS);
    }

    /** It may first have come at hour 51, and taken the click of hour 30. */
    @Test
    void soIsOneWhoseIdHasHadAnotherClickSince() {
        clickAt(56, "old");
        moveTo(62);

        assertThat(shard.store(voidOf("v", "old", null)))
                .as("a void that may mean either click")
                .containsExactly(AMBIGUOUS);
    }

    /** It may first have come at hour 57, and taken a click of hour 56 that has yet to be sent again. */
    @Test
    void orMayHaveOneBeforeTheTimeHasCaughtUp() {
        shard.clockLagMs = 14 * HOUR_MS;

        assertThat(shard.store(voidOf("v", "old", null), voidOf("v", "recent", null), voidOf("v", "voided", null)))
                .containsExactly(AMBIGUOUS, ACCEPTED, DUPLICATE);
    }

    @Test
    void thoseThatTheOldClusterJudgedAlikeAreTaken() {
        moveTo(62);

        assertThat(shard.store(voidOf("v", "ancient", null), voidOf("v", "unknown", null), voidOf("v", "voided", null)))
                .containsExactly(PENDING, PENDING, DUPLICATE);
    }

    @Test
    void noneIsJudgedByTheTimeFromBeforeAStep() {
        moveTo(54);
        shard.wallClockMs = OptionalLong.of(hour(55));

        assertThat(shard.store(voidOf("v", "old", null))).containsExactly(AMBIGUOUS);
    }

    @Test
    void onceTheGapIsAcceptedItWaitsLikeAnyOther() {
        moveTo(62);
        shard.openGapFromMs = OptionalLong.empty();

        assertThat(shard.store(voidOf("v", "old", null))).containsExactly(PENDING);
    }

    private void clickAt(int hour, String clickId) {
        moveTo(hour);
        assertThat(shard.store(click(clickId, hour(hour)))).containsExactly(ACCEPTED);
    }

    private void moveTo(int hour) {
        shard.wallClockMs = OptionalLong.of(hour(hour));
        shard.settle();
    }

    private static long hour(int hour) {
        return START_MS + hour * HOUR_MS;
    }
}
