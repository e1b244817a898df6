package clickledger.core.migration;

/** A ledger shard of 0.2.0. */
final class OldLedger {
    private OldLedger() {}

    /** Gather, Correct, Save or Close. */
    static byte[] entry(OldRecord entry) {
        return entry.as("ledger.log." + entry.takeType());
    }

    static byte[] checkpoint(OldRecord state) {
        return state.without("version").as("ledger.checkpoint");
    }
}
