package clickledger.faults.history;

/** A row of the raw archive. */
public record Row(int shard, long position, long stampMs, String tag, Item item) {}
