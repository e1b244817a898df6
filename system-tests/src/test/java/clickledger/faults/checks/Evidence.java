package clickledger.faults.checks;

import static java.util.stream.Collectors.groupingBy;

import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.Aftermath;
import clickledger.faults.history.ClientHistory;
import clickledger.faults.history.Figures;
import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.HistoryEvent.Call;
import clickledger.faults.history.HistoryEvent.LedgerRead;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.SeenEntry;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SeenRow;
import clickledger.faults.history.SentItem;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A history, the archive and the recount of it, with the look-ups that several checks need. */
final class Evidence {
    /** One item of one request. */
    record Delivery(Write write, int index) {
        SentItem item() {
            return write.items().get(index);
        }

        SeenOutcome outcome() {
            return write.outcomes().get(index);
        }

        String tag() {
            return Write.tag(write.number(), index);
        }

        @Override
        public String toString() {
            return "%s %s %s %s in cluster time %d to %d"
                    .formatted(tag(), item(), outcome(), write.span(), write.earliestMs(), write.latestMs());
        }
    }

    final Aftermath aftermath;
    final Recount recount;

    private final ClientHistory history;
    private final Map<String, Delivery> deliveries = new HashMap<>();
    private final Map<String, List<SeenRow>> rowsByTag;

    Evidence(ClientHistory history, Aftermath aftermath) {
        this.history = history;
        this.aftermath = aftermath;
        this.recount = new Recount(history.billing(), aftermath.rows());
        this.rowsByTag = aftermath.rows().stream().collect(groupingBy(SeenRow::tag));
        for (Write write : history.all(Write.class)) {
            for (int index = 0; index < write.items().size(); index++) {
                deliveries.put(Write.tag(write.number(), index), new Delivery(write, index));
            }
        }
    }

    <T extends HistoryEvent> List<T> all(Class<T> kind) {
        return history.all(kind);
    }

    /** The reads that began once nothing could change any more. */
    <T extends Call> List<T> settled(Class<T> kind) {
        return all(kind).stream()
                .filter(read -> read.span().beganNs() > aftermath.settledNs())
                .toList();
    }

    List<SeenEntry> finalEntries() {
        return settled(LedgerRead.class).stream()
                .flatMap(read -> read.entries().stream())
                .distinct()
                .toList();
    }

    Iterable<Delivery> deliveries() {
        return deliveries.values();
    }

    /** Null if no client sent it. */
    Delivery deliveryOf(SeenRow row) {
        return deliveries.get(row.tag());
    }

    /** There may be several, because a node may repeat a request to a new leader. */
    List<SeenRow> rowsOf(Delivery delivery) {
        return rowsByTag.getOrDefault(delivery.tag(), List.of());
    }

    /** Sums by key, leaving out the sums that come to nothing. */
    static <T, K> Map<K, Figures> sum(Stream<T> parts, Function<T, K> key, Function<T, Figures> figures) {
        Map<K, Figures> sums = new HashMap<>();
        parts.forEach(part -> sums.merge(key.apply(part), figures.apply(part), Figures::plus));
        sums.values().removeIf(Figures.ZERO::equals);
        return sums;
    }

    Stream<Change> changes() {
        return recount.changes().stream();
    }

    /** Judges each read after noting exactly those that had ended when it began. */
    static <T extends Call> void inRealTime(List<T> reads, Consumer<T> note, Consumer<T> judge) {
        List<T> byEnd = reads.stream()
                .sorted(Comparator.comparingLong(read -> read.span().endedNs()))
                .toList();
        int noted = 0;
        for (T read : reads.stream()
                .sorted(Comparator.comparingLong(r -> r.span().beganNs()))
                .toList()) {
            while (byEnd.get(noted).span().endedNs() < read.span().beganNs()) {
                note.accept(byEnd.get(noted++));
            }
            judge.accept(read);
        }
    }

    /** Requires two tables to be equal, and names each key at which they are not. */
    static <K> void requireEqual(
            BrokenRules findings, CheckedRule rule, Map<K, Figures> found, Map<K, Figures> recounted) {
        Stream.concat(found.keySet().stream(), recounted.keySet().stream())
                .distinct()
                .forEach(key -> {
                    Figures has = found.getOrDefault(key, Figures.ZERO);
                    Figures expected = recounted.getOrDefault(key, Figures.ZERO);
                    findings.require(rule, has.equals(expected), key, has, "recounted", expected);
                });
    }
}
