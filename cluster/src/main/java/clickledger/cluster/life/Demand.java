package clickledger.cluster.life;

/**
 * Decides whether one replica computes. It begins at once when it is needed, and stops only after it has been spare for a while. It
 * counts time by its looks, so a pause of the node ends no wait.
 */
public final class Demand {
    /** For how long a request holds. */
    static final long ASKED_MS = 10_000;

    /** After a start. It gives the leader time to ask for the followers that it wants. */
    static final long FIRST_SPARE_MS = 2000;

    /** After it has warmed. This doubles whenever it is needed again within {@link #STEADY_MS}. */
    static final long SPARE_MS = 10_000;

    static final long LONGEST_SPARE_MS = 16 * 60_000;
    static final long STEADY_MS = 10 * 60_000;

    /** After so long, a shortage is one that the leader can't end. */
    static final long SHORT_MS = 3000;

    static final long SLOW_WARMING_MS = 15_000;

    /** How many of the shard's other voters compute, beside the number that must. */
    public enum Others {
        TOO_FEW,
        ENOUGH_ONCE_WARM,
        /** Only with one that should not be relied on or can't lead yet, or without a leader. */
        BARELY_ENOUGH,
        ENOUGH
    }

    private boolean computes = true;
    private boolean isAvoided;
    private boolean hasFailedToStore;
    private long askedForMs;
    private long patienceMs = FIRST_SPARE_MS;
    private long spareMs;
    private long storedMs;
    private long shortMs;
    private long unreadyMs;

    public boolean computes() {
        return computes;
    }

    public void ask() {
        askedForMs = ASKED_MS;
        need();
    }

    /** For a need that holds only now. */
    public void need() {
        if (!computes) {
            patienceMs = storedMs < STEADY_MS ? Math.clamp(2 * patienceMs, SPARE_MS, LONGEST_SPARE_MS) : SPARE_MS;
        }
        computes = true;
        spareMs = 0;
        storedMs = 0;
    }

    /** It could not store. It needs time to make up for that, and the cause may well last. */
    public void failedToStore() {
        need();
        patienceMs = LONGEST_SPARE_MS;
        hasFailedToStore = true;
    }

    /** An avoided node is short of something, and is the last to be needed again. So its wait doesn't grow. */
    public void setAvoided(boolean avoided) {
        isAvoided = avoided;
    }

    /** {@code sinceMs} is the usual time between two looks. */
    public void look(Others others, long sinceMs) {
        askedForMs = Math.max(0, askedForMs - sinceMs);
        shortMs = others == Others.TOO_FEW ? shortMs + sinceMs : 0;
        unreadyMs = others == Others.TOO_FEW || others == Others.ENOUGH_ONCE_WARM ? unreadyMs + sinceMs : 0;
        if (computes) {
            spareMs = others == Others.ENOUGH ? spareMs + sinceMs : 0;
            long waitMs = isAvoided && !hasFailedToStore ? Math.min(patienceMs, SPARE_MS) : patienceMs;
            computes = spareMs < waitMs || askedForMs > 0;
            hasFailedToStore &= computes;
        } else if (shortMs >= SHORT_MS || unreadyMs >= SLOW_WARMING_MS) {
            need();
        } else {
            storedMs += sinceMs;
        }
    }
}
