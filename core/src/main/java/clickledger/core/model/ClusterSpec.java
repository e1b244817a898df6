package clickledger.core.model;

import clickledger.core.io.Format;

/**
 * What is fixed when a cluster is created, and the same on every node.
 *
 * @param createdAtMs the cluster time at creation; no stamp is earlier
 * @param currencyDigits the decimal places of the currency's minor unit
 * @param hashKey the secret key of the id fingerprints
 * @param segmentRows how many attempts and verdicts a click shard gathers before it rolls them into files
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
        int segmentRows) {

    private static final int SERIES_LENGTH = 8;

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
        return ShardMap.initial(clickShards, ledgerShards);
    }
}
