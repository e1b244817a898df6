package clickledger.cluster.net;

import static clickledger.cluster.net.Wiring.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.net.ModelLinks.Move;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load is 16 Mbit/s. All times are the model's. */
class RouteChoiceTest {
    private static final long HOUR_MS = 3_600_000;

    /** What 1% of loss leaves of Cubic at 70 ms. */
    private static final long STARVED = 250;

    private final ModelLinks links = new ModelLinks();

    @BeforeEach
    void settle() {
        links.runFor(60_000);
    }

    @Test
    void aSoundLinkCostsNoPing() {
        assertThat(links.pings).isZero();
        assertThat(links.moves).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, STARVED, 1000})
    void aBadLinkIsLeftOnceAndTakenBackWhenItHeals(long bytesPerMs) {
        links.bytesPerMs.put(DIRECT, bytesPerMs);
        links.runFor(bytesPerMs == 0 ? 1000 : 2500);
        assertThat(links.via()).isEqualTo(3);

        links.runFor(HOUR_MS);
        links.bytesPerMs.clear();
        links.runFor(10_000);
        assertThat(links.moves).extracting(Move::via).containsExactly(3, DIRECT);
        assertThat(links.moves).extracting(Move::gently).containsExactly(false, true);
    }

    @Test
    void eachTrialTellsWhatIsWrongNow() {
        links.bytesPerMs.put(DIRECT, STARVED);
        links.runFor(30_000);
        assertThat(links.found).isEqualTo(Detours.Cause.SLOW);

        links.bytesPerMs.put(DIRECT, 0L);
        links.runFor(15_000);
        assertThat(links.found).isEqualTo(Detours.Cause.SILENT);
    }

    @Test
    void aLossyLinksGoodSecondsDoNotBringItBack() {
        links.bytesPerMs.put(DIRECT, STARVED);
        links.runFor(3000);
        links.bytesPerMs.clear();
        links.runFor(15_000);
        assertThat(links.via()).isEqualTo(3);

        links.runFor(10_000);
        assertThat(links.via()).isEqualTo(DIRECT);
    }

    @Test
    void aStarvedLinkIsNotTakenBackBecauseTheLoadHasGone() {
        links.bytesPerMs.put(DIRECT, STARVED);
        links.runFor(5000);
        links.loadBytesPerMs = 1;
        links.runFor(HOUR_MS);

        assertThat(links.moves).extracting(Move::via).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {350, 600, 900, 1400, 5000, 600_000})
    void aNodeThatPausesOrDiesMovesNoRoute(long awayMs) {
        links.nodeAnswers = false;
        links.runFor(awayMs);
        links.loadBytesPerMs = 0;
        links.bytesPerMs.put(DIRECT, 1000 * ModelLinks.WIDE_BYTES_PER_MS);
        links.nodeAnswers = true;
        links.runFor(60_000);

        assertThat(links.moves).isEmpty();
        assertThat(links.pings).isLessThan(5 + (int) awayMs / 2000);
    }

    @Test
    void aNodeThatStartsIsGivenTimeForItsHandshakes() {
        links.nodeAnswers = false;
        links.runFor(3000);
        links.bytesPerMs.put(DIRECT, 0L);
        links.nodeAnswers = true;
        links.runFor(1500);
        assertThat(links.moves).isEmpty();

        links.runFor(4000);
        assertThat(links.via()).isEqualTo(3);
    }

    @Test
    void aBurstIsLeftToDrain() {
        links.loadBytesPerMs = 15 * ModelLinks.WIDE_BYTES_PER_MS;
        links.runFor(50);
        links.loadBytesPerMs = 2000;
        links.runFor(60_000);

        assertThat(links.pings).isPositive();
        assertThat(links.moves).isEmpty();
    }

    @Test
    void theOnlyRelayThatWorksIsFound() {
        links.relays = List.of(3, 4, 5, 6, 7, 8, 9, 10);
        List.of(DIRECT, 3, 4, 5, 6, 7, 8, 9).forEach(via -> links.bytesPerMs.put(via, 0L));
        links.runFor(15_000);

        assertThat(links.moves).extracting(Move::via).containsExactly(10);
    }

    @Test
    void aRelayThatDiesIsReplacedAtOnceEvenByALossyLink() {
        links.relays = List.of(3, 4);
        links.bytesPerMs.put(DIRECT, STARVED);
        links.runFor(4000);
        links.bytesPerMs.put(3, 0L);
        links.runFor(2000);
        links.bytesPerMs.put(4, 0L);
        links.runFor(2000);

        assertThat(links.moves).extracting(Move::via).containsExactly(3, 4, DIRECT);
    }

    @Test
    void relaysWhoseTunnelsPassNothingAreNotTriedInTurn() {
        links.relays = List.of(3, 4);
        links.tunnelsWork = false;
        links.bytesPerMs.put(DIRECT, 0L);
        links.runFor(600_000);

        assertThat(links.moves).hasSize(1);
    }

    @Test
    void routesComeToRestThoughNoneIsWideEnough() {
        links.relays = List.of(3, 4);
        List.of(DIRECT, 3, 4).forEach(via -> links.bytesPerMs.put(via, 1000L));
        links.runFor(HOUR_MS / 4);
        links.moves.clear();
        links.runFor(HOUR_MS / 4);

        assertThat(links.moves).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aLinkThatComesAndGoesIsTakenBackMoreAndMoreRarely() {
        SplittableRandom random = new SplittableRandom(1);
        while (links.nowMs() < HOUR_MS) {
            links.bytesPerMs.put(DIRECT, 0L);
            links.runFor(random.nextLong(2000, 10_000));
            links.bytesPerMs.clear();
            links.runFor(random.nextLong(5000, 15_000));
        }

        assertThat(links.moves)
                .filteredOn(move -> move.atMs() > HOUR_MS / 2 && move.gently())
                .hasSizeBetween(1, 6);
    }

    @Test
    void aCopyLeavesALinkThatStarvesNothingElse() {
        links.loadBytesPerMs = 10;
        links.bytesPerMs.put(DIRECT, STARVED);
        links.runFor(60_000);
        assertThat(links.moves).isEmpty();

        links.copies = true;
        links.runFor(600_000);
        assertThat(links.moves).extracting(Move::via).containsExactly(3);
    }

    @Test
    void aCopyStaysIfAllLinksAreAsThin() {
        links.loadBytesPerMs = 10;
        List.of(DIRECT, 3).forEach(via -> links.bytesPerMs.put(via, STARVED));
        links.copies = true;
        links.runFor(600_000);

        assertThat(links.moves).isEmpty();
    }
}
