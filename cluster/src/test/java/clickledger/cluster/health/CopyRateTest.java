package clickledger.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.health.CopyRate.Waits;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyRateTest {
    private static final long MB = 1 << 20;
    private static final Waits CALM = new Waits(1, 2, 3);
    private static final Waits JAMMED = new Waits(1, 5000, 3);

    private CopyRate rate = new CopyRate(2048 * MB);

    @Test
    void itTakesAllThatIsFreeUpToTheLimit() {
        copy(20, _ -> CALM);

        assertThat(rate.bytesPerSecond()).isEqualTo(2048 * MB);
    }

    @ParameterizedTest
    @CsvSource({"80,30,2,3", "80,1,30,3", "80,1,2,30", "600,30,2,3", "600,1,30,3", "600,1,2,30"})
    void itStaysNearWhatALinkOrADiskOrTheCoresHaveFree(long freeMb, long linkMs, long diskMs, long coreWaitMs) {
        LongFunction<Waits> source = mb -> mb > freeMb ? new Waits(linkMs, diskMs, coreWaitMs) : CALM;
        rate.take(Map.of(2, CALM), 0);
        copy(20, source);
        LongSummaryStatistics hour = copy(7200, source);

        assertThat(hour.getAverage()).isBetween(0.75 * freeMb, 1.0 * freeMb);
        assertThat(hour.getMax()).isLessThan(freeMb * 5 / 4);
    }

    @Test
    void aLongLinkIsNoQueue() {
        copy(20, _ -> new Waits(80, 2, 3));

        assertThat(rate.bytesPerSecond()).isEqualTo(2048 * MB);
    }

    @Test
    void aCopyGoesOnHoweverBusyAllAre() {
        assertThat(copy(50, _ -> JAMMED).getMin() * MB).isEqualTo(CopyRate.LEAST_BYTES_PER_SECOND);
    }

    @Test
    void aWaitThatNoRateChangesBecomesUsual() {
        copy(300, _ -> JAMMED);

        assertThat(rate.bytesPerSecond()).isEqualTo(2048 * MB);
    }

    @Test
    void aLowLimitHoldsToo() {
        rate = new CopyRate(30 * MB);

        assertThat(copy(10, _ -> CALM).getMax()).isEqualTo(30);
        assertThat(copy(10, _ -> JAMMED).getMax()).isEqualTo(30);
    }

    @Test
    void whatIsNotUsedIsNotSavedUp() {
        for (int round = 0; round < 100; round++) {
            rate.take(Map.of(2, CALM), 100 * MB);
        }
        assertThat(rate.bytesPerSecond()).isLessThan(250 * MB);

        copy(20, _ -> CALM);
        for (int round = 0; round < 100; round++) {
            rate.take(Map.of(2, CALM), 0);
        }
        assertThat(rate.bytesPerSecond() / MB).isEqualTo(CopyRate.FIRST_BYTES_PER_SECOND / MB);
    }

    /** Gives each round's rate in MiB. */
    private LongSummaryStatistics copy(int rounds, LongFunction<Waits> sourceAtMb) {
        LongSummaryStatistics rates = new LongSummaryStatistics();
        for (int round = 0; round < rounds; round++) {
            long mb = rate.bytesPerSecond() / MB;
            rates.accept(mb);
            rate.take(Map.of(1, CALM, 2, sourceAtMb.apply(mb)), rate.bytesPerSecond());
        }
        return rates;
    }
}
