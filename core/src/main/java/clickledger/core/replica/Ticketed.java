package clickledger.core.replica;

/**
 * A write that its shard recognises when a node sends it again. The repeat is not stored, and gets the first try's answer.
 *
 * <p>The ticket is no part of the record's own bytes. It travels beside them, and a write that is cut or changed has none.
 */
public interface Ticketed {
    long NONE = 0;

    /** The same for all tries of one call, or {@link #NONE}. */
    long ticket();

    /** The same write. */
    Request<?> withTicket(long ticket);

    /** Whether it is of senders that ask for little beside a flood, and so may pass a queue. That travels with the ticket. */
    default boolean modest() {
        return false;
    }

    /** The same write, if its kind can pass no queue. */
    default Ticketed asModest() {
        return this;
    }

    /** Of its items, and the same in any process. */
    long contentHash();

    /**
     * The ticket for a run's call of that number. It covers the content, so that even a machine that is resumed twice from one image of
     * its memory can't have one write taken for another.
     */
    default long ticketFor(long runId, long call) {
        return (runId + call) * 0x9E3779B97F4A7C15L + contentHash();
    }
}
