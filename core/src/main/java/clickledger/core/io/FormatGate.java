package clickledger.core.io;

/**
 * Everything that waits for the end of an upgrade, with the {@link FormatVersion} that brings it. A closed gate may refuse
 * a request or choose an encoding. It never chooses older rules.
 */
public enum FormatGate {
    /** Ledger shards take budget changes, and answer about campaigns. Until then those requests are refused. */
    BUDGETS(5),

    /** A rule's preview tells what the clicks that are void already had cost. Until then that is null. */
    COST_OF_VOID_CLICKS(5),

    /** A replica serves while it builds its table of ids, and says so. Until then it has not caught up before it can lead. */
    SERVING_WHILE_BUILDING(5),

    /** Ledger shards sum a period's entries for its journal. Until then the gateway fetches them all. */
    SUMMED_ENTRIES(5),

    /** Heartbeats tell how far the nodes are from each other. Until then leads and copies are placed as in one site. */
    ROUND_TRIPS(5),
    /** A click shard's entry may follow others that are in flight, and says how many. Until then it waits for them. */
    ENTRIES_IN_FLIGHT(5),

    /** The reader's own node has a dashboard's read confirmed. Until then the leader does, after the read has reached it. */
    WITNESSED_READS(5),

    /** A write carries a ticket, also into the log, by which a shard knows its repeats. Until then they are duplicates. */
    TICKETS(5),

    /** The replicas of a node that has long been down move to others by themselves. Until then they stay. */
    HEALING(5),

    /** A leader logs when its verdicts' ids last had one. Until then each replica asks the old histories as it applies them. */
    LULLS(5),

    /** A new replica votes and serves before it has the old files, and says so. Until then it copies them first. */
    RECENT_DAYS_FIRST(5),

    /** Traffic goes round a bad link, through a third node. Until then it waits for the link. */
    DETOURS(5),

    /** A large file is copied as a stream, on a connection of its own. Until then it comes in chunks. */
    STREAMED_FILES(5),
    /** Two replicas of each click shard recount a period as its files land. Until then one recounts it at the cut, by the SQL alone. */
    QUICK_RECOUNT(5);

    private final int since;

    FormatGate(int since) {
        this.since = since;
    }

    public boolean isOpenAt(int formatVersion) {
        return formatVersion >= since;
    }
}
