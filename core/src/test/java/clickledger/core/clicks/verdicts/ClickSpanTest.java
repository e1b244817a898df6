package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A search may end at a click exactly when no other click of its id could be as near. */
class ClickSpanTest {
    private static final long STAMP_MS = 1_799_150_400_000L;
    private static final ClickSpan SPAN = new ClickSpan(new Charge(1, 1, STAMP_MS, 5), STAMP_MS);
    private static final long NEXT_CLICKS_FIRST_STAMP_MS = STAMP_MS + HORIZON_MS + 1;

    @Test
    void isSureUpToHalfwayToTheLatestTimeThatAnEarlierClickCanHave() {
        long rivalMs = STAMP_MS - HORIZON_MS - 1 + MAX_AHEAD_MS;
        long firstNearerMs = (rivalMs + STAMP_MS) / 2 + 1;

        assertThat(SPAN.isSurelyNearest(firstNearerMs, STAMP_MS)).isTrue();
        assertThat(SPAN.isSurelyNearest(firstNearerMs - 1, STAMP_MS)).isFalse();
    }

    @Test
    void isSureUpToHalfwayToTheEarliestTimeThatALaterClickCanHave() {
        long rivalMs = NEXT_CLICKS_FIRST_STAMP_MS - MAX_AGE_MS;
        long lastNearerMs = (rivalMs + STAMP_MS) / 2;

        assertThat(SPAN.isSurelyNearest(lastNearerMs, NEXT_CLICKS_FIRST_STAMP_MS))
                .isTrue();
        assertThat(SPAN.isSurelyNearest(lastNearerMs + 1, NEXT_CLICKS_FIRST_STAMP_MS))
                .isFalse();
    }

    @Test
    void isSureForAWholeHorizonWhileNoLaterClickCanBeStored() {
        assertThat(SPAN.isSurelyNearest(STAMP_MS + HORIZON_MS, NEXT_CLICKS_FIRST_STAMP_MS - 1))
                .isTrue();
        assertThat(SPAN.isSurelyNearest(STAMP_MS + HORIZON_MS + 1, NEXT_CLICKS_FIRST_STAMP_MS - 1))
                .isFalse();
    }
}
