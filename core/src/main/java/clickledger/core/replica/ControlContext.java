package clickledger.core.replica;

import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One concern's way to the control shard's log. Everything else it takes from {@link #replica}. */
public record ControlContext(String concern, ReplicaContext replica) {
    /** An entry of the control shard's log. */
    @Format("control.log")
    public record Entry(String concern, byte[] body) {}

    /** Logs a record, encoded with {@link Wire}, for this concern's {@link Concern#apply}. */
    public CompletableFuture<Object> propose(Object entry) {
        return replica.propose(Wire.encode(new Entry(concern, Wire.encode(entry))));
    }

    /** A linearizable read, which only the leader answers. */
    public <T> CompletableFuture<T> read(Supplier<T> answer) {
        return replica.readBarrier().thenApply(_ -> answer.get());
    }
}
