package clickledger.core.model;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed when a cluster is created, and the same on every node.
 *
 * @param createdAtMs the cluster time at creation; no stamp is earlier
 * @param currencyDigits the decimal places of the currency's minor unit
 * @param hashKey the secret key of the id fingerprints
 * @param segmentRows how many attempts and verdicts a click shard gathers before it rolls them into files
 * @param births of the click shards that a restored cluster has beyond {@code clickShards}; null if there are none
 * @param restorations those that led to this cluster, the oldest first; null if there are none. Releases before format 4 noted none
 */
@Format("cluster.spec")
public record ClusterSpec(
        String clusterId,
        long createdAtMs,
        boolean manualClock,
        BillingCalendar calendar,
        String currency,
        int currencyDigits,
        int clickShards,
        int ledgerShards,
        Salting salting,
        long hashKey,
        int segmentRows,
        @Since(3) @Nullable List<Birth> births,
        @Since(4) @Nullable List<Restoration> restorations) {
    private static final int SERIES_LENGTH = 8;

    public ClusterSpec(
            String clusterId,
            long createdAtMs,
            boolean manualClock,
            BillingCalendar calendar,
            String currency,
            int currencyDigits,
            int clickShards,
            int ledgerShards,
            Salting salting,
            long hashKey,
            int segmentRows) {
        this(
                clusterId,
                createdAtMs,
                manualClock,
                calendar,
                currency,
                currencyDigits,
                clickShards,
                ledgerShards,
                salting,
                hashKey,
                segmentRows,
                null,
                null);
    }

    /** Which ads a click shard sums before it sends them to the ledger. */
    public enum Salting {
        HOT,
        ALL,
        NONE
    }

    /** The series of the invoices that a cluster issues. A restore makes a new cluster, and so starts a new series. */
    public static String seriesOf(String clusterId) {
        return clusterId.substring(0, Math.min(SERIES_LENGTH, clusterId.length()));
    }

    public int firstPeriod() {
        return calendar.firstUncutPeriod(createdAtMs);
    }

    /** The shards that the cluster was created with. A replica or a route asks its context for the current map. */
    public ShardMap initialMap() {
        return births == null
                ? ShardMap.initial(clickShards, ledgerShards)
                : ShardMap.initial(clickShards, ledgerShards, births);
    }

    /** The same for a cluster that begins with that later version of its map. */
    public ClusterSpec grownTo(ShardMap map) {
        return with(clusterId, map.version() == 0 ? null : map.births(), restorations);
    }

    /** The same for a cluster with another id. */
    public ClusterSpec named(String newId) {
        return with(newId, births, restorations);
    }

    /** The same for a new cluster that goes on from these publishes of the ledger shards. */
    public ClusterSpec restoredAs(String newId, List<Long> lastPublishes) {
        Restoration latest = new Restoration(seriesOf(newId), lastPublishes);
        return with(
                newId,
                births,
                Stream.concat(restorationsOrNone().stream(), Stream.of(latest)).toList());
    }

    /** The series of the cluster that made this publish of the advertiser's ledger shard, if that was a restored one. */
    public Optional<String> restoredSeriesOf(long advertiserId, long publish) {
        for (Restoration each : restorationsOrNone().reversed()) {
            if (publish
                    > each.lastPublishes()
                            .get(initialMap().ledgerShardOf(advertiserId).index())) {
                return Optional.of(each.series());
            }
        }
        return Optional.empty();
    }

    private List<Restoration> restorationsOrNone() {
        return restorations == null ? List.of() : restorations;
    }

    private ClusterSpec with(String id, @Nullable List<Birth> newBirths, @Nullable List<Restoration> newRestorations) {
        return new ClusterSpec(
                id,
                createdAtMs,
                manualClock,
                calendar,
                currency,
                currencyDigits,
                clickShards,
                ledgerShards,
                salting,
                hashKey,
                segmentRows,
                newBirths,
                newRestorations);
    }
}
