package clickledger.core.replica;

/**
 * A message that is answered with an {@code R}. Implement it directly, with a record; the answer is a record too.
 *
 * <p>Every request must be safe to repeat, because it is sent again when a leader changes or an answer is lost.
 * Neither side may change a request or an answer, since a call within one node shares the objects.
 */
public interface Request<R> {
    /** Traffic of different lanes uses different connections, so that a large message never delays a vote. */
    enum Lane {
        URGENT,
        DATA,
        BULK,
        /** For timing round trips, and nothing else. */
        PROBE
    }

    default Lane lane() {
        return Lane.DATA;
    }

    /** Whether it only needs the newest that any leader has shown, so that {@link Replica#handleUnconfirmed} takes it too. */
    default boolean mayBeWitnessed() {
        return false;
    }

    /** What still holds of an answer if another try of this request may have been stored, or may yet be. */
    default R despiteAnotherTry(R answer) {
        return answer;
    }
}
