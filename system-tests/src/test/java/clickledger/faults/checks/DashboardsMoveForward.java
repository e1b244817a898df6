package clickledger.faults.checks;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.AdWindow;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent.CountsRead;
import clickledger.faults.history.HistoryEvent.Shown;
import clickledger.faults.history.HistoryEvent.StatusRead;
import clickledger.faults.history.SeenEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Promise 4: revisions only move forward and carry a watermark. Freshness may lag; a duplicate never shows. */
record DashboardsMoveForward(Evidence evidence, BrokenRules findings) {
    private record Ad(long advertiser, long ad) {
        static Ad of(AdWindow window) {
            return new Ad(window.advertiser(), window.ad());
        }

        static Ad of(CountsRead read) {
            return new Ad(read.advertiser(), read.ad());
        }
    }

    private record Revision(AdWindow window, long number) {}

    /** The sorted times at which a window's changes were stamped, and at which they first left a client. */
    private record Timeline(long[] clicksMs, long[] voidsMs, long[] clicksSentNs, long[] reinstatementsSentNs) {
        static final Timeline EMPTY = new Timeline(new long[0], new long[0], new long[0], new long[0]);
    }

    void check() {
        List<CountsRead> reads = evidence.all(CountsRead.class);
        checkWatermarksRise(reads);
        checkRevisionsRise(reads);
        checkFiguresAreEntries(reads);
        Map<Ad, Map<AdWindow, Timeline>> timelines = timelines();
        reads.forEach(read -> checkBounds(read, timelines.getOrDefault(Ad.of(read), Map.of())));
    }

    private void checkWatermarksRise(List<CountsRead> reads) {
        Map<Long, Long> highestMs = new HashMap<>();
        Evidence.inRealTime(
                reads,
                read -> highestMs.merge(read.advertiser(), read.watermarkMs(), Math::max),
                read -> findings.require(
                        CheckedRule.WATERMARK_NEVER_GOES_BACK,
                        read.watermarkMs() >= highestMs.getOrDefault(read.advertiser(), 0L),
                        read.span(),
                        read.watermarkMs(),
                        "after",
                        highestMs.get(read.advertiser())));
        AtomicLong ofClusterMs = new AtomicLong();
        Evidence.inRealTime(
                evidence.all(StatusRead.class),
                read -> ofClusterMs.accumulateAndGet(read.watermarkMs(), Math::max),
                read -> findings.require(
                        CheckedRule.WATERMARK_NEVER_GOES_BACK,
                        read.watermarkMs() >= ofClusterMs.get(),
                        read,
                        "after",
                        ofClusterMs));
    }

    private void checkRevisionsRise(List<CountsRead> reads) {
        Map<Ad, Map<AdWindow, Shown>> newest = new HashMap<>();
        Evidence.inRealTime(
                reads,
                read -> read.windows()
                        .forEach(shown -> newest.computeIfAbsent(Ad.of(read), _ -> new HashMap<>())
                                .merge(shown.window(), shown, (known, next) -> follows(next, known) ? next : known)),
                read -> {
                    Map<AdWindow, Shown> now = byWindow(read);
                    newest.getOrDefault(Ad.of(read), Map.of())
                            .forEach((window, before) -> findings.require(
                                    CheckedRule.REVISION_NEVER_GOES_BACK,
                                    now.containsKey(window) && follows(now.get(window), before),
                                    read.span(),
                                    now.get(window),
                                    "after",
                                    before));
                });
    }

    private static boolean follows(Shown next, Shown before) {
        return next.revision() >= before.revision()
                && next.figures().gross() >= before.figures().gross();
    }

    private void checkFiguresAreEntries(List<CountsRead> reads) {
        Map<Revision, Figures> ledger = evidence.finalEntries().stream()
                .collect(toMap(
                        entry -> new Revision(entry.window(), entry.revision()), SeenEntry::total, (one, _) -> one));
        reads.stream()
                .filter(read -> read.ad() != AdWindow.ALL_ADS)
                .flatMap(read -> read.windows().stream())
                .distinct()
                .forEach(shown -> {
                    Figures entered = ledger.get(new Revision(shown.window(), shown.revision()));
                    findings.require(
                            CheckedRule.FIGURE_IS_IN_THE_LEDGER, shown.figures().equals(entered), shown, entered);
                });
    }

    /** A figure holds all that was stamped before its watermark, and no click that had not left its client. */
    private void checkBounds(CountsRead read, Map<AdWindow, Timeline> timelines) {
        Map<AdWindow, Shown> shown = byWindow(read);
        long endedNs = read.span().endedNs();
        timelines.forEach((window, timeline) -> {
            Figures figures = shown.containsKey(window) ? shown.get(window).figures() : Figures.ZERO;
            int leastGross = before(timeline.clicksMs(), read.watermarkMs());
            int leastVoided =
                    before(timeline.voidsMs(), read.watermarkMs()) - before(timeline.reinstatementsSentNs(), endedNs);
            findings.require(
                    CheckedRule.WATERMARK_IS_TRUE,
                    figures.gross() >= leastGross && figures.voided() >= leastVoided,
                    read.span(),
                    read.watermarkMs(),
                    window,
                    figures,
                    "but at least",
                    leastGross,
                    leastVoided);
        });
        shown.forEach((window, seen) -> {
            int most = before(timelines.getOrDefault(window, Timeline.EMPTY).clicksSentNs(), endedNs);
            findings.require(
                    CheckedRule.DUPLICATE_NEVER_SHOWS, seen.figures().gross() <= most, read.span(), seen, "of", most);
        });
    }

    private Map<Ad, Map<AdWindow, Timeline>> timelines() {
        Map<AdWindow, List<Change>> changes = new HashMap<>(evidence.changes().collect(groupingBy(Change::window)));
        evidence.changes()
                .forEach(change -> changes.computeIfAbsent(change.window().overAllAds(), _ -> new ArrayList<>())
                        .add(change));
        Map<Ad, Map<AdWindow, Timeline>> timelines = new HashMap<>();
        changes.forEach((window, all) -> {
            List<Change> clicks = all.stream().filter(Change::isClick).toList();
            List<Change> voids =
                    all.stream().filter(change -> change.delta().voided() > 0).toList();
            List<Change> reinstatements =
                    all.stream().filter(change -> change.delta().voided() < 0).toList();
            timelines
                    .computeIfAbsent(Ad.of(window), _ -> new HashMap<>())
                    .put(
                            window,
                            new Timeline(stampsMs(clicks), stampsMs(voids), sentNs(clicks), sentNs(reinstatements)));
        });
        return timelines;
    }

    private static long[] stampsMs(List<Change> changes) {
        return changes.stream()
                .mapToLong(change -> change.cause().stampMs())
                .sorted()
                .toArray();
    }

    private long[] sentNs(List<Change> changes) {
        return changes.stream()
                .map(change -> evidence.deliveryOf(change.cause()))
                .mapToLong(delivery -> delivery == null
                        ? Long.MAX_VALUE
                        : delivery.write().span().beganNs())
                .sorted()
                .toArray();
    }

    private static Map<AdWindow, Shown> byWindow(CountsRead read) {
        return read.windows().stream().collect(toMap(Shown::window, shown -> shown));
    }

    /** How many of the sorted times are less than the limit. */
    private static int before(long[] times, long limit) {
        int low = 0;
        int high = times.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (times[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
