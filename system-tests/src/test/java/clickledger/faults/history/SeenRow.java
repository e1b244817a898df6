package clickledger.faults.history;

/** A row of the raw archive. */
public record SeenRow(int shard, long position, long stampMs, String tag, SentItem item) {}
