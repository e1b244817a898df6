package clickledger.recount;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** What some changes bill to a period, and what it reports. Several threads may add to it at once. */
final class RecountedSums {
    private final SortedMap<Integer, Totals> partitions = new TreeMap<>();
    private Totals priorPeriods = Totals.ZERO;
    private Counts counts = Counts.ZERO;

    synchronized void add(int partition, boolean isOfPriorPeriod, Totals totals) {
        partitions.merge(partition, totals, Totals::plus);
        if (isOfPriorPeriod) {
            priorPeriods = priorPeriods.plus(totals);
        }
    }

    synchronized void add(Counts more) {
        counts = counts.plus(more);
    }

    synchronized void add(RecountedSums other) {
        other.partitions().forEach((partition, totals) -> add(partition, false, totals));
        priorPeriods = priorPeriods.plus(other.priorPeriods());
        add(other.counts());
    }

    synchronized SortedMap<Integer, Totals> partitions() {
        return Collections.unmodifiableSortedMap(partitions);
    }

    synchronized Totals priorPeriods() {
        return priorPeriods;
    }

    synchronized Counts counts() {
        return counts;
    }
}
