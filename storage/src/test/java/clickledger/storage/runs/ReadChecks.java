package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.CountReads.Window;
import clickledger.core.ledger.EntryReads.Entries;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.BillingCalendar;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares one selection's counts, top ads and entries with the model's. */
record ReadChecks(TestShard shard, LedgerModel model, long advertiserId, TimeRange range, int limit) {
    void counts(Long adId, Step step, Long asOfMs) {
        counts(adId, step, asOfMs, null);
    }

    /** A null zone is the billing zone. */
    void counts(Long adId, Step step, Long asOfMs, ZoneId zone) {
        List<Window> expected = byStart(selected(adId, asOfMs), step, zone).entrySet().stream()
                .map(each -> window(each.getKey(), each.getValue()))
                .toList();
        assertThat(Pages.all(
                        limit,
                        page -> shard.call(
                                new ReadCounts(advertiserId, adId, range, step, asOfMs, page, calendarOf(zone))),
                        Counts::windows,
                        Counts::nextCursor))
                .isEqualTo(expected);
    }

    void adSteps(Step step, Long asOfMs, ZoneId zone) {
        List<CountReads.AdStep> expected = new ArrayList<>();
        byStart(selected(null, asOfMs), step, zone)
                .forEach((start, entries) -> LedgerModel.sumBy(entries, LedgerEntry::adId)
                        .forEach((adId, total) ->
                                expected.add(new CountReads.AdStep(start.toEpochMilli(), new AdTotal(adId, total)))));
        assertThat(Pages.all(
                        limit,
                        page -> shard.call(
                                new CountReads.ReadAdSteps(advertiserId, range, step, asOfMs, page, calendarOf(zone))),
                        CountReads.AdSteps::ads,
                        CountReads.AdSteps::nextCursor))
                .isEqualTo(expected);
    }

    private BillingCalendar calendarOf(ZoneId zone) {
        return zone == null
                ? null
                : shard.spec().calendar().inZone(zone, 0, shard.spec().createdAtMs() + 100 * BillingCalendar.DAY_MS);
    }

    private TreeMap<Instant, List<LedgerEntry>> byStart(List<LedgerEntry> entries, Step step, ZoneId zone) {
        ZoneId local = zone == null ? ZoneId.of(shard.spec().calendar().zone()) : zone;
        return entries.stream()
                .collect(Collectors.groupingBy(
                        entry -> startOf(
                                        Instant.ofEpochMilli(entry.windowStartMs())
                                                .atZone(local),
                                        step)
                                .toInstant(),
                        TreeMap::new,
                        Collectors.toList()));
    }

    private static ZonedDateTime startOf(ZonedDateTime time, Step step) {
        return switch (step) {
            case MINUTE -> time;
            case HOUR -> time.truncatedTo(ChronoUnit.HOURS);
            case DAY -> time.toLocalDate().atStartOfDay(time.getZone());
            case MONTH -> time.toLocalDate().withDayOfMonth(1).atStartOfDay(time.getZone());
        };
    }

    void topAds(Long asOfMs) {
        List<AdTotal> expected = LedgerModel.sumBy(selected(null, asOfMs), LedgerEntry::adId).entrySet().stream()
                .map(ad -> new AdTotal(ad.getKey(), ad.getValue()))
                .sorted(Comparator.comparing(ad -> ad.total().costMicros().negate()))
                .toList();
        assertThat(Pages.all(
                        limit,
                        page -> shard.call(new ReadTopAds(advertiserId, range, asOfMs, page)),
                        TopAds::ads,
                        TopAds::nextCursor))
                .isEqualTo(expected);
    }

    void entries(Long adId, Integer period) {
        assertThat(Pages.all(
                        limit,
                        page -> shard.call(new ReadEntries(advertiserId, adId, range, period, page)),
                        Entries::entries,
                        Entries::nextCursor))
                .isEqualTo(selected(adId, null).stream()
                        .filter(entry -> period == null || entry.billingPeriod() == period)
                        .toList());
    }

    private List<LedgerEntry> selected(Long adId, Long asOfMs) {
        return model.where(entry -> entry.advertiserId() == advertiserId
                && (adId == null || entry.adId() == adId)
                && entry.windowStartMs() >= range.fromMs()
                && entry.windowStartMs() < range.toMs()
                && (asOfMs == null || entry.watermarkMs() <= asOfMs));
    }

    private static Window window(Instant start, List<LedgerEntry> entries) {
        return new Window(
                start.toEpochMilli(),
                entries.stream().map(LedgerEntry::delta).reduce(Amounts.ZERO, Amounts::plus),
                entries.size(),
                entries.stream().mapToLong(LedgerEntry::watermarkMs).max().orElseThrow(),
                entries.stream().anyMatch(entry -> entry.reason() != Reason.ON_TIME));
    }
}
