package clickledger.core.replica;

import clickledger.core.io.Format;
import clickledger.core.io.Tagged;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One concern's way to the control shard's log. Everything else it takes from {@link #replica}. */
public record ControlContext(String concern, ReplicaContext replica) {
    /** An entry of the control shard's log. */
    @Format("control.log")
    public record Entry(String concern, @Tagged Object body) {}

    /** Logs a record for this concern's {@link Concern#apply}. */
    public CompletableFuture<Object> propose(Object entry) {
        return replica.log(new Entry(concern, entry));
    }

    /** A linearizable read, which only the leader answers. */
    public <T> CompletableFuture<T> read(Supplier<T> answer) {
        return replica.readBarrier().thenApply(_ -> answer.get());
    }
}
