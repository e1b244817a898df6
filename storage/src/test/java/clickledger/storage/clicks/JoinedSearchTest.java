package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.EARLY;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.testkit.KnownIssue;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node joins the requests of many tokens in one message, and one of its ids may need a long search. */
@Tag("slow")
class JoinedSearchTest {
    private static final Attempt STUCK = click("stuck");

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000));

    @BeforeEach
    void aVoidWaitsOnAnIdWithManyAttempts() {
        shard.store(Collections.nCopies(500, STUCK).toArray(Attempt[]::new));
        shard.store(foreignVoid("stuck"));
    }

    @Test
    void aClickPassesARowOfItsMessageThatWaitsForALongSearch() {
        shard.loop().delaySearches(4000);

        assertThat(shard.store(click("fresh"), STUCK.backfilledAs("outage"))).containsExactly(ACCEPTED, EARLY);
    }

    @Test
    void aNewLeaderHoldsUpOtherIdsOnlyForTheFirstSecondOfItsSearch() {
        restartAfterABackfill(10_000);
        long beganMs = shard.loop().elapsedMs();

        Stored first = shard.call(LoneShard.request(List.of(STUCK, click("a"), STUCK, click("a"))));
        long firstMs = shard.loop().elapsedMs();
        List<ItemStatus> second = shard.store(click("b"), STUCK);

        assertThat(LoneShard.statuses(first)).containsExactly(EARLY, ACCEPTED, EARLY, DUPLICATE);
        assertThat(first.whyEarly(0)).contains("has yet to read the earlier attempts");
        assertThat(firstMs - beganMs).isLessThan(1500);
        assertThat(second).containsExactly(ACCEPTED, EARLY);
        assertThatThrownBy(() -> shard.store(STUCK)).hasMessageContaining("still searching");
        assertThat(shard.loop().elapsedMs() - firstMs).isLessThan(200);

        shard.loop().run(40_000);
        assertThat(shard.store(STUCK, click("c"))).containsExactly(DUPLICATE, ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(4);
    }

    /** The other id comes while the long search runs, and needs one of its own. */
    @ParameterizedTest
    @CsvSource({"0, false", "5000, false", "0, true", "5000, true"})
    void theRepeatOfAnotherIdForWhichAVoidWaitsPassesALongSearch(long afterMs, boolean inOneMessage) {
        Attempt other = click("other");
        shard.store(other);
        shard.store(foreignVoid("other"));
        restartAfterABackfill(30_000);
        shard.send(LoneShard.request(List.of(STUCK)));
        shard.loop().run(50 + afterMs);
        shard.loop().delaySearches(20);

        if (inOneMessage) {
            assertThat(shard.store(STUCK, other)).containsExactly(EARLY, DUPLICATE);
        } else {
            assertThat(shard.store(other)).containsExactly(DUPLICATE);
        }
        shard.loop().run(30_000);
        assertThat(shard.store(STUCK)).containsExactly(DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    /** It passes three. */
    @Test
    @KnownIssue(failsWith = "the repeat behind four long searches")
    void itPassesFourOfThemToo() {
        LoneShard large = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 100_000));
        Attempt other = click("other");
        List<Attempt> slow =
                IntStream.range(0, 4).mapToObj(id -> click("slow-" + id)).toList();
        large.store(other);
        large.store(foreignVoid("other"));
        for (Attempt one : slow) {
            for (int request = 0; request < 50; request++) {
                large.store(Collections.nCopies(10_000, one).toArray(Attempt[]::new));
            }
            large.store(one.backfilledAs("outage"));
            large.store(foreignVoid(one.clickId()));
        }
        large.settle();
        large.restart();
        large.loop().delaySearches(300);
        for (Attempt one : slow) {
            large.send(LoneShard.request(List.of(one)));
            large.loop().run(250);
        }

        assertThat(large.store(click("fresh"), other))
                .as("the repeat behind four long searches")
                .containsExactly(ACCEPTED, DUPLICATE);
    }

    /** Both have a backfilled attempt and come in one message, so one search reads all their attempts. */
    @Test
    void anIdWithFewAttemptsIsReadBeforeOneWithMany() {
        LoneShard large = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 100_000));
        Attempt other = click("other");
        large.store(other, STUCK);
        for (int request = 0; request < 50; request++) {
            large.store(Collections.nCopies(10_000, STUCK).toArray(Attempt[]::new));
        }
        large.store(STUCK.backfilledAs("outage"), other.backfilledAs("outage"));
        large.store(foreignVoid("stuck"), foreignVoid("other"));
        large.settle();
        large.restart();
        large.loop().delaySearches(250);

        assertThat(large.store(STUCK, other)).containsExactly(EARLY, DUPLICATE);
    }

    @Test
    void aQuickSearchPutsNothingOff() {
        restartAfterABackfill(100);

        assertThat(shard.store(STUCK, click("fresh"))).containsExactly(DUPLICATE, ACCEPTED);
    }

    private void restartAfterABackfill(long searchMs) {
        shard.store(STUCK.backfilledAs("outage"));
        shard.settle();
        shard.restart();
        shard.loop().delaySearches(searchMs);
    }

    /** It is of another advertiser than the click, and so waits. */
    private static FraudVerdict foreignVoid(String clickId) {
        return new FraudVerdict(
                "v", clickId, FraudVerdict.Action.VOID, null, START_MS, "analyst", 99L, null, ClickRules.VERSION);
    }

    private static Attempt click(String clickId) {
        return new Attempt(clickId, 17, 1, START_MS, 1000, null);
    }
}
