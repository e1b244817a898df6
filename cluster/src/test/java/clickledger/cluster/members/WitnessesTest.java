package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WitnessesTest {
    private static final Member GONE = new Member(9, "gone:1", "", "a");
    private static final ReleaseReport USUAL = new ReleaseReport("0.5.0", 5, 5);

    @Test
    void aMachineIsAbsentForAsLongAsMostHaveMissedIt() {
        assertThat(missingFor(0, 900, 900).absentMs(GONE)).isEqualTo(900);
        assertThat(missingFor(900, 5, 4).absentMs(GONE)).isEqualTo(5);
        assertThat(missingFor(900, 900, 5, 4).absentMs(GONE)).isEqualTo(5);
    }

    @Test
    void aReplacementInheritsNoAbsence() {
        assertThat(missingFor(900, 900, 900).absentMs(new Member(9, "gone:1", "", "a", 1)))
                .isZero();
    }

    @Test
    void anUpgradeShowsByReleasesThatDifferOrByAFormatThatIsNotYetWritten() {
        ReleaseReport next = new ReleaseReport("0.6.0", 6, 5);
        assertThat(running(USUAL, USUAL).showAnUpgrade()).isFalse();
        assertThat(running(USUAL, new ReleaseReport("0.5.1", 5, 5)).showAnUpgrade())
                .isTrue();
        assertThat(running(next, next).showAnUpgrade()).isTrue();
    }

    private static Witnesses missingFor(long... ms) {
        Map<Integer, Absences.Report> told = new TreeMap<>();
        LongStream.of(ms)
                .forEach(each -> told.put(
                        told.size() + 1, new Absences.Report(List.of(new Absences.Absence(GONE, each)), 1, USUAL)));
        return new Witnesses(told);
    }

    private static Witnesses running(ReleaseReport one, ReleaseReport other) {
        return new Witnesses(
                Map.of(1, new Absences.Report(List.of(), 1, one), 2, new Absences.Report(List.of(), 1, other)));
    }
}
