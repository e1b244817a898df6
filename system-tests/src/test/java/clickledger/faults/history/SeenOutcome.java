package clickledger.faults.history;

/** What a client learnt about one item. */
public enum SeenOutcome {
    /** {@code accepted}, {@code duplicate} or {@code pending}, which carry the same guarantee. */
    CONFIRMED,
    REJECTED,
    /** {@code overloaded}: certainly not stored. */
    OVERLOADED,
    /** {@code unavailable}: certainly not stored. */
    UNAVAILABLE,
    /** {@code unknown}, or no answer. */
    UNKNOWN;

    public boolean refused() {
        return this == OVERLOADED || this == UNAVAILABLE;
    }

    public boolean needsRetry() {
        return refused() || this == UNKNOWN;
    }
}
