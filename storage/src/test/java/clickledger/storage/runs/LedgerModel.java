package clickledger.storage.runs;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The ledger as a plain list, to which each publish appends entries with their revisions and totals. */
final class LedgerModel {
    static final Comparator<LedgerEntry> KEY_ORDER = Comparator.comparingLong(LedgerEntry::advertiserId)
            .thenComparingLong(entry -> entry.windowStartMs() / 3_600_000)
            .thenComparingLong(LedgerEntry::adId)
            .thenComparingLong(LedgerEntry::windowStartMs)
            .thenComparingLong(LedgerEntry::revision);

    final List<LedgerEntry> entries = new ArrayList<>();
    final List<Delta> pending = new ArrayList<>();
    /** The watermark of each publish, from number 1. */
    final List<Long> watermarks = new ArrayList<>();

    private final Map<Window, LedgerEntry> newest = new HashMap<>();
    private long recordedAtMs;

    private record Window(long advertiserId, long adId, int minute) {}

    void publish(long watermarkMs, long newestStampMs) {
        watermarks.add(watermarkMs);
        recordedAtMs = newestStampMs;
        Map<Window, Map<List<Integer>, Amounts>> sums = new HashMap<>();
        for (Delta delta : pending) {
            BigInteger cost = BigInteger.valueOf(delta.costMicros());
            Amounts change = switch (delta.kind()) {
                case DeltaRows.VOID -> new Amounts(-delta.count(), delta.count(), cost.negate());
                case DeltaRows.REINSTATE -> new Amounts(delta.count(), -delta.count(), cost);
                default -> new Amounts(delta.count(), 0, cost);
            };
            sums.computeIfAbsent(
                            new Window(delta.advertiserId(), delta.adId(), delta.minute()),
                            _ -> new TreeMap<>(Comparator.comparingInt(key -> key.get(0) * 4 + key.get(1))))
                    .merge(List.of(delta.period(), delta.kind()), change, Amounts::plus);
        }
        pending.clear();
        sums.forEach((window, changes) -> changes.forEach((key, change) -> {
            Amounts reinstated = changes.get(List.of(key.get(0), DeltaRows.REINSTATE));
            boolean nets = key.get(1) == DeltaRows.VOID && reinstated != null && turnsNegative(window, change);
            if (nets) {
                changes.put(List.of(key.get(0), DeltaRows.REINSTATE), Amounts.ZERO);
                append(window, key.get(0), reason(DeltaRows.VOID, change.plus(reinstated)), change.plus(reinstated));
            } else if (!change.equals(Amounts.ZERO)) {
                append(window, key.get(0), reason(key.get(1), change), change);
            }
        }));
    }

    void adjust(int period, List<Adjustment> adjustments, long watermarkMs, long newestStampMs) {
        watermarks.add(watermarkMs);
        recordedAtMs = newestStampMs;
        adjustments.forEach(one ->
                append(new Window(one.advertiserId(), one.adId(), one.minute()), period, Reason.RECOUNT, one.delta()));
    }

    List<LedgerEntry> where(Predicate<LedgerEntry> wanted) {
        return entries.stream().filter(wanted).sorted(KEY_ORDER).toList();
    }

    static <K extends Comparable<K>> Map<K, Amounts> sumBy(List<LedgerEntry> entries, Function<LedgerEntry, K> key) {
        TreeMap<K, Amounts> sums = new TreeMap<>();
        entries.forEach(entry -> sums.merge(key.apply(entry), entry.delta(), Amounts::plus));
        return sums;
    }

    private boolean turnsNegative(Window window, Amounts change) {
        Amounts total = newest.get(window).total().plus(change);
        return total.clicks() < 0 || total.costMicros().signum() < 0;
    }

    private static Reason reason(int kind, Amounts change) {
        if (kind == DeltaRows.ON_TIME || kind == DeltaRows.LATE) {
            return kind == DeltaRows.LATE ? Reason.LATE : Reason.ON_TIME;
        }
        long direction =
                change.clicks() != 0 ? change.clicks() : change.costMicros().signum();
        return direction < 0 ? Reason.FRAUD : Reason.REINSTATED;
    }

    private void append(Window window, int period, Reason reason, Amounts change) {
        LedgerEntry before = newest.get(window);
        LedgerEntry entry = new LedgerEntry(
                window.advertiserId(),
                window.adId(),
                window.minute() * 60_000L,
                before == null ? 1 : before.revision() + 1,
                reason,
                change,
                before == null ? change : before.total().plus(change),
                period,
                watermarks.size(),
                watermarks.getLast(),
                recordedAtMs);
        newest.put(window, entry);
        entries.add(entry);
    }
}
