package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.explain.ChangeReads.ReadChanges;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A story of a click that has left the horizon is about that click and true, or says what it needs. */
class OldStoriesTest {
    private static final String ID = "0193a5c2-7d4e-7b1a-9c3f-5e2d8a6b4c10";
    private static final Attempt FIRST = new Attempt(ID, 5, 1, START_MS, 250_000, null);

    private final LoneShard shard = LoneShard.onManualClock();

    @Test
    void aRetryThatIsTooOldLeadsToItsClick() {
        shard.store(FIRST);
        shard.advanceTo(START_MS + 2 * DAY_MS);
        shard.store(FIRST);

        assertThat(shard.call(new ReadStory(ID, null)).click().attempt()).isEqualTo(FIRST);
        assertThat(shard.call(new ReadChanges(ID, null)).changes()).hasSize(1);
    }

    @Test
    void aClickThatIsNotFoundIsNotCalledUncounted() {
        shard.store(FIRST);
        shard.advanceTo(START_MS + 2 * DAY_MS);
        shard.store(voidAt(null));

        assertThatThrownBy(() -> shard.call(new ReadChanges(ID, null))).hasMessageContaining("needs its event_time");
    }

    @Test
    void aClickIsToldAsVoidForAsLongAsItIsToldAtAll() {
        shard.store(FIRST);
        shard.store(voidAt(null));
        shard.advanceTo(START_MS + 9 * 60_000);
        shard.store(new Attempt("later in the segment", 5, 1, START_MS, 1, null));

        shard.advanceTo(START_MS + 62 * DAY_MS);
        assertThat(shard.call(new ReadStory(ID, START_MS)).click().isVoid()).isTrue();

        shard.advanceTo(START_MS + 62 * DAY_MS + 1);
        assertThatThrownBy(() -> shard.call(new ReadStory(ID, START_MS))).hasMessageContaining("over 62 days old");
    }

    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withNoTimeTheStoryOfAReusedIdIsThatOfItsLatestClick(long seed) {
        Random random = new Random(seed);
        shard.store(FIRST);
        shard.store(voidAt(START_MS));
        Attempt latest = FIRST;
        boolean isVoid = true;
        for (long nowMs = START_MS + 2 * DAY_MS; nowMs < START_MS + 20 * DAY_MS; nowMs += 2 * DAY_MS) {
            shard.advanceTo(nowMs);
            ClickStory.Click told = shard.call(new ReadStory(ID, null)).click();
            assertThat(told.attempt()).isEqualTo(latest);
            assertThat(told.isVoid()).isEqualTo(isVoid);
            switch (random.nextInt(3)) {
                case 0 -> {
                    latest = new Attempt(ID, 6, 1, nowMs, 250_000, null);
                    isVoid = false;
                    shard.store(latest);
                }
                case 1 -> {
                    shard.store(voidAt(latest.eventTimeMs()));
                    isVoid = true;
                }
                default -> shard.store(FIRST);
            }
        }
    }

    private static FraudVerdict voidAt(Long eventTimeMs) {
        return new FraudVerdict("vendor/" + eventTimeMs, ID, FraudVerdict.Action.VOID, null, eventTimeMs, "ann");
    }
}
