package clickledger.core.replica;

/**
 * Thrown on the loop by a replica whose state differs from what a majority made of the same log. The host stops it, and
 * starts it again from another replica's checkpoint.
 */
public final class OutvotedException extends RuntimeException {
    public OutvotedException(String message) {
        super(message);
    }
}
