package clickledger.core.offload;

import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps what is {@link Offloaded} in the control shard. */
public final class OffloadKeeper implements Concern {
    public static final String NAME = "offload";

    private final ControlContext control;
    private Offloaded offloaded;

    public OffloadKeeper(ControlContext control, byte @Nullable [] saved) {
        this.control = control;
        offloaded = load(saved);
    }

    public static Offloaded load(byte @Nullable [] saved) {
        return saved == null ? Offloaded.NONE : Wire.decode(saved, Offloaded.class);
    }

    @Override
    public Object apply(Object entry) {
        Offloaded.Change change = (Offloaded.Change) entry;
        if (change.from().equals(offloaded)) {
            offloaded = change.to().atLeast(offloaded);
        }
        return offloaded;
    }

    @Override
    public byte[] state() {
        return offloaded.equals(Offloaded.NONE) ? new byte[0] : Wire.encode(offloaded);
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Offloaded.Read _ -> control.read(() -> offloaded);
            case Offloaded.Change change -> control.propose(change);
            default -> null;
        };
    }
}
