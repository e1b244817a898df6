package clickledger.core.backup;

import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a restored cluster's {@link Gap}. A restore writes it into the control shard's first checkpoint. */
public final class GapKeeper implements Concern {
    public static final String NAME = "gap";

    private record Saved(@Nullable Gap gap) {}

    private final ControlContext control;
    private @Nullable Gap gap;

    public GapKeeper(ControlContext control, byte @Nullable [] saved) {
        this.control = control;
        gap = load(saved);
    }

    /** The state after a restore. If the old cluster had a gap that nobody accepted, the new gap covers that too. */
    public static byte[] restored(byte @Nullable [] saved, Snapshot snapshot) {
        Gap earlier = load(saved);
        long throughMs = earlier == null || earlier.acceptedBy() != null
                ? snapshot.completeThroughMs()
                : earlier.completeThroughMs();
        return Wire.encode(new Saved(new Gap(snapshot.spec().clusterId(), throughMs, null)));
    }

    /** What sealing has to wait for, if anything. */
    public Optional<String> hindrance() {
        return Optional.ofNullable(gap)
                .filter(open -> open.acceptedBy() == null)
                .map(open -> "an operator to accept that the restored backup is complete only up to "
                        + Instant.ofEpochMilli(open.completeThroughMs()) + " (clickledger gap)");
    }

    @Override
    public Object apply(byte[] entry) {
        Gap accepted = gap == null || gap.acceptedBy() == null ? Wire.decode(entry, Gap.class) : gap;
        gap = accepted;
        return accepted;
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Saved(gap));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Gap.Read _ -> control.read(this::requireGap);
            case Gap.Accept accept -> control.read(() -> accepted(accept)).thenCompose(control::propose);
            default -> null;
        };
    }

    private Gap accepted(Gap.Accept accept) {
        Gap open = requireGap();
        if (accept.completeThroughMs() != open.completeThroughMs()) {
            throw new Refusal(Refusal.Code.CONFLICT, "that is not the time up to which the backup is complete");
        }
        return new Gap(open.oldClusterId(), open.completeThroughMs(), accept.by());
    }

    private Gap requireGap() {
        if (gap == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "this cluster was not restored from a backup");
        }
        return gap;
    }

    private static @Nullable Gap load(byte @Nullable [] saved) {
        return saved == null ? null : Wire.decode(saved, Saved.class).gap();
    }
}
