package clickledger.simulation;

import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.simulation.world.Interposer;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Shrinks the limit of a log entry, which a simulation's few rows would never reach. It holds for every kind of entry but those whose
 * maker cuts them to a budget of its own, so a new kind that grows with the data is refused.
 */
record EntryLimit(int maxBytes) implements UnaryOperator<Replica.Factory> {
    /** It has room for the births of a few hand-overs. */
    static final EntryLimit SMALLEST = new EntryLimit(3072);

    private static final Pattern BUDGETED =
            Pattern.compile("(control|ledger)\\..*|click\\.log\\.(listing|histories|misses|carried)");

    static EntryLimit draw(long seed) {
        return new EntryLimit(SMALLEST.maxBytes << new SplittableRandom(seed).nextInt(3));
    }

    @Override
    public Replica.Factory apply(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (method.equals("open")) {
                arguments[0] = limited((ReplicaContext) arguments[0]);
            }
            return call.get();
        });
    }

    private ReplicaContext limited(ReplicaContext context) {
        return Interposer.around(ReplicaContext.class, context, (method, arguments, call) -> {
            if (method.equals("log")) {
                byte[] entry = Wire.encode(arguments[0]);
                if (entry.length > maxBytes
                        && !BUDGETED.matcher(Header.read(entry, 0).id()).matches()) {
                    return CompletableFuture.failedFuture(
                            new Refusal(Refusal.Code.INVALID, "a log entry can't have " + entry.length + " bytes"));
                }
            }
            return method.equals("maxEntryBytes") ? maxBytes : call.get();
        });
    }
}
