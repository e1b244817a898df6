package clickledger.cluster.time;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time as one node has it.
 *
 * @param nowMs null until the node has joined or started the cluster's clock
 * @param wallMs the wall clock of the majority of the nodes that it hears
 * @param pulls whether traffic may pull the cluster time forward, now or once the wall clock has been steady
 * @param leaptMs the sum of all forward leaps of the cluster time
 */
@Format("time.clock-status")
public record ClockStatus(@Nullable Long nowMs, long wallMs, boolean pulls, long leaptMs) {
    /** Asks a node. */
    @Format("time.read")
    public record Read() implements Request<ClockStatus> {}

    /** An operator's word that the wall clocks are right. {@code CONFLICT} unless they show about this time. */
    @Format("time.confirm")
    public record Confirm(long wallMs) implements Request<ClockStatus> {}

    /** How far the cluster time is behind the wall clock; negative if it is ahead. */
    public long lagMs() {
        return nowMs == null ? 0 : wallMs - nowMs;
    }
}
