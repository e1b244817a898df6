package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.Samples.click;
import static clickledger.storage.clicks.Samples.retractionOf;
import static clickledger.storage.clicks.Samples.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.model.Verdict;
import clickledger.core.replica.SaveCheckpoint;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A click id has more verdicts than its history lists. */
class BusyIdTest {
    private final LoneShard shard = LoneShard.onManualClock();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListThatShrinksStillSaysThatItLacksARepeat(boolean losesItsRuns) {
        leaveOutARepeatOnDay180();

        voidAndRetract(190, 1);
        moveToDay(191);
        if (losesItsRuns) {
            assertThat(shard.loseHistories(_ -> true)).isNotEmpty();
        }
        shard.restart();

        assertThat(listed().verdicts())
                .filteredOn(row -> row.verdict().verdictId().equals("shared"))
                .hasSize(1);
        assertThat(listed().voids().tellsRepeats()).isFalse();
    }

    @Test
    void itIsWholeAgainOnceNoVoidOfThatTimeCanBeRetracted() {
        leaveOutARepeatOnDay180();
        voidAndRetract(190, 1);

        voidAndRetract(240, 1);
        assertThat(listed().voids().tellsRepeats()).isFalse();
        voidAndRetract(253, 1);
        assertThat(listed().voids().tellsRepeats()).isTrue();
    }

    private void leaveOutARepeatOnDay180() {
        shard.store(click("c", START_MS));
        voidAndRetract(0, 50);
        List.of(50, 100, 150).forEach(day -> voidAndRetract(day, 1));
        moveToDay(180);
        shard.store(click("c", START_MS + 180 * DAY_MS));
        Verdict shared = voidOf("shared", "c", null);
        assertThat(shard.store(shared, shared)).containsExactly(ACCEPTED, DUPLICATE);
    }

    private LookUpVerdicts.OfId listed() {
        return shard.call(new LookUpVerdicts(List.of("c"))).ids().getFirst();
    }

    private void voidAndRetract(int day, int times) {
        moveToDay(day);
        shard.store(IntStream.range(0, times)
                .mapToObj(turn -> day + "-" + turn)
                .flatMap(id -> Stream.of(voidOf(id, "c", null), retractionOf(id, "c")))
                .toArray(Verdict[]::new));
    }

    private void moveToDay(int day) {
        shard.advanceTo(START_MS + day * DAY_MS);
        shard.call(new SaveCheckpoint());
        shard.settle();
    }
}
