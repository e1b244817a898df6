package clickledger.cluster.time;

import clickledger.core.io.Format;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Request;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time as one node has it.
 *
 * @param nowMs null until the node has joined or started the cluster's clock
 * @param wallMs the wall clock of the majority of the nodes that it hears
 * @param pulls always false. The format has it from 0.4.1
 * @param leaptMs the sum of all forward leaps of the cluster time
 */
@Format("time.clock-status")
public record ClockStatus(@Nullable Long nowMs, long wallMs, boolean pulls, long leaptMs) {
    /**
     * The most that the cluster time leaps by itself in a day, and the step that an operator is advised. It is half of a click's day.
     * The other half is for clicks that were late already, and for the time that their sending takes.
     */
    public static final long STEP_MS = ClickRules.MAX_AGE_MS / 2;

    public ClockStatus(@Nullable Long nowMs, long wallMs, long leaptMs) {
        this(nowMs, wallMs, false, leaptMs);
    }

    /** Asks a node. */
    @Format("time.read")
    public record Read() implements Request<ClockStatus> {}

    /** An operator's word that the wall clocks are right. {@code CONFLICT} unless they show about this time, or it is on the way there. */
    @Format("time.confirm")
    public record Confirm(long wallMs) implements Request<ClockStatus> {}

    /** How far the cluster time is behind the wall clock; negative if it is ahead. */
    public long lagMs() {
        return nowMs == null ? 0 : wallMs - nowMs;
    }

    /** The time that an operator should confirm next, if the wall clock is over a step ahead. */
    public Optional<Instant> nextStep() {
        return lagMs() > STEP_MS
                ? Optional.of(Instant.ofEpochMilli(wallMs - lagMs() + STEP_MS).truncatedTo(ChronoUnit.SECONDS))
                : Optional.empty();
    }
}
