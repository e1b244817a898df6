package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.io.Header;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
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

    /** Under format 2 its key is shed, as release 0.3.0 does, so the leader has to log it back. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aVoidThatWaitsPastTheListTakesItsBackfilledClick(int formatVersion) {
        shard.formatVersion = formatVersion;
        voidPastTheList();
        shard.formatVersion = Math.max(3, formatVersion);

        assertThat(shard.store(backfilled(17))).containsExactly(ACCEPTED);

        assertThat(shard.netClicks()).isZero();
        assertThat(shard.log.stream().filter(entry -> Header.read(entry, 0).id().equals("click.log.histories")))
                .hasSize(formatVersion == 2 ? 1 : 0);
        shard.rebuild();
        assertThat(listed().voids().standing()).isOne();
    }

    @Test
    void unlessItWasRetractedMeanwhile() {
        shard.formatVersion = 2;
        voidPastTheList();
        shard.store(retractionOf("farm-17", "c"));
        shard.store(voidOf("other", "c", START_MS - 30 * DAY_MS));
        shard.formatVersion = 4;

        shard.store(backfilled(17));

        assertThat(shard.netClicks()).isOne();
    }

    /** The void for advertiser 17 is the 211th, and has waited for over a day when the next comes. */
    private void voidPastTheList() {
        for (int turn = 0; turn < 3; turn++) {
            voidFor("turn" + turn, IntStream.range(1000, 1070));
            moveToDay(2 * turn + 2);
        }
        voidFor("farm", IntStream.of(17));
        moveToDay(8);
        voidFor("another", IntStream.of(1000));
        moveToDay(9);
    }

    private void voidFor(String name, IntStream advertisers) {
        shard.store(advertisers
                .mapToObj(id -> new FraudVerdict(
                        name + "-" + id, "c", FraudVerdict.Action.VOID, null, null, "test", (long) id, null, 2))
                .toArray(FraudVerdict[]::new));
    }

    private static Attempt backfilled(long advertiserId) {
        return new Attempt("c", advertiserId, 1, START_MS + 6 * DAY_MS, 5, null, "outage");
    }

    private void leaveOutARepeatOnDay180() {
        shard.store(click("c", START_MS));
        voidAndRetract(0, 50);
        List.of(50, 100, 150).forEach(day -> voidAndRetract(day, 1));
        moveToDay(180);
        shard.store(click("c", START_MS + 180 * DAY_MS));
        FraudVerdict shared = voidOf("shared", "c", null);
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
                .toArray(FraudVerdict[]::new));
    }

    private void moveToDay(int day) {
        shard.advanceTo(START_MS + day * DAY_MS);
        shard.call(new SaveCheckpoint());
        shard.settle();
    }
}
