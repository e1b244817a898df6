package clickledger.cluster.host;

import clickledger.core.replica.Derived;
import org.jspecify.annotations.Nullable;

/** Why one run of a replica ends, which decides how the next begins. */
sealed interface Ending {
    /** The node is stopping. */
    record Closed() implements Ending {}

    record Failed(Throwable cause) implements Ending {}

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
        Disowned(Derived kind, String reason) {
            this(kind, reason, false, null);
        }
    }

    /** Others contradict what it has made since its stored checkpoint, so it makes that again. */
    record Disputed() implements Ending {}

    /** It needs another replica's checkpoint. */
    record Behind() implements Ending {}

    /** The shard no longer wants a replica on this node. */
    record Removed() implements Ending {}
}
