package clickledger.bench.check;

import clickledger.bench.traffic.Fraud;
import clickledger.bench.traffic.ManualSteps;
import clickledger.bench.traffic.Population;
import clickledger.bench.traffic.Sent;
import clickledger.bench.traffic.Slices;
import clickledger.bench.traffic.Traffic;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster must show for the traffic that was sent: totals for every advertiser, and windows and invoice lines
 * for a sample of the ads. It is worked out from the seed alone, and never from the cluster's answers.
 */
public final class Expected {
    private static final long MINUTE_MS = 60_000;
    private static final long DAY_MS = 86_400_000;
    private static final int MAX_THREADS = 8;

    record Window(int ad, long startMs) {}

    record InvoiceLine(LocalDate period, int ad, LocalDate servicePeriod) {}

    final Traffic traffic;
    final BitSet sampledAds;
    final AdvertiserTotals advertisers;
    final Map<Window, ClickTotals> windows = new HashMap<>();
    final Map<LocalDate, AdvertiserTotals> invoices = new HashMap<>();
    final Map<InvoiceLine, ClickTotals> lines = new HashMap<>();

    private final Sent sent;
    private final @Nullable Billing billing;
    private final List<LocalDate> days;
    private final long[] dayStartsMs;

    private Expected(Traffic traffic, Sent sent, @Nullable Billing billing) {
        this.traffic = traffic;
        this.sent = sent;
        this.billing = billing;
        sampledAds = sample(traffic.population());
        advertisers = newTotals();
        days = billing == null
                ? List.of()
                : billing.periodAt(fromMs() - billing.grace().toMillis())
                        .datesUntil(billing.periodAt(toMs()).plusDays(1))
                        .toList();
        dayStartsMs = billing == null
                ? new long[0]
                : days.stream().mapToLong(billing::startMs).toArray();
    }

    /** Give {@code billing} only on the manual clock, where stamps, and so billing periods, are known. */
    public static Expected of(Traffic traffic, Sent sent, @Nullable Billing billing) {
        return Slices.map(
                        sent.attempts(),
                        MAX_THREADS,
                        (from, end) -> new Expected(traffic, sent, billing).count(from, end))
                .stream()
                .reduce(Expected::addAll)
                .orElseThrow();
    }

    public ClickTotals total() {
        return advertisers.sum();
    }

    /** A whole minute before every event time. */
    long fromMs() {
        return minuteOf(traffic.startMs() - DAY_MS);
    }

    /** A whole minute after every event time and manual stamp. */
    long toMs() {
        return minuteOf(traffic.startMs() + traffic.schedule().durationMs() + ManualSteps.STEP_MS);
    }

    AdvertiserTotals invoicesOf(LocalDate period) {
        return invoices.computeIfAbsent(period, _ -> newTotals());
    }

    private AdvertiserTotals newTotals() {
        return new AdvertiserTotals(traffic.population().advertisers() + 1);
    }

    /** The viral ad, and ads from the head to the tail of both rankings. */
    private static BitSet sample(Population population) {
        BitSet ads = new BitSet();
        ads.set(population.viralAd());
        for (int rank = 0; rank < population.ads(); rank += 1 + rank / 8) {
            ads.set(rank);
        }
        for (int rank = 0; rank < population.hugeAdvertiserAds(); rank += 1 + rank) {
            ads.set(population.hugeAdvertiserAd(rank));
        }
        return ads;
    }

    private Expected count(long fromIndex, long toIndex) {
        for (long index = fromIndex; index < toIndex; index++) {
            if (!traffic.isNewClick(index)) {
                continue;
            }
            Traffic.Click click = traffic.click(index);
            long dueMs = traffic.schedule().dueMs(index);
            change(click, dueMs, new ClickTotals(1, 0, click.costMicros()));
            Fraud.Case fraud = traffic.fraud().caseOf(index);
            if (fraud != null && dueMs + fraud.delayMs() < sent.verdictsUntilMs()) {
                change(click, dueMs + fraud.delayMs(), new ClickTotals(-1, 1, -click.costMicros()));
                if (fraud.retracted() && dueMs + fraud.retractionDelayMs() < sent.verdictsUntilMs()) {
                    change(click, dueMs + fraud.retractionDelayMs(), new ClickTotals(1, -1, click.costMicros()));
                }
            }
        }
        return this;
    }

    private void change(Traffic.Click click, long dueMs, ClickTotals change) {
        int advertiser = traffic.population().ownerOf(click.ad());
        boolean sampled = sampledAds.get(click.ad());
        advertisers.add(advertiser, change);
        if (sampled) {
            windows.merge(new Window(click.ad(), minuteOf(click.eventTimeMs())), change, ClickTotals::plus);
        }
        if (billing != null) {
            long stampMs = traffic.startMs() + ManualSteps.clockOffsetMs(dueMs);
            LocalDate period = dayOf(
                    Math.max(click.eventTimeMs(), stampMs - billing.grace().toMillis()));
            invoicesOf(period).add(advertiser, change);
            if (sampled) {
                InvoiceLine line = new InvoiceLine(period, click.ad(), dayOf(click.eventTimeMs()));
                lines.merge(line, change.asBilled(), ClickTotals::plus);
            }
        }
    }

    private LocalDate dayOf(long epochMs) {
        int found = Arrays.binarySearch(dayStartsMs, epochMs);
        return days.get(found >= 0 ? found : -found - 2);
    }

    private static long minuteOf(long epochMs) {
        return Math.floorDiv(epochMs, MINUTE_MS) * MINUTE_MS;
    }

    private Expected addAll(Expected other) {
        advertisers.addAll(other.advertisers);
        other.windows.forEach((window, amounts) -> windows.merge(window, amounts, ClickTotals::plus));
        other.invoices.forEach((period, totals) -> invoices.merge(period, totals, AdvertiserTotals::addAll));
        other.lines.forEach((line, amounts) -> lines.merge(line, amounts, ClickTotals::plus));
        return this;
    }
}
