package clickledger.core.backup;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a restored cluster's {@link Gap}. A restore writes it into the control shard's first checkpoint. */
public final class GapKeeper implements Concern {
    public static final String NAME = "gap";

    /** @param earlier the accepted gaps of the clusters that this one descends from */
    @Format("gap.checkpoint")
    private record Saved(
            @Nullable Gap gap, @Since(1) @Nullable List<Gap> earlier) {}

    private final ControlContext control;
    private final LongSupplier worldMs;
    private final List<Gap> earlier;
    private @Nullable Gap gap;

    public GapKeeper(ControlContext control, byte @Nullable [] saved, LongSupplier worldMs) {
        this.control = control;
        this.worldMs = worldMs;
        Saved loaded = load(saved);
        gap = loaded.gap();
        earlier = Objects.requireNonNullElse(loaded.earlier(), List.of());
    }

    /** The state after a restore. If the old cluster had a gap that nobody accepted, the new gap covers that too. */
    public static byte[] restored(byte @Nullable [] saved, Snapshot snapshot) {
        Saved old = load(saved);
        List<Gap> accepted = new ArrayList<>(Objects.requireNonNullElse(old.earlier(), List.of()));
        Gap last = old.gap();
        long throughMs = snapshot.completeThroughMs();
        if (last != null && last.acceptedBy() == null) {
            throughMs = last.completeThroughMs();
        } else if (last != null) {
            accepted.add(last);
        }
        return Wire.encode(new Saved(new Gap(snapshot.spec().clusterId(), throughMs, null, null), accepted));
    }

    /** For the seal of a period that is still unsealed: the accepted gaps for which it may lack something, oldest first. */
    public List<Gap> gapsOf(int period) {
        return Stream.concat(earlier.stream(), Stream.ofNullable(gap))
                .filter(each -> each.reaches(period, control.replica().spec().calendar()))
                .toList();
    }

    /** What sealing has to wait for, if anything. */
    public Optional<String> hindrance() {
        return Optional.ofNullable(gap)
                .filter(open -> open.acceptedBy() == null)
                .map(open -> "an operator to accept that the restored backup is complete only up to "
                        + Instant.ofEpochMilli(open.completeThroughMs()) + " (clickledger gap)");
    }

    @Override
    public Object apply(Object entry) {
        Gap accepted = gap == null || gap.acceptedBy() == null ? (Gap) entry : gap;
        gap = accepted;
        return accepted;
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Saved(gap, earlier));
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
        return new Gap(open.oldClusterId(), open.completeThroughMs(), accept.by(), worldMs.getAsLong());
    }

    private Gap requireGap() {
        if (gap == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "this cluster was not restored from a backup");
        }
        return gap;
    }

    private static Saved load(byte @Nullable [] saved) {
        return saved == null ? new Saved(null, List.of()) : Wire.decode(saved, Saved.class);
    }
}
