package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.BillingCalendar;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Months, other zones, running totals and the changes after a seal, where their borders and shortcuts are hardest. */
class ReportsTest {
    private static final long HOUR_MS = 3_600_000;

    private final LedgerModel model = new LedgerModel();
    private TestShard shard;
    private long nowMs;
    private long batches;

    /** The clocks change on the first of a month in each of the first four: at midnight, or by half an hour. */
    @ParameterizedTest
    @CsvSource({
        "America/Havana, 2026-11-01",
        "America/Asuncion, 2023-10-01",
        "Australia/Lord_Howe, 2028-10-01",
        "America/St_Johns, 2026-11-01",
        "Pacific/Kiritimati, 2028-03-01",
        "-09:37, 2027-01-01"
    })
    void daysAndMonthsBeginInTheAskedZone(ZoneId zone, LocalDate first) {
        start("Asia/Tokyo", first.minusDays(1).atStartOfDay(zone).toInstant().minusSeconds(600));
        for (int round = 0; round < 7; round++) {
            nowMs += 8 * HOUR_MS;
            publish(clicks(17, nowMs - 8 * HOUR_MS, 480));
        }

        ReadChecks checks = new ReadChecks(shard, model, 17, TimeRange.ALL, 1);
        for (Step step : List.of(Step.DAY, Step.MONTH)) {
            checks.counts(null, step, null, zone);
            checks.adSteps(step, null, zone);
            checks.adSteps(step, null, null);
        }
    }

    @Test
    void laterPagesOfAdsByDayKeepTheFirstPagesFigures() {
        start("UTC", Instant.parse("2027-01-05T12:00:00Z"));
        publish(clicks(17, nowMs - HOUR_MS, 1));
        CountReads.AdSteps whole = adsByDay(Page.first(100));
        CountReads.AdSteps first = adsByDay(Page.first(2));

        publish(clicks(17, nowMs - 2 * HOUR_MS, 100));

        assertThat(adsByDay(new Page(100, first.nextCursor())))
                .isEqualTo(
                        new CountReads.AdSteps(whole.watermarkMs(), whole.ads().subList(2, 5), null));
    }

    /** Roll-ups know no periods. Here they mix two, and in Kathmandu also two days. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Kathmandu"})
    void aRollUpIsUsedOnlyWhereItsPeriodIsCertain(ZoneId zone) {
        int day = (int) LocalDate.parse("2027-01-05").toEpochDay();
        start(
                zone.getId(),
                LocalDate.ofEpochDay(day + 1).atTime(2, 0).atZone(zone).toInstant());
        List<Delta> aroundMidnight = clicks(17, nowMs - 4 * HOUR_MS, 240);
        BillingChecks checks = new BillingChecks(shard, model);
        for (int round = 0; round < 8; round++) {
            int voidedAd = round - 5;
            nowMs += round == 6 ? 5 * HOUR_MS : 0;
            publish(
                    round < 6
                            ? aroundMidnight
                            : aroundMidnight.stream()
                                    .filter(click -> click.adId() == voidedAd)
                                    .map(click -> click.as(DeltaRows.VOID, day + 1))
                                    .toList());
            for (int period = day; period <= day + 1; period++) {
                checks.tally(period, 3, () -> {});
                checks.laterChanges(17, null, period);
                checks.laterChanges(17, 2L, period);
            }
        }
        assertThat(shard.status().runs())
                .as("the voids share a run with clicks")
                .isEqualTo(2);
    }

    @Test
    void aTallyOutlivesPublishesMergesAndRestarts() {
        start("UTC", Instant.parse("2027-01-05T12:00:00Z"));
        for (long advertiserId : new long[] {2, 17, Long.MAX_VALUE}) {
            publish(clicks(advertiserId, nowMs - 3 * HOUR_MS, 130));
        }

        new BillingChecks(shard, model).tally(shard.spec().firstPeriod(), 2, () -> {
            publish(clicks(1 + batches * 3, nowMs - 3 * HOUR_MS, 2));
            publish(clicks(17, nowMs - HOUR_MS, 2));
            shard.restart();
        });

        assertThat(batches).as("it took several steps").isGreaterThan(8);
    }

    private void start(String zone, Instant now) {
        nowMs = now.toEpochMilli();
        shard = new TestShard(TestShard.spec(zone, nowMs, 1, true), LedgerLimits.TINY);
    }

    /** A click on each of five ads in each minute, which is enough for a roll-up. */
    private List<Delta> clicks(long advertiserId, long fromMs, int minutes) {
        BillingCalendar calendar = shard.spec().calendar();
        List<Delta> clicks = new ArrayList<>();
        for (int i = 0; i < 5 * minutes; i++) {
            int minute = (int) (fromMs / 60_000) + i / 5;
            int period = Math.max(calendar.periodOf(minute * 60_000L), calendar.firstUncutPeriod(nowMs));
            clicks.add(new Delta(advertiserId, 1 + i % 5, minute, period, DeltaRows.LATE, 1, 1000 + i));
        }
        return clicks;
    }

    private void publish(List<Delta> deltas) {
        shard.deliver(0, new DeltaBatch(++batches, ++nowMs, 0, Delta.pack(deltas)));
        shard.loop().run(0);
        model.pending.addAll(deltas);
        model.publish(nowMs, nowMs);
    }

    private CountReads.AdSteps adsByDay(Page page) {
        return shard.call(new CountReads.ReadAdSteps(17, TimeRange.ALL, Step.DAY, null, page, null));
    }
}
