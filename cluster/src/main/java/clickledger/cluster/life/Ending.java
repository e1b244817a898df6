package clickledger.cluster.life;

import clickledger.core.replica.Derived;
import clickledger.core.replica.Refusal;
import org.jspecify.annotations.Nullable;

/** Why an instance of a replica ends, which decides how the next begins. */
public sealed interface Ending {
    /** The node is stopping, or the shard no longer wants a replica on it. */
    record Closed() implements Ending {}

    record Failed(Throwable cause) implements Ending {
        public Failed {
            cause = Refusal.unwrap(cause);
        }
    }

    /**
     * Its state is wrong or can't be decoded, so it must not start from its own checkpoint again.
     *
     * @param outvoted whether a majority found that. A state that only can't be decoded may suit another release
     * @param disguisedFile one that is wrong, though it has the right size and CRC-32C
     */
    record Disowned(
            Derived kind,
            String reason,
            boolean outvoted,
            @Nullable String disguisedFile) implements Ending {
        public Disowned(Derived kind, String reason) {
            this(kind, reason, false, null);
        }
    }

    /** Others contradict what it has made since its stored checkpoint, so it makes that again. */
    record Disputed() implements Ending {}

    /** It needs another replica's checkpoint. */
    record Behind() implements Ending {}

    /** Nothing is wrong, but it is to begin or to stop computing. */
    record Switched(boolean toStoring) implements Ending {}
}
