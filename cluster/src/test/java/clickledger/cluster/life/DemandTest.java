package clickledger.cluster.life;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.life.Demand.Others;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemandTest {
    private static final long LOOK_MS = 100;
    private static final long HOUR_MS = 3_600_000;

    private final Demand demand = new Demand();

    @Test
    void itStoresOnlyOnceEnoughOthersHaveComputedWithoutABreak() {
        look(Others.ENOUGH, Demand.FIRST_SPARE_MS - LOOK_MS);
        look(Others.BARELY_ENOUGH, HOUR_MS);

        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.FIRST_SPARE_MS);
    }

    @Test
    void aRequestHoldsThoughItIsSpare() {
        demand.ask();

        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.ASKED_MS);
    }

    @Test
    void itWarmsUnaskedIfTooFewComputeOrAnotherWarmsForTooLong() {
        msUntilChange(Others.ENOUGH);
        assertThat(msUntilChange(Others.BARELY_ENOUGH)).isEqualTo(HOUR_MS);
        assertThat(msUntilChange(Others.TOO_FEW)).isEqualTo(Demand.SHORT_MS);

        msUntilChange(Others.ENOUGH);
        assertThat(msUntilChange(Others.ENOUGH_ONCE_WARM)).isEqualTo(Demand.SLOW_WARMING_MS);
    }

    @Test
    void itGoesBackEverLaterUntilItHasLongBeenLeftAlone() {
        msUntilChange(Others.ENOUGH);
        List<Long> seconds = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            demand.need();
            seconds.add(msUntilChange(Others.ENOUGH) / 1000);
        }
        assertThat(seconds).containsExactly(10L, 20L, 40L, 80L, 160L, 320L, 640L, 960L, 960L);

        look(Others.ENOUGH, Demand.STEADY_MS);
        demand.need();
        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.SPARE_MS);
    }

    @Test
    void onAnAvoidedNodeItStoresSoonHoweverOftenItWasNeeded() {
        for (int i = 0; i < 5; i++) {
            msUntilChange(Others.ENOUGH);
            demand.need();
        }
        demand.setAvoided(true);

        assertThat(msUntilChange(Others.BARELY_ENOUGH)).isEqualTo(HOUR_MS);
        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.SPARE_MS);
    }

    @Test
    void oneThatCouldNotStoreComputesForLongEvenOnAnAvoidedNode() {
        demand.setAvoided(true);
        demand.failedToStore();
        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.LONGEST_SPARE_MS);

        demand.need();
        assertThat(msUntilChange(Others.ENOUGH)).isEqualTo(Demand.SPARE_MS);
    }

    private void look(Others others, long forMs) {
        for (long ms = 0; ms < forMs; ms += LOOK_MS) {
            demand.look(others, LOOK_MS);
        }
    }

    /** An hour stands for never. */
    private long msUntilChange(Others others) {
        boolean before = demand.computes();
        long ms = 0;
        for (; demand.computes() == before && ms < HOUR_MS; ms += LOOK_MS) {
            demand.look(others, LOOK_MS);
        }
        return ms;
    }
}
