package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class WaitingSendersTest {
    private final WaitingSenders senders = new WaitingSenders();
    private final SplittableRandom random = new SplittableRandom(1);
    private long wallMs = 1_799_107_217_345L;

    @Test
    void sendersThatKeepTheirOwnPaceGetTheLongBeat() {
        assertThat(shareOfShortBeat(600, beatMs -> atRandom(beatMs, 0.8))).isLessThan(0.03);
        assertThat(shareOfShortBeat(600, beatMs -> atRandom(beatMs, 0.15))).isLessThan(0.15);
    }

    @Test
    void sendersThatWaitForEachAnswerKeepTheShortOne() {
        assertThat(shareOfShortBeat(600, _ -> 1)).isGreaterThan(0.97);
        assertThat(shareOfShortBeat(600, _ -> 50)).isGreaterThan(0.97);
    }

    @Test
    void aChangeOfSendersIsFoundWithinAMinuteAndAtOnceAfterALull() {
        var _ = shareOfShortBeat(10, beatMs -> beatMs);
        var _ = shareOfShortBeat(62, _ -> 4);
        assertThat(shareOfShortBeat(20, _ -> 4)).isEqualTo(1);

        wallMs += 2000;
        assertThat(shareOfShortBeat(5, beatMs -> beatMs)).isLessThan(0.25);
    }

    @Test
    void aClockThatGoesBackHoldsNoTrialUp() {
        senders.wrote(1, wallMs);
        wallMs -= 15_000;
        assertThat(shareOfShortBeat(5, beatMs -> beatMs)).isLessThan(0.25);
    }

    private int atRandom(int beatMs, double writesAMs) {
        return (int) random.doubles(100L * beatMs)
                .filter(draw -> draw < writesAMs / 100)
                .count();
    }

    private double shareOfShortBeat(int seconds, IntUnaryOperator writesOfRound) {
        long startMs = wallMs;
        long shortMs = 0;
        while (wallMs - startMs < seconds * 1000L) {
            int beatMs = senders.needShortBeat() ? 5 : 10;
            shortMs += beatMs == 5 ? beatMs : 0;
            wallMs += beatMs;
            senders.wrote(writesOfRound.applyAsInt(beatMs), wallMs);
        }
        return (double) shortMs / (wallMs - startMs);
    }
}
