package clickledger.faults.checks;

import static java.util.stream.Collectors.groupingBy;

import clickledger.faults.checks.Recount.Change;
import clickledger.faults.history.Aftermath;
import clickledger.faults.history.Entry;
import clickledger.faults.history.Event;
import clickledger.faults.history.Event.Call;
import clickledger.faults.history.Event.LedgerRead;
import clickledger.faults.history.Event.Write;
import clickledger.faults.history.Figures;
import clickledger.faults.history.History;
import clickledger.faults.history.Item;
import clickledger.faults.history.Outcome;
import clickledger.faults.history.Row;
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
        Item item() {
            return write.items().get(index);
        }

        Outcome outcome() {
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

    private final History history;
    private final Map<String, Delivery> deliveries = new HashMap<>();
    private final Map<String, List<Row>> rowsByTag;

    Evidence(History history, Aftermath aftermath) {
        this.history = history;
        this.aftermath = aftermath;
        this.recount = new Recount(history.billing(), aftermath.rows());
        this.rowsByTag = aftermath.rows().stream().collect(groupingBy(Row::tag));
        for (Write write : history.all(Write.class)) {
            for (int index = 0; index < write.items().size(); index++) {
                deliveries.put(Write.tag(write.number(), index), new Delivery(write, index));
            }
        }
    }

    <T extends Event> List<T> all(Class<T> kind) {
        return history.all(kind);
    }

    /** The reads that began once nothing could change any more. */
    <T extends Call> List<T> settled(Class<T> kind) {
        return all(kind).stream()
                .filter(read -> read.span().beganNs() > aftermath.settledNs())
                .toList();
    }

    List<Entry> finalEntries() {
        return settled(LedgerRead.class).stream()
                .flatMap(read -> read.entries().stream())
                .distinct()
                .toList();
    }

    Iterable<Delivery> deliveries() {
        return deliveries.values();
    }

    /** Null if no client sent it. */
    Delivery deliveryOf(Row row) {
        return deliveries.get(row.tag());
    }

    /** There may be several, because a node may repeat a request to a new leader. */
    List<Row> rowsOf(Delivery delivery) {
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
    static <K> void requireEqual(Findings findings, Rule rule, Map<K, Figures> found, Map<K, Figures> recounted) {
        Stream.concat(found.keySet().stream(), recounted.keySet().stream())
                .distinct()
                .forEach(key -> {
                    Figures has = found.getOrDefault(key, Figures.ZERO);
                    Figures expected = recounted.getOrDefault(key, Figures.ZERO);
                    findings.require(rule, has.equals(expected), key, has, "recounted", expected);
                });
    }
}
