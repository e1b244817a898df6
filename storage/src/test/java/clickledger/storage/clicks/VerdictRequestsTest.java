package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.AMBIGUOUS;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.NO_VOID;
import static clickledger.core.model.ItemStatus.TOO_MANY_WAITING;
import static clickledger.core.model.ItemStatus.UNMATCHED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.io.Header;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.time.AdvanceClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request of verdicts does what its items would do one by one. */
class VerdictRequestsTest {
    private static final String REUSED = "0194f6c2-7b1e-7c3a-9d55-3f2a8e61b0c4";
    private static final String UNKNOWN = "0194f6c2-7b1e-7c3a-9d55-3f2a8e61b0c5";
    private static final long HOUR_MS = 3_600_000;
    private static final long LATER_MS = START_MS + 30 * HOUR_MS;
    private static final long MIDWAY_MS = (START_MS + LATER_MS) / 2;

    private record Item(FraudVerdict verdict, boolean onlyIfFound) {}

    @Test
    void aRejectedVoidIsNoneToWithdraw() {
        LoneShard shard = withTwoClicksOfOneId();
        List<Item> items =
                List.of(new Item(voidOf("v", REUSED, MIDWAY_MS), false), new Item(retractionOf("v", REUSED), true));

        assertThat(store(shard, items)).containsExactly(AMBIGUOUS, NO_VOID);
        assertThat(shard.store(voidOf("v", REUSED, LATER_MS))).containsExactly(ACCEPTED);
    }

    @Test
    void aRulesVoidIsRetractedOnlyOnceItIsThere() {
        LoneShard shard = withTwoClicksOfOneId();
        String id = "rule-1-" + LATER_MS;

        assertThat(shard.store(retractionOf(id, REUSED))).containsExactly(NO_VOID);
        assertThat(shard.store(voidOf(id, REUSED, LATER_MS))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(1);

        assertThat(shard.store(retractionOf(id, REUSED))).containsExactly(ACCEPTED);
        assertThat(shard.store(retractionOf(id, REUSED))).containsExactly(DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void aRescuedRetractionIsKeptThoughTheRuleHasYetToGiveItsVoidAgain() {
        LoneShard shard = withTwoClicksOfOneId();
        String id = "rule-1-" + LATER_MS;

        shard.call(new ResendStories(
                List.of(new ResendStories.Row(StampedRow.of(retractionOf(id, REUSED), LATER_MS), true))));
        shard.store(voidOf(id, REUSED, LATER_MS));

        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void alsoIfTheClockLeapsBetweenItsLookupAndItsEntry() {
        LoneShard shard = withTwoClicksOfOneId();
        String id = "rule-1-" + LATER_MS;

        var leap = shard.send(new AdvanceClock(LATER_MS + 7_200_000));
        shard.call(new ResendStories(
                List.of(new ResendStories.Row(StampedRow.of(retractionOf(id, REUSED), LATER_MS), true))));
        shard.await(leap);
        shard.store(voidOf(id, REUSED, LATER_MS));

        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void aMissedRetractionMissesAgainAfterACheckpointAndARestart() {
        LoneShard shard = withTwoClicksOfOneId();
        Item retraction = new Item(retractionOf("v", REUSED), true);
        List<Item> items = List.of(retraction, new Item(voidOf("v", REUSED, LATER_MS), false));
        assertThat(store(shard, items)).containsExactly(NO_VOID, ACCEPTED);

        shard.advanceTo(LATER_MS + 59 * 24 * HOUR_MS);
        shard.settle();
        shard.restart();

        assertThat(store(shard, items)).containsExactly(UNMATCHED, DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(1);
        assertThat(shard.store(retraction.verdict())).containsExactly(ACCEPTED);
        assertThat(store(shard, List.of(retraction))).containsExactly(DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void andAfterItsHistoriesWereRebuiltFromTheArchive() {
        LoneShard shard = withTwoClicksOfOneId();
        Item retraction = new Item(retractionOf("v", REUSED), true);
        List<Item> items = List.of(retraction, new Item(voidOf("v", REUSED, LATER_MS), false));
        assertThat(store(shard, items)).containsExactly(NO_VOID, ACCEPTED);
        shard.call(new SaveCheckpoint());
        shard.settle();

        assertThat(shard.loseHistories(_ -> true)).isNotEmpty();

        assertThat(store(shard, items)).containsExactly(UNMATCHED, DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(1);
        assertThat(shard.store(retraction.verdict())).containsExactly(ACCEPTED);
    }

    @Test
    void aRequestWhoseMissWasLoggedIsNotSaidToBeUnstored() {
        LoneShard shard = withTwoClicksOfOneId();
        Item retraction = new Item(retractionOf("v", REUSED), true);
        shard.store(voidOf("other", REUSED, START_MS));
        int entries = shard.log.size();
        shard.afterApply = () -> shard.lead(false);

        Refusal refusal = catchThrowableOfType(Refusal.class, () -> store(shard, List.of(retraction)));

        assertThat(shard.log).hasSize(entries + 1);
        shard.afterApply = () -> {};
        shard.lead(true);
        assertThat(shard.store(voidOf("v", REUSED, LATER_MS))).containsExactly(ACCEPTED);
        assertThat(store(shard, List.of(retraction))).as("the miss counts").containsExactly(UNMATCHED);
        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNKNOWN);
    }

    @Test
    void aRequestWhoseMissWasRefusedIsSaidToBeUnstored() {
        LoneShard shard = withTwoClicksOfOneId();
        shard.proposalResult = CompletableFuture.failedFuture(new Refusal(Refusal.Code.NOT_LEADER, "deposed"));

        Refusal refusal = catchThrowableOfType(
                Refusal.class, () -> store(shard, List.of(new Item(retractionOf("v", REUSED), true))));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.NOT_LEADER);
    }

    @Test
    void changesInALogOfFormatVersion1KeepTheFirstTurn() {
        LoneShard shard = withTwoClicksOfOneId();
        shard.store(voidOf("a", REUSED, null), retractionOf("a", REUSED), voidOf("b", REUSED, null));
        shard.settle();
        shard.log.removeIf(entry -> Header.read(entry, 0).version() == 2);
        shard.rebuild();
        shard.settle();
        List<DeltaBatch> ofTheFirstRun = shard.ledgers.stream()
                .flatMap(ledger -> ledger.batches.stream())
                .toList();

        shard.store(retractionOf("b", REUSED), voidOf("c", REUSED, null));
        shard.call(new SaveCheckpoint());
        shard.settle();
        shard.restart();

        assertThat(shard.call(new ChangeReads.ReadChanges(REUSED, null)).changes())
                .extracting(Change::turn)
                .containsExactly(0L, 0L, 0L, 0L, 1L, 2L);
        assertThat(shard.ledgers.stream()
                        .flatMap(ledger -> ledger.batches.stream())
                        .filter(batch -> !ofTheFirstRun.contains(batch))
                        .flatMap(batch -> batch.laterTurns().stream()))
                .extracting(DeltaBatch.Turn::number)
                .containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aRepeatedRequestChangesNoClick(long seed) {
        Random random = new Random(seed);
        LoneShard shard = withTwoClicksOfOneId();
        for (int request = 0; request < 50; request++) {
            String verdictId = "v" + request;
            List<Item> items = Stream.generate(() -> random.nextBoolean()
                            ? new Item(retractionOf(verdictId, REUSED), true)
                            : new Item(voidOf(verdictId, REUSED, LATER_MS), false))
                    .limit(4)
                    .toList();
            store(shard, items);
            long once = shard.netClicks();
            store(shard, items);

            assertThat(shard.netClicks()).as("%s", items).isEqualTo(once);
            shard.store(retractionOf(verdictId, REUSED));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void randomRequestsEqualTheirItemsInTurn(long seed) {
        Random random = new Random(seed);
        LoneShard together = withTwoClicksOfOneId();
        LoneShard apart = withTwoClicksOfOneId();
        List<ItemStatus> seen = new ArrayList<>();
        for (long hours : new long[] {0, 1, 25, 61 * 24}) {
            Stream.of(together, apart).forEach(shard -> shard.call(new AdvanceClock(LATER_MS + hours * HOUR_MS)));
            List<Item> items = Stream.generate(() -> anyItem(random)).limit(400).toList();
            List<ItemStatus> inTurn = items.stream()
                    .map(item -> store(apart, List.of(item)).getFirst())
                    .toList();

            assertThat(store(together, items)).isEqualTo(inTurn);
            assertThat(together.netClicks()).isEqualTo(apart.netClicks());
            seen.addAll(inTurn);
        }
        assertThat(seen).contains(AMBIGUOUS, NO_VOID, TOO_MANY_WAITING);
    }

    private static Item anyItem(Random random) {
        boolean reused = random.nextInt(3) == 0;
        String clickId = reused ? REUSED : UNKNOWN;
        String verdictId = "suspects.csv-5f2c0a91d3be-a" + random.nextInt(reused ? 60 : 400);
        Long timeMs = Arrays.asList(null, START_MS, MIDWAY_MS, LATER_MS).get(random.nextInt(4));
        return random.nextInt(4) == 0
                ? new Item(retractionOf(verdictId, clickId), random.nextInt(4) > 0)
                : new Item(voidOf(verdictId, clickId, timeMs), false);
    }

    private static LoneShard withTwoClicksOfOneId() {
        LoneShard shard = LoneShard.onManualClock();
        shard.store(click(REUSED, START_MS));
        shard.call(new AdvanceClock(LATER_MS));
        shard.store(click(REUSED, LATER_MS));
        return shard;
    }

    private static List<ItemStatus> store(LoneShard shard, List<Item> items) {
        return LoneShard.statuses(shard.call(new StoreVerdicts(
                items.stream().map(Item::verdict).toList(),
                IntStream.range(0, items.size())
                        .filter(place -> items.get(place).onlyIfFound())
                        .boxed()
                        .toList())));
    }
}
