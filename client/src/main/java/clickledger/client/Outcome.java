package clickledger.client;

import org.jspecify.annotations.Nullable;

/** What became of one click, verdict or credit. */
public record Outcome(
        Status status, @Nullable String code, @Nullable String detail) {
    static final Outcome ACCEPTED = new Outcome(Status.ACCEPTED, null, null);

    /** The code of a new click in a backfill's preview, if a fraud rule would void it or one that was sent with it. */
    public static final String RULES_MAY_VOID = "rules_may_void";

    public enum Status {
        ACCEPTED,
        /** Stored, and its id was known already, perhaps from this client's own retry. With the code {@code hedged} that is likely. */
        DUPLICATE,
        /** A stored verdict whose click is not known yet. */
        PENDING,
        REJECTED,
        /** The client gave up. The item may or may not be stored; sending it again is safe. */
        RETRY
    }

    /** Whether the item is on disk on a majority of its replicas. */
    public boolean confirmed() {
        return status != Status.REJECTED && status != Status.RETRY;
    }
}
