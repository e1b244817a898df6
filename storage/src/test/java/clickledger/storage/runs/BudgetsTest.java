package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetChange.Limits;
import clickledger.core.ledger.budgets.BudgetChange.Membership;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.store.Row;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Done;
import clickledger.testkit.BudgetModel;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the model's histories leave out: versions, many advertisers, more campaigns than fit in memory, and files. */
class BudgetsTest {
    private static final int DAY = 20_823;
    private static final long NOON_MS = DAY * BillingCalendar.DAY_MS + 43_200_000;
    private static final int NOON = (int) (NOON_MS / Row.MINUTE_MS);
    private static final List<String> ZONES = List.of("UTC", "Asia/Kathmandu", "America/St_Johns");

    private final BudgetShard ledger = new BudgetShard("UTC", TestShard.GRACE_MS, DAY, LedgerLimits.TINY);

    @Test
    void onlyAHigherVersionCountsAndAZoneStays() {
        ledger.send(NOON_MS, List.of(daily(0, 2, 100)));

        BudgetRequests.Outcomes outcomes = ledger.send(
                NOON_MS + 5,
                List.of(
                        daily(0, 2, 100),
                        daily(0, 1, 500),
                        daily(0, 2, 7),
                        new BudgetChange(17, 0, 3, new Limits("Asia/Kolkata", 1, 1)),
                        new BudgetChange(17, 1, 1, new Limits("Mars/Olympus", 1, 1))));

        assertThat(outcomes.notAccepted())
                .map(item -> String.valueOf(item.conflict()))
                .satisfiesExactly(
                        repeat -> assertThat(repeat).isEqualTo("null"),
                        lower -> assertThat(lower).isEqualTo("null"),
                        other -> assertThat(other).contains("other content"),
                        zone -> assertThat(zone).contains("zone is UTC"),
                        unknown -> assertThat(unknown).contains("lacks Mars/Olympus"));
        assertThat(outcomes.stampMs())
                .as("a repeat learns when its first try was stamped")
                .isEqualTo(NOON_MS);
        assertThat(ledger.model().changes()).hasSize(1);
    }

    @Test
    void aPeriodWithNoChangeBeforeItsCutHasNoBudgets() {
        ledger.send(ledger.shard.spec().calendar().cutMs(DAY), List.of(daily(0, 1, 100)));

        assertThat(ledger.close(DAY).budgets()).isNull();
        assertThat(ledger.close(DAY + 1).budgets().changes()).isOne();
    }

    @Test
    void noChangeIsLoggedUntilTheUpgradeIsFinished() {
        ledger.shard.formatVersion = 4;

        assertThatThrownBy(() -> ledger.send(NOON_MS, List.of(daily(0, 1, 100))))
                .hasMessageContaining("finish the upgrade");
        assertThat(ledger.shard.log).isEmpty();
    }

    @Test
    void aCostPastSixtyFourBitsIsCapped() {
        ledger.send(NOON_MS, List.of(daily(0, 1, 100)));
        for (int minute = 1; minute <= 5; minute++) {
            ledger.deliver(
                    0,
                    List.of(new Delta(
                            17, 1, NOON + minute, DAY, DeltaRows.LATE, 4_000_000, 4_000_000_000_000_000_000L)));
        }
        ledger.close(DAY);

        assertThat(ledger.overdelivery(DAY))
                .map(Overdelivery::micros)
                .containsExactly(new BigInteger("19999999999999999900"));
        ledger.follow();
    }

    @Test
    void theFeedGivesOnlyWhatHasChangedAndFollowsAMoveBeforeAnEarlyClick() {
        ledger.send(NOON_MS, List.of(daily(0, 1, 100), daily(1, 1, 100), daily(2, 1, 100)));
        assertThat(ledger.follow()).isEqualTo(3);
        ledger.deliver(NOON_MS, List.of(new Delta(17, 1, NOON + 4, DAY, DeltaRows.ON_TIME, 1, 30)));
        assertThat(ledger.follow()).isOne();
        assertThat(ledger.follow()).isZero();

        ledger.send(NOON_MS + 1, List.of(new BudgetChange(17, 1, 1, new Membership(2))));

        assertThat(ledger.follow()).isEqualTo(2);
    }

    @Test
    void theFeedDoesNotGoThroughUnfiledChangesAgain() {
        LedgerLimits smallSteps = new LedgerLimits(1 << 20, 9000, 64, 1 << 20, 16, 1000, 20_000, 200, 4, 9000, 8);
        BudgetShard many = new BudgetShard("UTC", TestShard.GRACE_MS, DAY, smallSteps);
        many.send(
                NOON_MS,
                LongStream.rangeClosed(1, 100)
                        .mapToObj(id -> new BudgetChange(id, 0, 1, new Limits("UTC", 5, 5)))
                        .toList());
        assertThat(many.follow()).isEqualTo(100);

        many.shard.deliver(0, new DeltaBatch(1, NOON_MS, 1, new byte[0]));

        assertThat(many.shard.call(new BudgetRequests.ReadSpending(0, 0, 0, 1)).watermarkMs())
                .as("one step has got there")
                .isEqualTo(NOON_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void advertisersWithMoreAdsAndCampaignsThanAreHeldAreBilledByTheModel(long seed) {
        Random random = new Random(seed);
        List<Delta> standing = new ArrayList<>();
        Map<BudgetModel.Day, BigInteger> credited = new HashMap<>();
        long nowMs = NOON_MS;
        for (int period = DAY; period < DAY + 4; period++) {
            long cutMs = ledger.shard.spec().calendar().cutMs(period);
            for (; nowMs < cutMs; nowMs += random.nextLong(14_400_000)) {
                long version = nowMs;
                ledger.send(
                        nowMs,
                        Stream.generate(() -> change(random, version))
                                .limit(random.nextInt(30))
                                .toList());
                for (int clicks = 0; clicks < 20; clicks++) {
                    int minute = (int) (nowMs / Row.MINUTE_MS) - random.nextInt(600);
                    int billedTo = Math.max(period, minute / 1440);
                    standing.add(new Delta(
                            1 + random.nextInt(3),
                            1 + random.nextInt(20),
                            minute,
                            billedTo,
                            DeltaRows.LATE,
                            1,
                            random.nextInt(50)));
                }
                ledger.deliver(nowMs, standing.subList(standing.size() - 20, standing.size()));
                Delta voided = standing.remove(random.nextInt(standing.size()));
                ledger.deliver(nowMs, List.of(voided.as(DeltaRows.VOID, Math.max(period, voided.period()))));
                ledger.follow();
            }
            ledger.close(period);
            ledger.overdelivery(period)
                    .forEach(line -> credited.merge(
                            new BudgetModel.Day(
                                    line.advertiserId(), line.campaignId(), LocalDate.ofEpochDay(line.day())),
                            line.micros(),
                            BigInteger::add));
            long endMs = ledger.shard.spec().calendar().startMs(period + 1);
            ledger.model()
                    .before(cutMs)
                    .days(ledger.costs.stream()
                            .filter(cost -> cost.windowStartMs() < endMs)
                            .toList())
                    .forEach((day, figures) -> assertThat(credited.getOrDefault(day, BigInteger.ZERO))
                            .as("%s", day)
                            .isEqualTo(figures.excessMicros()));
            ledger.shard.restart();
        }
        assertThat(credited).hasSizeGreaterThan(10);
    }

    @Test
    void everyChangeIsFoundInMergedFilesOfManyBlocksAndNoOtherFileIsLeft() {
        for (int version = 1; version <= 5; version++) {
            long each = version;
            ledger.send(
                    NOON_MS + version,
                    LongStream.range(0, 20_000)
                            .mapToObj(id -> new BudgetChange(1 + id / 7, id + 1, each, new Membership(each)))
                            .toList());
            ledger.deliver(0, List.of());
        }
        ledger.shard.await(new CompletableFuture<Done>()
                .completeAsync(() -> Done.DONE, task -> ledger.shard.loop().schedule(1000, task)));
        assertThat(ledger.shard.files().list())
                .containsExactly("budgets-1-80000.changes", "budgets-80001-100000.changes");
        ledger.shard.restart();

        for (long id : new Random(1).longs(200, 0, 20_000).toArray()) {
            assertThat(ledger.shard
                            .call(new BudgetRequests.ListChanges(
                                    BudgetChange.Kind.AD, 1 + id / 7, id + 1, Long.MAX_VALUE, 10))
                            .unpack())
                    .map(BudgetChange::campaignId)
                    .containsExactly(5L, 4L, 3L, 2L, 1L);
        }
        assertThat(ledger.close(DAY).budgets().changes()).isEqualTo(100_000);
    }

    private static BudgetChange change(Random random, long version) {
        int campaignId = random.nextInt(9);
        long advertiserId = 1 + random.nextLong(3);
        return random.nextBoolean()
                ? new BudgetChange(advertiserId, 1 + random.nextInt(20), version, new Membership(campaignId))
                : new BudgetChange(
                        advertiserId,
                        campaignId,
                        version,
                        new Limits(ZONES.get(campaignId % 3), random.nextInt(100), random.nextInt(400)));
    }

    private static BudgetChange daily(long campaignId, long version, long micros) {
        return new BudgetChange(17, campaignId, version, new Limits("UTC", micros, BudgetChange.NO_LIMIT));
    }
}
